package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	blst "github.com/supranational/blst/bindings/go"
)

func checkQuorums(a *analysis, p *promiseResult) {
	isChecked := map[Hash]bool{}
	for _, read := range a.Certificates {
		if c := a.certificates[read.Blob]; !isChecked[read.Blob] {
			isChecked[read.Blob] = true
			p.expect(c.err == nil, "%s: certificate of number %d: %v", a.describeCall(read.Call), read.Number, c.err)
			a.notes["backup_committees"] += len(c.backups)
		}
	}
}

// checkVoidedHeights reads only the sealed header of a fraud proof. It does not run VerifyBucket on the rest.
func checkVoidedHeights(a *analysis, p *promiseResult) {
	type attempt struct {
		height     uint64
		parentHash Hash
	}
	isAccused := map[attempt]bool{}
	for _, proof := range a.FraudProofs {
		d := &decoder{data: proof.Encoded}
		sealed := sealedHeader{header: readHeader(d)}
		final := a.headers[sealed.number]
		p.require(final == nil || final.hash != sealed.hash, "%s: fraud proof against final number %d", a.describeCall(proof.Call), sealed.number)
		if d.readU8()&1 == 1 {
			if sealed.seal = d.readFixed(signatureSize); a.verifySeal(&sealed) {
				isAccused[attempt{sealed.height, sealed.parentHash}] = true
			}
		}
	}
	for number := uint64(1); number <= a.lastNumber; number++ {
		if parent, h := a.headers[number-1], a.headers[number]; parent != nil && h != nil {
			p.CheckedCount++
			for height := parent.height + 1; height < h.height; height++ {
				a.notes["voided_heights"]++
				p.require(isAccused[attempt{height, parent.hash}], "the chain skips height %d, and no node serves a fraud proof for it", height)
			}
		}
	}
	for _, fault := range a.Faults {
		if first, last := a.headers[a.getNumberAt(fault.StartMS)], a.headers[a.getNumberAt(fault.EndMS+fault.RecoveryMS)]; fault.hasAction(actionForge) && first != nil && last != nil {
			voidedCount := (last.height - last.number) - (first.height - first.number)
			p.require(voidedCount > 0, "%s at %d ms: no height is voided from number %d to %d", fault.Kind, fault.StartMS, first.number, last.number)
		}
	}
}

func checkOneChain(a *analysis, p *promiseResult) {
	for _, read := range a.Certificates {
		if h := a.getValidHeader(read.Blob); h != nil {
			p.expect(h.number == read.Number && h.hash == a.headers[h.number].hash, "%s: header %s with number %d served as number %d, the chain has %s",
				a.describeCall(read.Call), h.hash, h.number, read.Number, a.headers[h.number].hash)
		}
	}
	for number := uint64(1); number <= a.lastNumber; number++ {
		parent, h := a.headers[number-1], a.headers[number]
		p.expect(parent != nil && h != nil && h.parentHash == parent.hash && h.height > parent.height && h.timestampMS > parent.timestampMS &&
			a.namesEpoch(h), "number %d is missing or does not extend number %d", number, number-1)
	}
	for _, read := range a.Statuses {
		if status, h := read.Body, a.headers[read.Body.FinalNumber]; read.Status == http.StatusOK {
			p.expect(h != nil && h.hash == status.FinalHash && h.height == status.FinalHeight, "%s: no valid certificate has number %d, height %d and hash %s",
				a.describeCall(read.Call), status.FinalNumber, status.FinalHeight, status.FinalHash)
		}
	}
	for _, read := range a.Blocks {
		p.expect(read.Blob == a.blocks[read.Number], "%s: block %d differs from the certified one", a.describeCall(read.Call), read.Number)
	}
}

// checkPipeline covers each named certificate that a node served, and the header of each vote.
func checkPipeline(a *analysis, p *promiseResult) {
	byHash := map[Hash]*verifiedCertificate{}
	for digest, c := range a.certificates {
		byHash[hashTagged(tagCertificate, a.Blobs[digest])] = c
	}
	for number, h := range a.headers {
		if named := byHash[h.namedCertificateHash]; named != nil {
			expected := number - min(number, uint64(max(a.PipelineDepth, 1)))
			p.expect(named.number == expected && named.listSetHash == h.resolvedListsHash, "number %d names a certificate of number %d with list set %s, expected number %d and %s",
				number, named.number, named.listSetHash, expected, h.resolvedListsHash)
		}
	}
	for _, v := range a.votes {
		if parent := a.headers[v.header.number-1]; v.isValid {
			p.expect(parent != nil && parent.hash == v.header.parentHash, "%s: vote for number %d, whose parent %s never became final",
				a.describeCall(v.read.Call), v.header.number, v.header.parentHash)
		}
	}
}

