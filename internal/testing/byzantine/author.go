package byzantine

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// The behaviors of a list author. Each ignores the transfers that other hosts forward to it.
const (
	SplitLists       = "split-lists"
	LateLists        = "late-lists"
	ConflictingLists = "conflicting-lists"
	JunkLists        = "junk-lists"
)

func init() {
	for _, entry := range []struct {
		name, summary string
		propose       func(*author, uint64, uint32)
	}{
		{SplitLists, "shows each of its certified lists to a tenth of the hosts and to no producer", (*author).proposeSplitList},
		{LateLists, "shows each of its certified lists to the hosts around the time when they stop confirming", (*author).proposeLateList},
		{ConflictingLists, "proposes two lists for each slot, in another order to a few hosts", (*author).proposeConflictingLists},
		{JunkLists, "fills each of its lists with the largest transfers from unfunded keys", (*author).proposeJunkList},
	} {
		register(entry.name, api.RoleChecker, entry.summary, func(b *instance) hooks {
			a := &author{instance: b, verifier: aggregator.NewVerifier(b.Loop, b.Chain, 1)}
			return hooks{receive: a.receiveMessage, tick: func() { a.proposeForNewSlot(entry.propose) }}
		})
	}
}

// NewJunkTransfer returns a valid transfer of the largest size from the unfunded key that keyIndex gives.
func NewJunkTransfer(chain *protocol.Chain, keyIndex uint64) protocol.Transfer {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], keyIndex)
	transfer := protocol.Transfer{Recipient: seed, Amount: 1, Fee: chain.GetSafeMinFee(0), Expiry: math.MaxUint64, Memo: string(make([]byte, protocol.MaxMemoSize))}
	transfer.Sign(chain.ID, protocol.NewPrivateKey(seed))
	return transfer
}

// author proposes lists in place of the host's state machine. It collects no confirmations, because hosts
// enforce a certified list without them.
type author struct {
	*instance
	verifier *aggregator.Verifier
	// epoch is that of the lists of slot, and hosts are its hosts.
	epoch       *membership.Epoch
	hosts       []wire.Peer
	slot        uint64
	collections []collection
}

type collection struct {
	hash      protocol.Hash
	epoch     *membership.Epoch
	collector *aggregator.Collector
}

func (a *author) receiveMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.ListForward:
		return true
	case *wire.ListSignature:
		index := slices.IndexFunc(a.collections, func(c collection) bool { return c.hash == message.ProposalHash })
		if index >= 0 && !message.IsConfirmation && a.collections[index].epoch.IsHost(sender) {
			a.collections[index].collector.AddHostSignature(a.collections[index].epoch.GetHostIndex(sender), message.Signature)
		}
		return index >= 0
	}
	return false
}

func (a *author) proposeForNewSlot(propose func(*author, uint64, uint32)) {
	slot := a.Records.GetLatestCertificate().Header.Number
	if slot == a.slot {
		return
	}
	a.slot, a.epoch = slot, a.Directory.GetListEpoch(slot)
	a.hosts = a.epoch.HostPeers
	for _, checker := range a.Chain.SampleAuthors(slot) {
		if a.epoch.FindCheckerPeer(checker) == a.Self {
			propose(a, slot, checker)
		}
	}
}

// newProposal returns a signed list of junk transfers. onCertified runs once a pool quorum has acknowledged it.
func (a *author) newProposal(slot uint64, checker, transferCount uint32, onCertified func(*wire.CertifiedList)) *wire.ListProposal {
	transfers := make([]protocol.Transfer, transferCount)
	for index := range transfers {
		transfers[index] = NewJunkTransfer(a.Chain, a.Random.Uint64())
	}
	proposal := a.NewListProposal(slot, checker, transfers...)
	hash := proposal.Proposal.Hash()
	message := a.Chain.BuildAcknowledgementMessage(hash)
	collector := aggregator.NewCollector(a.verifier.ForEpoch(a.epoch.Epoch), message, func(quorum protocol.QuorumSignature) {
		a.recordEvent(slot, "certified")
		onCertified(&wire.CertifiedList{List: protocol.CertifiedList{Proposal: proposal.Proposal, Quorum: quorum}})
	})
	collector.AddHostSignature(a.epoch.GetHostIndex(a.Self), a.SignInEpoch(a.epoch.Epoch, message))
	if a.collections = append(a.collections, collection{hash, a.epoch, collector}); len(a.collections) > 2*protocol.MaxListAuthorCount {
		a.collections[0].collector.Close()
		a.collections = a.collections[1:]
	}
	return proposal
}

func (a *author) sendToTenth(list *wire.CertifiedList) {
	a.Network.Send(list, filterPeers(a.hosts, func(wire.Peer) bool { return a.Random.IntN(10) == 0 })...)
}

func (a *author) proposeSplitList(slot uint64, checker uint32) {
	a.Network.Send(a.newProposal(slot, checker, 1, a.sendToTenth), a.hosts...)
}

func (a *author) proposeLateList(slot uint64, checker uint32) {
	// A list no longer becomes due at a host that has voted on the number after the slot plus the window.
	interval := a.epoch.BlockInterval()
	start := a.Loop.Now().Add(time.Duration(a.epoch.GetListWindow()) * interval)
	a.Network.Send(a.newProposal(slot, checker, 1, func(list *wire.CertifiedList) {
		for _, host := range a.hosts {
			delay := start.Add(interval/2 + time.Duration(a.Random.Int64N(int64(interval)))).Sub(a.Loop.Now())
			a.Loop.After(max(delay, 0), func() { a.Network.Send(list, host) })
		}
	}), a.hosts...)
}

func (a *author) proposeConflictingLists(slot uint64, checker uint32) {
	first, second := a.newProposal(slot, checker, 1, a.sendToTenth), a.newProposal(slot, checker, 1, a.sendToTenth)
	// The size of the minority varies, so that sometimes one list is certified and sometimes neither.
	minority := a.hosts[len(a.hosts)-len(a.hosts)*int(slot%2)/3-1:]
	a.recordEvent(slot, "proposed")
	a.Network.Send(second, minority...)
	a.Network.Send(first, a.hosts...)
	a.Network.Send(second, a.hosts...)
}

func (a *author) proposeJunkList(slot uint64, checker uint32) {
	a.Network.Send(a.newProposal(slot, checker, uint32(a.epoch.GetListLengthLimit()), func(list *wire.CertifiedList) {
		a.Network.Send(list, a.epoch.ListPeers()...)
	}), a.hosts...)
}
