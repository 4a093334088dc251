package simulation

import (
	"flag"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
)

var mutationSeedCountFlag = flag.Uint64("mutation-seeds", 12, "the count of seeds that TestMutatedMessagesStopNoNode runs")

// delivery is a message type with the roles of its sender and its receiver.
type delivery struct {
	messageType                  reflect.Type
	isFromProducer, isToProducer bool
}

// mutator precedes messages with mutated copies, which therefore reach a node in the state that expects them.
type mutator struct {
	*simulation
	random *rand.Rand
	// latest holds the last message of each type in any run, or the zero message.
	latest    map[reflect.Type]wire.Message
	delivered map[delivery]bool
}

func newMutator() *mutator {
	m := &mutator{random: rand.New(rand.NewPCG(*firstSeedFlag, 0)), latest: map[reflect.Type]wire.Message{}, delivered: map[delivery]bool{}}
	for _, messageType := range wire.ListMessageTypes() {
		m.latest[messageType] = reflect.New(messageType).Interface()
	}
	return m
}

func (m *mutator) deliverMutation(sender, receiver wire.Peer, message wire.Message) {
	for _, n := range m.nodes {
		if p := n.process; n.peer == receiver && sender != receiver && p != nil {
			if mutated := wiretest.MutateMessage(m.random, message, 1+m.random.IntN(3)); mutated != nil {
				m.delivered[delivery{reflect.TypeOf(message).Elem(), positions.IsProducer(m.chain, sender), n.isProducer()}] = true
				p.loop.Post(func() { p.HandleMessage(sender, mutated) })
			}
		}
	}
}

func (m *mutator) attach(s *simulation) {
	m.simulation = s
	types, counts := wire.ListMessageTypes(), map[reflect.Type]int{}
	s.network.Filter = func(sender, receiver wire.Peer, message wire.Message) bool {
		payload := byzantine.DecodePayload(message)
		messageType := reflect.TypeOf(payload).Elem()
		m.latest[messageType] = payload
		// Rare types are always mutated. Most copies of frequent types are not, so that the chain still advances.
		if counts[messageType]++; m.random.IntN(min(counts[messageType], 20)) < 3 {
			m.deliverMutation(sender, receiver, payload)
			m.deliverMutation(sender, wire.Peer(m.random.IntN(s.getPeerCount())), m.latest[choose(m.random, types...)])
		}
		return s.isDelivered(sender, receiver, message)
	}
}

// Every node sends mutated messages here, which is outside the stake assumption, so only process faults count.
func TestMutatedMessagesStopNoNode(t *testing.T) {
	m := newMutator()
	for offset := range *mutationSeedCountFlag {
		seed := *firstSeedFlag + offset
		if violation := Run(seed, Options{BlockInterval: *blockIntervalFlag, PipelineDepth: uint32(*depthFlag), EpochDuration: *epochDurationFlag, HasLeaves: *leavesFlag, setUp: m.attach}).Violation; violation != nil && violation.Promise == PromiseNoProcessFault {
			t.Errorf("seed %d: %v", seed, violation)
		}
	}
	for _, messageType := range wire.ListMessageTypes() {
		for _, roles := range [][2]bool{{false, false}, {false, true}, {true, false}, {true, true}} {
			if expected := (delivery{messageType, roles[0], roles[1]}); !m.delivered[expected] {
				t.Errorf("no %s was delivered with isFromProducer %t and isToProducer %t", messageType.Name(), roles[0], roles[1])
			}
		}
	}
}
