package byzantine

import (
	"errors"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// buildBlock builds the child of parent as a leader with the given policy does.
func buildBlock(t *testing.T, network *testchain.Network, leader proposal.Policy, parent *testchain.Block, pending []protocol.Transfer) (proposal.BlockInput, *state.Execution) {
	t.Helper()
	chain := network.Chain
	accounts, err := state.Build(parent.Header.Number, parent.Accounts.ListLeaves())
	requireNoError(t, err)
	newEntries := func(transfers []protocol.Transfer) (entries []*mempool.Entry) {
		for _, transfer := range transfers {
			entries = append(entries, mempool.NewEntry(chain.ID, transfer))
		}
		return entries
	}
	input := proposal.BlockInput{Chain: chain, State: accounts.NewView(nil), Height: parent.Header.Height + 1, Parent: &parent.Header, IsOwn: true, Listed: chain.MergeLists(parent.Lists)}
	input.Epoch = chain.GetChildEpoch(&parent.Header)
	for _, entry := range leader.SelectTransfers(input.Height, input.Parent, newEntries(input.Listed), newEntries(pending)) {
		input.Transfers, input.IDs = append(input.Transfers, entry.Transfer), append(input.IDs, entry.ID)
	}
	input.Number, input.EndIndexes = parent.Header.Number+1, leader.CutBuckets(chain.GetGenesisEpoch(), input.Transfers)
	execution, err := leader.ExecuteBlock(input)
	requireNoError(t, err)
	return input, execution
}

// listFraudKinds returns the kind of each invalid bucket.
func listFraudKinds(t *testing.T, chain *protocol.Chain, parent *testchain.Block, execution *state.Execution) (kinds []protocol.FraudKind) {
	t.Helper()
	header := chain.NewHeader(&parent.Certificate.Header, parent.Certificate, parent.Header.Height+1, parent.Header.TimestampMS+1, execution.Descriptors)
	block, err := chain.NewBlockContext(&header, nil, parent.Certificate, parent.Lists)
	requireNoError(t, err)
	for _, data := range protocol.NewBucketData(execution.Descriptors, execution.Payloads) {
		_, err := protocol.VerifyBucket(block, &data)
		if fraud, isFraud := errors.AsType[*protocol.FraudError](err); isFraud {
			kinds = append(kinds, fraud.Kind)
		} else {
			requireNoError(t, err)
		}
	}
	return kinds
}

func TestEachForgerySpoilsExactlyOneBucketAlikeOnEveryProducer(t *testing.T) {
	network := testchain.New(testchain.NewOptions())
	var pending []protocol.Transfer
	for sender := range uint64(12) {
		pending = append(pending, network.NewTransfer(sender, sender+1, 5, 0))
	}
	faults := Faults{Behaviors: []Instruction{{Name: InvalidBucket, FromNumber: 1}}}
	leader, validator := newProducerFixture(t, network, 0, faults), newProducerFixture(t, network, 1, faults)
	parent := network.GenesisBlock
	for index, forgery := range Forgeries {
		for parent.Header.Number+1 < GetForgeryNumber(network.Chain, 1, index) {
			if _, execution := buildBlock(t, network, leader.options.Policy, parent, pending); parent.Header.Number%2 == 1 && listFraudKinds(t, network.Chain, parent, execution) != nil {
				t.Errorf("number %d is invalid, expected an honest block between forgeries", parent.Header.Number+1)
			}
			parent = network.BuildBlock(parent)
		}
		if forgery.Kind == protocol.FraudListed {
			network.SetLists(parent, protocol.ListProposal{Transfers: []protocol.Transfer{network.NewTransfer(15, 16, 1, 0)}})
		}
		input, execution := buildBlock(t, network, leader.options.Policy, parent, pending)
		if kinds := listFraudKinds(t, network.Chain, parent, execution); !slices.Equal(kinds, []protocol.FraudKind{forgery.Kind}) {
			t.Errorf("%s gives the frauds %v, expected one of kind %s", forgery.Name, kinds, forgery.Kind)
		}
		input.IsOwn = false
		reproduced, err := validator.options.Policy.ExecuteBlock(input)
		requireNoError(t, err)
		if !slices.Equal(reproduced.Descriptors, execution.Descriptors) {
			t.Errorf("a colluding producer does not reproduce %s", forgery.Name)
		}
	}
}

func TestUnevenBucketsAreValidAndWithinTwoToFourMB(t *testing.T) {
	options := testchain.NewOptions()
	options.BucketCount = 20
	network := testchain.New(options)
	pending := make([]protocol.Transfer, 18_000)
	key := protocol.DeriveTestAccountKey(0)
	for nonce := range pending {
		pending[nonce] = protocol.Transfer{Recipient: testchain.GetAddress(1), Amount: 1, Nonce: uint64(nonce), Expiry: 1, Memo: string(make([]byte, protocol.MaxMemoSize))}
		pending[nonce].Sign(network.Chain.ID, key)
	}
	leader := newProducerFixture(t, network, 0, Faults{Behaviors: []Instruction{{Name: UnevenBuckets}}})
	buildBlock(t, network, leader.options.Policy, network.GenesisBlock, pending) // the first block calibrates the size of a transfer
	_, execution := buildBlock(t, network, leader.options.Policy, network.GenesisBlock, pending)
	for bucket, descriptor := range execution.Descriptors {
		if isLarge := descriptor.PayloadSize >= 2e6 && descriptor.PayloadSize <= 4e6; isLarge != (bucket%10 == 0) {
			t.Errorf("bucket %d has %d bytes", bucket, descriptor.PayloadSize)
		}
	}
	if kinds := listFraudKinds(t, network.Chain, network.GenesisBlock, execution); kinds != nil {
		t.Errorf("the block has the frauds %v", kinds)
	}
}
