package simulation

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

// fraudKind is a way to make a block invalid.
type fraudKind int

const (
	fraudNone fraudKind = iota
	fraudStateRoot
	fraudResultRoot
	fraudPayload
	fraudSignature
	// fraudOmission leaves a block valid if nothing is listed.
	fraudOmission
	fraudKindCount
)

// drawFraudKind returns another kind than fraudNone with the given probability.
func (s *simulation) drawFraudKind(probability float64) fraudKind {
	if !s.drawChance(probability) {
		return fraudNone
	}
	return 1 + fraudKind(s.random.IntN(int(fraudKindCount-1)))
}

// selectTransfers returns the transfers of a block with fraud of this kind.
func (k fraudKind) selectTransfers(listed, pending []protocol.Transfer) []protocol.Transfer {
	switch k {
	case fraudOmission:
		return slices.Clone(listed[min(1, len(listed)):])
	case fraudSignature:
		theft := protocol.Transfer{Sender: getAccountKeys()[directProbeAccount].PublicKey(), Recipient: getAddress(1), Amount: 1, Fee: 1, Expiry: 1 << 40}
		return append(slices.Clone(listed), theft)
	}
	return slices.Concat(listed, pending)
}

// corruptExecution makes one bucket invalid, which depends only on height so that colluding producers agree.
func (k fraudKind) corruptExecution(height uint64, execution *state.Execution) {
	bucket := height % uint64(len(execution.Descriptors))
	switch descriptor := &execution.Descriptors[bucket]; k {
	case fraudStateRoot:
		execution.Descriptors[len(execution.Descriptors)-1].StateRoot[0] ^= 1
	case fraudResultRoot:
		descriptor.ResultRoot[0] ^= 1
	case fraudPayload:
		payload := append(slices.Clone(execution.Payloads[bucket]), 0)
		execution.Payloads[bucket], descriptor.PayloadSize, descriptor.PayloadHash = payload, uint32(len(payload)), protocol.HashPayload(payload)
	}
}

// dishonestPolicy proposes invalid blocks, censors, ignores lists and rushes. Producers that share one value accept
// each other's blocks.
type dishonestPolicy struct {
	producer.HonestPolicy
	simulation *simulation
	// reformsAtHealing is set for a quorum, which could otherwise halt finality.
	reformsAtHealing              bool
	fraudRate                     float64
	frauds                        map[uint64]fraudKind
	rushes, censors, ignoresLists bool
}

func newDishonestPolicy(s *simulation, isQuorum bool) *dishonestPolicy {
	return &dishonestPolicy{
		simulation: s, reformsAtHealing: isQuorum, frauds: map[uint64]fraudKind{}, fraudRate: choose(s.random, 0, 0.2, 0.5),
		rushes: s.drawChance(0.3), censors: s.drawChance(0.5), ignoresLists: s.drawChance(0.25),
	}
}

func (p *dishonestPolicy) isActive() bool { return !p.reformsAtHealing || !p.simulation.isHealed }

func (p *dishonestPolicy) getFraudKind(height uint64) fraudKind {
	if _, exists := p.frauds[height]; !exists && p.isActive() {
		p.frauds[height] = p.simulation.drawFraudKind(p.fraudRate)
	}
	return p.frauds[height]
}

func (p *dishonestPolicy) GetBlockInterval(chain *protocol.Chain) time.Duration {
	if p.rushes && p.isActive() {
		return 0
	}
	return chain.BlockInterval()
}

func (p *dishonestPolicy) IsListHonored(*protocol.ListProposal) bool {
	return !p.ignoresLists || !p.isActive()
}

