package reconfiguration

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

// fixture has 4 producers, 6 hosts with 10 checkers each, and a proposal that raises min_fee.
type fixture struct {
	t                *testing.T
	epoch            *protocol.Epoch
	proposal         *Proposal
	producers, hosts []*keys.Private
	directory        string
}

func newFixture(t *testing.T) *fixture {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	network := testchain.New(options)
	f := &fixture{t: t, epoch: network.Chain.GetLatestEpoch(), directory: t.TempDir()}
	for index, share := range network.SealKeys {
		f.producers = append(f.producers, &keys.Private{Role: api.RoleProducer, NodeKey: network.NodeKeys[index], SealShare: share})
	}
	for index, host := range network.HostKeys {
		f.hosts = append(f.hosts, &keys.Private{Role: api.RoleChecker, NodeKey: network.NodeKeys[len(f.producers)+index], CheckerKeys: host.Keys})
	}
	f.proposal = NewProposal(f.epoch)
	f.proposal.Parameters.MinFee++
	return f
}

func (f *fixture) requireError(err error, expected string) {
	f.t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		f.t.Fatalf("the error is %v, expected %q", err, expected)
	}
}

// saveApprovals returns the last approval.
func (f *fixture) saveApprovals(signers ...*keys.Private) (approval *Approval) {
	for _, private := range signers {
		var err error
		approval, err = SignApproval(f.proposal, private)
		f.requireError(err, "")
		_, err = approval.Save(f.directory)
		f.requireError(err, "")
	}
	return approval
}

func (f *fixture) requireCombination(expected string) {
	f.t.Helper()
	_, err := CombineApprovals(f.directory, f.proposal, f.epoch)
	f.requireError(err, expected)
}

func TestApprovalsNeedAQuorumOfThePoolAndOfTheProducers(t *testing.T) {
	f := newFixture(t)
	stranger := &keys.Private{Role: api.RoleChecker, NodeKey: protocol.DeriveTestAccountKey(1), CheckerKeys: []*bls.SecretKey{bls.DeriveSecretKey([32]byte{1})}}
	f.saveApprovals(slices.Concat(f.hosts[:4], f.producers[2:], []*keys.Private{stranger})...)
	f.requireCombination("of 40 checkers of epoch 1 and of 2 producers, and 41 and 3 are needed")
	f.saveApprovals(f.hosts[5])
	f.requireCombination("of 50 checkers of epoch 1 and of 2 producers")
	f.saveApprovals(f.producers[0])
	f.requireCombination("")
}

func TestCombinationNamesAForgedOrOutdatedFile(t *testing.T) {
	for _, role := range []api.Role{api.RoleProducer, api.RoleChecker} {
		f := newFixture(t)
		other := f.saveApprovals(slices.Concat(f.hosts, f.producers)...)
		forged := f.saveApprovals(map[api.Role]*keys.Private{api.RoleProducer: f.producers[0], api.RoleChecker: f.hosts[0]}[role])
		forged.Signatures[0].Signature = other.Signatures[0].Signature
		path, err := forged.Save(f.directory)
		f.requireError(err, "")
		f.requireCombination(path + ": ")
		f.proposal.Parameters.MinFee++
		f.requireCombination("remove the file")
	}
}

func TestOnlyTheNewProducersSignTheirConfiguration(t *testing.T) {
	f := newFixture(t)
	sealKey, shares := bls.DealShares([32]byte{7}, 3, 4)
	retired, producers := f.producers[0], slices.Clone(f.epoch.Producers)
	f.producers[0] = &keys.Private{Role: api.RoleProducer, NodeKey: protocol.DeriveTestAccountKey(2)}
	for index, private := range f.producers {
		private.LaterSealShares = map[protocol.Hash]*bls.SecretKey{{}: shares[index]}
		producers[index].NodeKey, producers[index].SealShareKey = private.NodeKey.PublicKey(), shares[index].PublicKey().Bytes()
	}
	expected := slices.Clone(f.proposal.Epochs.PayoutAddresses)
	expected[0] = producers[0].NodeKey.Address()
	if f.proposal.ReplaceProducers(sealKey.Bytes(), producers); !slices.Equal(f.proposal.Epochs.PayoutAddresses, expected) {
		t.Errorf("the payout addresses are %v, expected %v", f.proposal.Epochs.PayoutAddresses, expected)
	}
	_, err := SignApproval(f.proposal, retired)
	f.requireError(err, "has no producer with a seal share")
	f.saveApprovals(slices.Concat(f.hosts, f.producers[:3])...)
	f.requireCombination("")
}

