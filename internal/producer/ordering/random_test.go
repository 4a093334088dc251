package ordering

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

var seedCount = flag.Int("seeds", 400, "number of seeds of the random network test")

// Times are in ticks.
const (
	resendInterval  = 20
	healedDelay     = 3
	progressTimeout = 3000
)

type simulatedProducer struct {
	machine *Machine
	log     []Message
	// syncedAt is the time at which the latest Send is durable.
	syncedAt   int
	hasDecided bool
}

// network runs producers over lossy links until healedAt, and over timely links afterwards.
type network struct {
	random *rand.Rand
	// leaders is the schedule that most starts use. The others draw their own FirstLeader.
	leaders Schedule
	// producers holds nil for a Byzantine producer.
	producers     []*simulatedProducer
	now, healedAt int
	events        map[int][]func()
	lossRate      float64
	// isCut marks directed links that lose everything until the next partition.
	isCut [][]bool
	// dropsJustifications plants a bug: Send.Justification is not persisted.
	dropsJustifications bool

	signed   map[[3]int]Value
	values   []Value
	decision Value
	err      error
}

func (n *network) schedule(delay int, event func()) {
	n.events[n.now+delay] = append(n.events[n.now+delay], event)
}

func (n *network) drawDelay() int {
	if n.now < n.healedAt && n.random.IntN(8) == 0 {
		return 1 + n.random.IntN(60)
	}
	return 1 + n.random.IntN(healedDelay)
}

func (n *network) deliver(from, to int, message Message) {
	if n.producers[to] == nil || n.now < n.healedAt && (n.isCut[from][to] || n.random.Float64() < n.lossRate) {
		return
	}
	n.schedule(n.drawDelay(), func() {
		if machine := n.producers[to].machine; machine.IsUseful(message) {
			n.perform(to, machine.Receive(message))
		}
	})
}

func (n *network) broadcast(from int, messages []Message) {
	for to := range n.producers {
		for _, message := range messages {
			if to != from {
				n.deliver(from, to, message)
			}
		}
	}
}

func (n *network) restart(self int) {
	if p := n.producers[self]; p != nil {
		var actions []Action
		leaders := n.leaders
		if n.random.IntN(4) == 0 {
			leaders.FirstLeader = n.random.IntN(len(n.producers))
		}
		p.machine, actions = Start(Config{Schedule: leaders, ProducerCount: len(n.producers), Self: self}, p.log)
		p.hasDecided = false
		n.perform(self, actions)
	}
}

func (n *network) perform(self int, actions []Action) {
	p := n.producers[self]
	machine := p.machine
	// A restart discards everything that was in progress, unsynced Send actions included.
	continueAfter := func(delay int, event func() []Action) {
		n.schedule(delay, func() {
			if p.machine == machine {
				n.perform(self, event())
			}
		})
	}
	for _, action := range actions {
		switch action := action.(type) {
		case Send:
			p.syncedAt = max(p.syncedAt, n.now+n.drawDelay())
			continueAfter(p.syncedAt-n.now, func() []Action { return n.persistAndSend(self, action) })
		case Build:
			n.values = append(n.values, Value{1, byte(len(n.values)), byte(len(n.values) >> 8)})
			value := n.values[len(n.values)-1]
			continueAfter(n.drawDelay(), func() []Action { return machine.ProposeValue(action.Round, value) })
		case Validate:
			isValid := action.Value != invalidValue && (n.now >= n.healedAt || n.random.IntN(20) > 0)
			continueAfter(n.drawDelay(), func() []Action { return machine.SetValidity(action.Value, isValid) })
		case StartTimeout:
			duration := 4*healedDelay + int(action.Round)
			if action.Kind == ProposeTimeout {
				duration *= 4
				if n.now < n.healedAt && n.random.IntN(10) == 0 {
					continueAfter(1, func() []Action { return machine.SuspectLeader(action.Round) })
				}
			}
			continueAfter(duration, func() []Action { return machine.ExpireTimeout(action) })
		case Decide:
			if action.Value == invalidValue || n.decision != nilValue && n.decision != action.Value {
				n.err = fmt.Errorf("producer %d decided %x; the earlier decision is %x", self, action.Value, n.decision)
			}
			n.decision, p.hasDecided = action.Value, true
		}
	}
}

var invalidValue = Value{0xff}

func (n *network) persistAndSend(self int, send Send) []Action {
	p, message := n.producers[self], send.Message
	key := [3]int{self, int(message.Round), int(message.Step)}
	if _, ok := n.signed[key]; ok {
		n.err = fmt.Errorf("producer %d signed twice in round %d, step %d", self, message.Round, message.Step)
	}
	n.signed[key] = message.Value
	if !n.dropsJustifications {
		p.log = append(p.log, send.Justification...)
	}
	p.log = append(p.log, message)
	n.broadcast(self, append(slices.Clone(send.Justification), message))
	return p.machine.Receive(message)
}

