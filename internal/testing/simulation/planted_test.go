package simulation

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// plantedSeedCount is the seed budget of every planted bug. The unpatched code passes all of these seeds.
const plantedSeedCount = 3000

var plantedFlag = flag.Bool("planted", false, "run TestPlantedBugsAreCaught, which compiles the simulation once per bug")

// patch replaces the only occurrence of original in a production file, whose path is relative to the module root.
type patch struct{ path, original, replacement string }

// plantedBug is a set of patches, with the promises of which it must break one.
type plantedBug struct {
	name     string
	promises []Promise
	patches  []patch
}

var plantedBugs = []plantedBug{
	{"signing_record_not_synced", []Promise{PromiseSingleVote, PromiseInclusion}, []patch{{
		"internal/checker/signer/signer.go",
		"done func(protocol.Signature)) {\n\ts.AfterSync(func() {",
		"done func(protocol.Signature)) {\n\tfunc(callback func()) { callback() }(func() {",
	}}},
	// Several unsynced frames can also leave a log corrupt, and too many lost records halt finality or a rebuild.
	{"log_append_without_fsync", []Promise{PromiseSingleVote, PromiseSingleSeal, PromiseInclusion, PromiseProgress, PromiseDurability}, []patch{{
		"internal/platform/storage/log.go",
		"if err := l.file.Sync(); err", "if err := error(nil); err",
	}}},
	{"vote_before_buckets_are_synced", []Promise{PromiseDurability}, []patch{{
		"internal/checker/voting/inputs.go", "s.Storage.AfterSync(done)", "done()",
	}}},
	{"lists_of_signed_set_not_stored", []Promise{PromiseDurability}, []patch{{
		"internal/checker/voting/inputs.go", "slices.Concat(named.ListSet, set)", "slices.Concat(named.ListSet)",
	}}},
	{"no_pool_quorum", []Promise{PromiseQuorums, PromiseSingleChain}, []patch{{
		"protocol/certificate.go",
		"poolSigners, err := certificate.Signers.checkQuorum(int(e.CheckerCount))",
		"poolSigners, err := certificate.Signers.Indexes(), error(nil)",
	}}},
	{"seal_share_with_every_precommit", []Promise{PromiseSingleSeal}, []patch{{
		"internal/producer/agreement/outbox.go",
		" && send.Message.Round == 0 &&", " &&",
	}}},
	{"first_round_is_not_reserved", []Promise{PromiseSingleSeal}, []patch{{
		"internal/producer/agreement/outbox.go", "if s.outbox.reservationNumber == 0 {", "if false {",
	}}},
	{"list_released_when_author_equivocates", []Promise{PromiseInclusion}, []patch{{
		"internal/checker/inclusion/member.go", "\tm.OnProposal(proposal)\n",
		"m.OnProposal(proposal)\nif len(state.hashes) > 0 { m.Signer.ReleaseLists(state.hashes[:1]) }\n",
	}}},
	{"first_list_set_is_binding", []Promise{PromiseProgress}, []patch{{
		"internal/checker/voting/votes.go", "\t\topened = &ballot{set: set,",
		"for _, ballots := range s.requests { if len(ballots) > 0 { return nil } }\nopened = &ballot{set: set,",
	}}},
	{"void_votes_outside_signing_record", []Promise{PromiseSingleVote, PromiseSingleChain}, []patch{{
		"internal/checker/signer/votes.go", "s.recordBlock(block, false)", "s.checkEnabled()",
	}}},
	{"recovery_counts_recovering_peers", []Promise{PromiseSingleVote, PromiseSingleChain}, []patch{{
		"internal/checker/recovery/guard.go", "bool { return !answer.IsRecovering }", "bool { return true }",
	}}},
	{"recovery_waits_for_withheld_answers", []Promise{PromiseProgress}, []patch{{
		"internal/checker/recovery/guard.go", "g.queries.GetRoundCount() > maxQueryRoundCount", "false",
	}}},
	{"any_parent_certificate_accepted", []Promise{PromiseInclusion}, []patch{{
		"internal/checker/blocks/inputs.go", "verified := t.Finality.FindCertificate(header.ParentCertificateHash);",
		`verified := func() *protocol.Certificate {
			if block.named != nil && block.named.Header == t.Finality.GetHead().Header { return block.named }
			return t.Finality.FindCertificate(header.ParentCertificateHash)
		}();`,
	}}},
}

// applyPatches returns the patched content of each file, by absolute path.
func applyPatches(t *testing.T, patches []patch) map[string]string {
	contents := map[string]string{}
	for _, change := range patches {
		path, err := filepath.Abs(filepath.Join("..", "..", "..", change.path))
		requireSuccess(t, err)
		if contents[path] == "" {
			source, err := os.ReadFile(path)
			requireSuccess(t, err)
			contents[path] = string(source)
		}
		if count := strings.Count(contents[path], change.original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1: update the patch", change.path, count, change.original)
		}
		contents[path] = strings.Replace(contents[path], change.original, change.replacement, 1)
	}
	return contents
}

// writeOverlay returns the path of a file for go test -overlay. The source tree is not modified.
func writeOverlay(t *testing.T, patches []patch) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for path, content := range applyPatches(t, patches) {
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		requireSuccess(t, os.WriteFile(replacements[path], []byte(content), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	requireSuccess(t, err)
	path := filepath.Join(directory, "overlay.json")
	requireSuccess(t, os.WriteFile(path, overlay, 0o600))
	return path
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestPlantedBugsApplyToCurrentSource(t *testing.T) {
	for _, bug := range slices.Concat(plantedBugs, version2Bugs, listWindowBugs, routingBugs) {
		t.Run(bug.name, func(t *testing.T) { applyPatches(t, bug.patches) })
	}
}

var violationPattern = regexp.MustCompile(`seed \d+: (\w+) violated.*`)

// sideEffects holds, by the name of a bug, the promises that its patch breaks for another reason than the missing rule.
// They do not count as catching it.
var sideEffects = map[string][]Promise{
	// Hosts store and announce the unsigned stand-in for the parent's certificate.
	"vote_before_parent_certificate": {PromiseQuorums, PromiseProgress},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !*plantedFlag {
		t.Skip("pass -planted to run")
	}
	runPlantedBugs(t, slices.Concat(plantedBugs, listWindowBugs), 1)
	runPlantedBugs(t, slices.Concat(version2Bugs, listWindowBugs), 2)
	runPlantedBugs(t, routingBugs, 2, "-leaves")
}

// runPlantedBugs requires that each bug's lowest failing seed, apart from its sideEffects, breaks an expected promise.
func runPlantedBugs(t *testing.T, bugs []plantedBug, depth int, flags ...string) {
	for _, bug := range bugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", writeOverlay(t, bug.patches), "-run", "^TestSeeds$", ".",
				"-seeds", fmt.Sprint(plantedSeedCount), "-max-failures", fmt.Sprint(1+8*len(sideEffects[bug.name])), "-pipeline-depth", fmt.Sprint(depth))
			command.Args = append(command.Args, flags...)
			output, err := command.CombinedOutput()
			matches := slices.DeleteFunc(violationPattern.FindAllStringSubmatch(string(output), -1), func(match []string) bool {
				return slices.Contains(sideEffects[bug.name], Promise(match[1]))
			})
			if err == nil || len(matches) == 0 || !slices.Contains(bug.promises, Promise(matches[0][1])) {
				t.Fatalf("expected a violation of one of %v within %d seeds; go test gave error %v and:\n%s", bug.promises, plantedSeedCount, err, output)
			}
			t.Logf("%.150s", matches[0][0])
		})
	}
}