func TestProposalMayNotShortenTheCaptureTimeBelowTheMinimum(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	file := *testchain.New(options).Genesis
	file.Spec.IsTestNetwork = false
	f := newFixture(t)
	chain, err := file.Open()
	f.requireError(err, "")
	// The current committees of 15 are too small already, which must not prevent other changes.
	for bucketCount, expected := range map[uint32]string{1: "", 3: "", 4: "", 5: "captures a committee of 12 "} {
		for _, epoch := range []*protocol.Epoch{chain.GetLatestEpoch(), f.epoch} {
			proposal := NewProposal(epoch)
			proposal.Parameters.BucketCount, proposal.Parameters.MinFee = bucketCount, 7
			f.requireError(proposal.Check(epoch), expected)
			expected = "" // f.epoch is of a test network.
		}
	}
	// Neither change alters the committees of the current 60 checkers.
	shrinking, growing := NewProposal(chain.GetLatestEpoch()), NewProposal(chain.GetLatestEpoch())
	shrinking.Epochs.MinCommitteeSize = 1
	f.requireError(shrinking.Check(chain.GetLatestEpoch()), "min_committee_size 1 permit a pool in which")
	growing.Parameters.BucketCount, growing.Epochs.MinCommitteeSize = 100, 15
	f.requireError(growing.Check(chain.GetLatestEpoch()), "bucket_count 100 and min_committee_size 15 permit a pool in which")
	proposal := NewProposal(chain.GetLatestEpoch())
	proposal.Parameters.MaxDraws = 1
	f.requireError(proposal.Check(chain.GetLatestEpoch()), "with max_draws 1, 30% of silent stake halts finality")
}

func TestSavedProposalKeepsItsHashAndListsEachChange(t *testing.T) {
	f := newFixture(t)
	path := filepath.Join(f.directory, "proposal.json")
	f.proposal.Epochs.PayoutAddresses[1], f.proposal.Epochs.Unit.Name = testchain.GetAddress(9), "INR"
	f.requireError(f.proposal.Save(path), "")
	f.requireError(f.proposal.Save(path), "exists")
	loaded, err := LoadProposal(path)
	f.requireError(err, "")
	var names []string
	for _, change := range loaded.ListChanges(f.epoch) {
		names = append(names, change.Name)
	}
	if expected := []string{"min_fee", "payout address of producer 1", "unit"}; !slices.Equal(names, expected) || loaded.GetConfiguration().Hash() != f.proposal.GetConfiguration().Hash() {
		t.Errorf("the loaded proposal changes %q, expected %q and the same hash", names, expected)
	}
	for expected, edit := range map[string]func(*Proposal){
		"changes nothing":  func(*Proposal) {},
		"is for chain":     func(p *Proposal) { p.ChainID[0]++ },
		"has sequence 2":   func(p *Proposal) { p.Sequence++ },
		"bond_amount is 0": func(p *Proposal) { p.Epochs.BondAmount = 0 },
		"has 3 addresses":  func(p *Proposal) { p.Epochs.PayoutAddresses = p.Epochs.PayoutAddresses[1:] },
	} {
		proposal := NewProposal(f.epoch)
		edit(proposal)
		f.requireError(proposal.Check(f.epoch), expected)
	}
}