// equivocate makes all Byzantine producers send one correct producer a message chosen for it alone.
func (n *network) equivocate() {
	to := n.random.IntN(len(n.producers))
	if n.producers[to] == nil {
		return
	}
	machine := n.producers[to].machine
	message := Message{Step: Step(1 + n.random.IntN(3)), Round: machine.round}
	if n.random.IntN(5) == 0 {
		message.Round = n.random.Int32N(machine.round + 10)
	}
	message.ValidRound = max(NoRound, n.random.Int32N(2*message.Round+1)-message.Round-1)
	if proposal := machine.getRound(message.Round).proposal; proposal != nil && n.random.IntN(2) == 0 {
		message.Value = proposal.Value
	} else if n.random.IntN(2) == 0 {
		message.Value = n.values[n.random.IntN(len(n.values))]
	}
	for message.Signer = range n.producers {
		if n.producers[message.Signer] == nil {
			n.deliver(message.Signer, to, message)
		}
	}
}

func (n *network) injectFaults() {
	if n.random.IntN(100) == 0 {
		n.restart(n.random.IntN(len(n.producers)))
	}
	if n.now == 0 || n.random.IntN(150) == 0 {
		cutRate := n.random.Float64() * 0.6
		for _, links := range n.isCut {
			for to := range links {
				links[to] = n.random.Float64() < cutRate
			}
		}
	}
}

// runNetwork returns the number of ticks from healing until every correct producer has decided.
func runNetwork(seed uint64, producerCount int, dropsJustifications bool) (int, error) {
	random := rand.New(rand.NewPCG(seed, uint64(producerCount)))
	n := &network{
		random: random, leaders: Schedule{FirstLeader: random.IntN(producerCount), TermOwner: random.IntN(producerCount)},
		healedAt: 1 + random.IntN(800), lossRate: random.Float64() * 0.6,
		producers: make([]*simulatedProducer, producerCount), events: map[int][]func(){}, signed: map[[3]int]Value{},
		values: []Value{invalidValue, {2}, {3}}, dropsJustifications: dropsJustifications,
	}
	for _, self := range random.Perm(producerCount)[:protocol.Quorum(producerCount)] {
		n.producers[self] = &simulatedProducer{}
	}
	for range producerCount {
		n.isCut = append(n.isCut, make([]bool, producerCount))
	}
	restartsAll, equivocatesAfterHealing := random.IntN(2) == 0, random.IntN(2) == 0
	for ; n.now < n.healedAt+progressTimeout && n.err == nil; n.now++ {
		isDecided := n.now > n.healedAt
		for self, p := range n.producers {
			if n.now == 0 || n.now == n.healedAt && restartsAll {
				n.restart(self)
			}
			if p != nil && (n.now+self)%resendInterval == 0 {
				n.broadcast(self, p.machine.GetResends())
			}
			isDecided = isDecided && (p == nil || p.hasDecided)
		}
		if isDecided {
			return n.now - n.healedAt, nil
		}
		if n.now < n.healedAt {
			n.injectFaults()
		}
		if n.now < n.healedAt || equivocatesAfterHealing {
			n.equivocate()
			n.equivocate()
		}
		for _, event := range n.events[n.now] {
			event()
		}
		delete(n.events, n.now)
	}
	if n.err != nil {
		return 0, n.err
	}
	return 0, fmt.Errorf("no decision within %d ticks of healing", progressTimeout)
}

func TestProducersAgreeAndDecideAfterHealing(t *testing.T) {
	for _, producerCount := range []int{1, 2, 3, 4, 7, 8} {
		t.Run(fmt.Sprint(producerCount), func(t *testing.T) {
			t.Parallel()
			var durations []int
			for seed := range uint64(*seedCount) {
				duration, err := runNetwork(seed, producerCount, false)
				if err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
				durations = append(durations, duration)
			}
			slices.Sort(durations)
			t.Logf("ticks from healing to the last decision: median %d, maximum %d", durations[len(durations)/2], slices.Max(durations))
		})
	}
}

func TestRandomRunsDetectLocksWithoutPersistedJustifications(t *testing.T) {
	for seed := range uint64(5000) {
		if _, err := runNetwork(seed, 4, true); err != nil {
			t.Logf("seed %d: %v", seed, err)
			return
		}
	}
	t.Fatal("no seed of 5000 deadlocked")
}
