package simulation

const signerListsPath = "internal/checker/signer/lists.go"

// listWindowBugs break the list rules of version 2. They must be caught by the seeds at each depth.
var listWindowBugs = []plantedBug{
	{"no_first_anchor", []Promise{PromiseInclusion}, []patch{{signerListsPath, "if anchor < firstAnchor {", "if false {"}}},
	{"list_required_once", []Promise{PromiseInclusion}, []patch{{signerListsPath, "number >= epoch.GetListVoteNumber(", "number == epoch.GetListVoteNumber("}}},
	{"resolved_list_confirmed_for_any_anchor", []Promise{PromiseInclusion}, []patch{{signerListsPath, "number > anchor+protocol.ListDeadlineOffset", "false"}}},
	{"confirmation_not_stored", []Promise{PromiseInclusion}, []patch{{signerListsPath, "findList(s.record.Confirmed, hash) == nil", "false"}}},
	{"certificate_releases_its_lists", []Promise{PromiseInclusion}, []patch{{
		"internal/consensus/liststore/resolution.go", "\ts.advance(header.Number)\n", "s.markResolved(certificate.ListSet, header.Number)\ns.advance(header.Number)\n",
	}}},
	{"resolved_list_never_repeated", []Promise{PromiseProgress}, []patch{{
		"internal/producer/lists/lists.go", "case s.isRequired[", "case s.GetResolvedNumber(list.Hash) == 0 && s.isRequired[",
	}}},
}