// checkGateways requires every block from each gateway that answers the last reads. checkOneChain compares their bytes.
func checkGateways(a *analysis, p *promiseResult) {
	isServed := map[[2]uint64]bool{}
	for _, read := range a.Blocks {
		if read.StartMS >= a.SweepStartMS {
			isServed[[2]uint64{uint64(read.Node), read.Number}] = true
		}
	}
	for _, read := range a.Statuses {
		for number := uint64(1); a.Nodes[read.Node].Role == roleGateway && read.StartMS >= a.SweepStartMS && number <= read.Body.FinalNumber; number++ {
			p.expect(isServed[[2]uint64{uint64(read.Node), number}], "%s: the gateway does not serve block %d, and has first_number %d",
				a.describeCall(read.Call), number, read.Body.FirstNumber)
		}
	}
}

// checkNoRevert allows a lower number only from a node that says that it is not ready. A host must also have lost its disk,
// which the record shows only for the faults that it injected.
func checkNoRevert(a *analysis, p *promiseResult) {
	var sweptNumber, earlierNumber uint64
	served := make([][]CertificateRead, len(a.Nodes))
	for _, read := range a.Certificates {
		if a.Nodes[read.Node].hasLedger() && (strings.Contains(read.Route, routeTransactions) || strings.Contains(read.Route, "/v1/accounts/")) {
			served[read.Node] = append(served[read.Node], read)
		}
	}
	for node, reads := range a.statusesByNode {
		a.checkServedNumbers(reads, served[node], p)
		var highest uint64
		var previous StatusRead
		for _, read := range reads {
			if read.Status != http.StatusOK {
				continue
			}
			if a.Nodes[node].Role == roleChecker && len(a.Faults) > 0 && read.Body.FinalNumber < previous.Body.FinalNumber {
				p.require(slices.ContainsFunc(a.Faults, func(f Fault) bool {
					return f.StartMS <= read.EndMS && f.EndMS >= previous.StartMS && slices.Contains(strings.Split(f.WipedNodes, ","), a.Nodes[node].Name)
				}), "%s: number %d after %d, although the host kept its disk", a.describeCall(read.Call), read.Body.FinalNumber, previous.Body.FinalNumber)
			}
			if read.Body.Ready {
				p.expect(read.Body.FinalNumber >= highest, "%s: ready at number %d after it reported %d", a.describeCall(read.Call), read.Body.FinalNumber, highest)
			}
			highest, previous = max(highest, read.Body.FinalNumber), read
		}
	}
	for _, read := range a.Certificates {
		if h := a.getValidHeader(read.Blob); h != nil && read.StartMS >= a.SweepStartMS {
			sweptNumber = max(sweptNumber, h.number)
		} else if h != nil {
			earlierNumber = max(earlierNumber, h.number)
		}
	}
	p.require(sweptNumber >= earlierNumber, "number %d was final, and at the end no node proves more than %d", earlierNumber, sweptNumber)
}

// checkNoDoubleVote compares header hashes, which is stricter than comparing roots: a header fixes every bucket's root.
func checkNoDoubleVote(a *analysis, p *promiseResult) {
	signed := map[uint64]map[*blst.P1Affine]Hash{} // by height and checker key, which every pool of that checker shares
	addSigners := func(h *header, checkers []uint32) {
		if signed[h.height] == nil {
			signed[h.height] = map[*blst.P1Affine]Hash{}
		}
		members := a.getPool(h.number).members
		for _, checker := range checkers {
			other, hasSigned := signed[h.height][members[checker].key]
			p.require(!hasSigned || other == h.hash, "checker %d signed 2 headers at height %d", checker, h.height)
			signed[h.height][members[checker].key] = h.hash
		}
	}
	for _, v := range a.votes {
		if !v.isValid {
			a.notes["invalid_votes"]++
			continue
		}
		p.CheckedCount += len(v.checkers)
		addSigners(&v.header, v.checkers)
		err := a.compareVotedRoots(&v.header, v.read)
		p.require(err == nil, "%s: %v", a.describeCall(v.read.Call), err)
	}
	for _, c := range a.certificates {
		if c.err == nil {
			addSigners(&c.header, c.allSigners)
		}
	}
	for _, evidence := range a.Evidence {
		p.require(false, "%s: serves evidence of kind %d, although no node is dishonest", a.describeCall(evidence.Call), (&decoder{data: evidence.Encoded}).readU8())
	}
}

// compareVotedRoots checks the height and the roots that a node reports beside a vote.
func (a *analysis) compareVotedRoots(h *header, read *VoteRead) error {
	if h.height != read.Height {
		return fmt.Errorf("vote of height %d served for height %d", h.height, read.Height)
	}
	d := &decoder{data: a.Blobs[a.blocks[h.number]]}
	if readHeader(d).hash != h.hash {
		return nil
	}
	descriptors := readList(d, 4096, readDescriptor)
	for _, voted := range read.Buckets {
		if int(voted.Bucket) >= len(descriptors) || voted.Root != (Hash{}) && voted.Root != descriptors[voted.Bucket].stateRoot {
			return fmt.Errorf("root %s is not that of bucket %d at height %d", voted.Root, voted.Bucket, h.height)
		}
	}
	return nil
}