func (p *dishonestPolicy) SelectTransfers(height uint64, _ *protocol.Header, listed, pending []*mempool.Entry) (entries []*mempool.Entry) {
	listTransfers := func(entries []*mempool.Entry) (transfers []protocol.Transfer) {
		for _, entry := range entries {
			transfers = append(transfers, entry.Transfer)
		}
		return transfers
	}
	if p.censors && p.isActive() {
		pending = nil
	}
	for _, transfer := range p.getFraudKind(height).selectTransfers(listTransfers(listed), listTransfers(pending)) {
		entries = append(entries, mempool.NewEntry(p.simulation.chain.ID, transfer))
	}
	return entries
}

func (p *dishonestPolicy) ExecuteBlock(input producer.BlockInput) (*state.Execution, error) {
	kind := p.getFraudKind(input.Height)
	if kind == fraudNone || !input.IsOwn && !p.reformsAtHealing {
		return p.HonestPolicy.ExecuteBlock(input)
	}
	execution, err := input.State.Execute(input.Block)
	if err == nil {
		kind.corruptExecution(input.Height, execution)
	}
	return execution, err
}

// startTwins runs two production producers with one key, each of which sends to its own set of peers. Together they
// equivocate at every step of ordering. They also corrupt seal shares and the data that they serve.
func (s *simulation) startTwins(peer wire.Peer) {
	var twins twinHandler
	shared := s.attachPort(peer, &twins)
	for range 2 {
		network := &twinPort{port: shared, receivers: s.drawPeerSet(0.6)}
		s.repeat(2*time.Second, func() { network.receivers = s.drawPeerSet(choose(s.random, 0, 0.5, 0.5, 1)) })
		twin := s.newNode(peer, newDishonestPolicy(s, false))
		twin.clockOffset = s.scheduler.DrawDuration(0, choose(s.random, 50*time.Millisecond, s.chain.MaxClockDrift()))
		if p := twin.newProcess(network); p != nil {
			twins = append(twins, p)
		}
	}
}

// twinHandler delivers each event to both twins.
type twinHandler []*process

func (h *twinHandler) dispatch(handle func(*process)) {
	for _, twin := range *h {
		twin.loop.Post(func() { handle(twin) })
	}
}

func (h *twinHandler) HandleMessage(sender wire.Peer, message wire.Message) {
	h.dispatch(func(twin *process) { twin.HandleMessage(sender, message) })
}

func (h *twinHandler) HandleConnect(peer wire.Peer) {
	h.dispatch(func(twin *process) { twin.HandleConnect(peer) })
}

func (h *twinHandler) HandleDisconnect(peer wire.Peer) {
	h.dispatch(func(twin *process) { twin.HandleDisconnect(peer) })
}

// twinPort is the wire.Network of one twin.
type twinPort struct {
	*port
	receivers []bool
}

func (p *twinPort) Send(message wire.Message, peers ...wire.Peer) {
	if _, isHeartbeat := message.(*wire.Heartbeat); !isHeartbeat {
		peers = filterPeers(peers, p.receivers)
	}
	if p.simulation.drawChance(0.2) {
		message = corruptMessage(message)
	}
	p.port.Send(message, peers...)
}

// corruptMessage returns a false copy of message, or message itself if its type has none.
func corruptMessage(message wire.Message) wire.Message {
	switch m := message.(type) {
	case *wire.SealShare:
		return &wire.SealShare{Height: m.Height, HeaderHash: m.HeaderHash, Signature: encodeScalar(1)}
	case *wire.Heartbeat:
		return &wire.Heartbeat{FinalNumber: m.FinalNumber + 100, Height: m.Height + 100, IsVoting: true}
	case *wire.SnapshotChunk:
		return &wire.SnapshotChunk{Number: m.Number, Index: m.Index, Chunk: m.Chunk[:len(m.Chunk)/2]}
	case *wire.Blocks:
		blocks := slices.Clone(m.Blocks)
		for index := range blocks {
			block := &blocks[index].Block
			block.Transfers = slices.Clone(block.Transfers)
			for position := range block.Transfers {
				block.Transfers[position].Signature[0] ^= 1
			}
		}
		return &wire.Blocks{FirstNumber: m.FirstNumber, Blocks: blocks}
	}
	return message
}
