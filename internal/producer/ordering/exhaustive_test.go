package ordering

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"testing"
)

var exhaustiveRounds = flag.Int("exhaustive-rounds", 2, "number of rounds that the exhaustive check explores, at most 4")

// The exhaustive check runs three correct machines and one Byzantine producer over two values.
//
// A machine affects the others only through its non-nil votes, once they form a quorum with the Byzantine
// producer's. So a global state is the three sets of non-nil votes. To find a machine's possible next
// votes, the check explores the real Machine under every sequence of these events: any proposal (as if
// every leader were Byzantine), a nil quorum (whether or not one exists), a prevote quorum that the global
// state allows, any timeout (whether or not it was started), and a restart from the log. That is a superset
// of the behaviors under loss, duplication, reordering and crashes. Votes below a quorum only start
// timeouts and skip rounds, which arbitrary timeouts cover.

var modelValues = [2]Value{valueA, valueB}

// voteSet has one bit per round, step and value. The prevote bits also identify prevote quorums.
type voteSet uint16

const prevoteBits voteSet = 0x3333

func getVoteBit(round int32, step Step, value Value) voteSet {
	return 1 << (4*round + 2*int32(step-Prevote) + int32(slices.Index(modelValues[:], value)))
}

type modelEvent struct {
	// requiredQuorum is the prevote quorum that must exist, or 0.
	requiredQuorum voteSet
	apply          func(*driver)
}

// localState identifies a machine's state by everything that can influence its later non-nil votes.
type localState struct {
	round, lockedRound, validRound int32
	sent                           position
	lockedValue                    byte
	proposal                       [2]int32
	isLockTimeoutExpired           bool
	isBuildRequested               bool
	canLockBeUnknown               bool
	isValid                        [2]bool
	quorums, persistedQuorums      voteSet
	hasNilPrevoteQuorum            bool
	votes                          voteSet
}

type localEdge struct {
	requiredQuorum voteSet
	target         int
}

// localModel is the transition graph of one machine.
type localModel struct {
	votes []voteSet
	edges [][]localEdge
	// successors caches getSuccessors.
	successors map[voteSet]map[voteSet][]voteSet
}

func listModelEvents(self int, roundCount int32, restart func(*driver)) []modelEvent {
	peers := slices.DeleteFunc([]int{0, 1, 2, 3}, func(signer int) bool { return signer == self })
	events := []modelEvent{{apply: restart}}
	for kind := ProposeTimeout; kind <= LockTimeout; kind++ {
		events = append(events, modelEvent{apply: func(d *driver) { d.expire(kind) }})
	}
	for _, step := range []Step{Prevote, Precommit} {
		events = append(events, modelEvent{apply: func(d *driver) { d.receive(makeVotes(step, d.machine.round, nilValue, peers...)...) }})
	}
	for _, value := range modelValues {
		events = append(events, modelEvent{apply: func(d *driver) { d.perform(d.machine.ProposeValue(d.machine.round, value)) }})
		for round := range roundCount {
			events = append(events,
				modelEvent{getVoteBit(round, Prevote, value), func(d *driver) { d.receive(makeVotes(Prevote, round, value, peers...)...) }},
				modelEvent{apply: func(d *driver) {
					if d.machine.Leader() != self {
						d.receive(makeProposal(d.machine.round, value, round-1))
					}
				}})
		}
	}
	return events
}

func getLocalState(d *driver) (localState, error) {
	m := d.machine
	state := localState{
		round: m.round, lockedRound: m.lockedRound, validRound: m.validRound, sent: m.sent, lockedValue: m.lockedValue[0],
		isLockTimeoutExpired: m.progress.isLockTimeoutExpired && m.Leader() == m.config.Self,
		isBuildRequested:     m.progress.isBuildRequested,
		canLockBeUnknown:     m.Leader() == m.config.Self && m.canLockBeUnknown(),
		isValid:              [2]bool{m.validities[valueA] == validityValid, m.validities[valueB] == validityValid},
		hasNilPrevoteQuorum:  m.getRound(m.round).prevotes.hasQuorumFor(nilValue),
	}
	if proposal := m.getRound(m.round).proposal; proposal != nil {
		state.proposal = [2]int32{int32(proposal.Value[0]), proposal.ValidRound}
	}
	for round, messages := range m.rounds {
		if messages.prevotes.hasNonNilQuorum() {
			state.quorums |= getVoteBit(round, Prevote, messages.prevotes.quorum[0].Value)
		}
	}
	for _, message := range d.log {
		if message.Signer != m.config.Self {
			state.persistedQuorums |= getVoteBit(message.Round, Prevote, message.Value)
		}
	}
	var previous position
	for _, message := range d.sent {
		if !previous.isBefore(position{message.Round, message.Step}) {
			return state, fmt.Errorf("equivocation in %+v", d.sent)
		}
		previous = position{message.Round, message.Step}
		if message.Step != Propose && message.Value != nilValue {
			state.votes |= getVoteBit(message.Round, message.Step, message.Value)
		}
	}
	return state, nil
}

func exploreMachine(self int, roundCount int32, restart func(*driver)) (*localModel, error) {
	events := listModelEvents(self, roundCount, restart)
	model := &localModel{successors: map[voteSet]map[voteSet][]voteSet{}}
	indexes := map[localState]int{}
	var paths [][]int
	visit := func(path []int) (int, error) {
		d := startDriver(Config{ProducerCount: 4, Self: self})
		for _, event := range path {
			events[event].apply(d)
		}
		if d.machine.round >= roundCount {
			return 0, nil
		}
		state, err := getLocalState(d)
		if _, ok := indexes[state]; !ok {
			indexes[state] = len(paths)
			paths, model.votes = append(paths, path), append(model.votes, state.votes)
		}
		return indexes[state], err
	}
	_, err := visit(nil)
	for source := 0; source < len(paths) && err == nil; source++ {
		var edges []localEdge
		for event := 0; event < len(events) && err == nil; event++ {
			var target int
			if target, err = visit(append(slices.Clone(paths[source]), event)); target != 0 && target != source {
				edges = append(edges, localEdge{events[event].requiredQuorum, target})
			}
		}
		model.edges = append(model.edges, edges)
	}
	return model, err
}

// getSuccessors maps each vote set to the sets that can follow it while the given prevote quorums exist.
func (l *localModel) getSuccessors(quorums voteSet) map[voteSet][]voteSet {
	if cached := l.successors[quorums]; cached != nil {
		return cached
	}
	successors := map[voteSet][]voteSet{}
	isVisited := make([]bool, len(l.votes))
	for queue := []int{0}; len(queue) > 0; queue = queue[1:] {
		before := l.votes[queue[0]]
		for _, edge := range l.edges[queue[0]] {
			if edge.requiredQuorum&^quorums != 0 {
				continue
			}
			if after := l.votes[edge.target]; after != before && !slices.Contains(successors[before], after) {
				successors[before] = append(successors[before], after)
			}
			if !isVisited[edge.target] {
				isVisited[edge.target] = true
				queue = append(queue, edge.target)
			}
		}
	}
	l.successors[quorums] = successors
	return successors
}

// checkAgreement returns an error if a machine equivocates or both values get a precommit quorum.
func checkAgreement(t *testing.T, byzantine int, roundCount int32, getModel func(self int) (*localModel, error)) error {
	var models []*localModel
	for self := range 4 {
		if self != byzantine {
			model, err := getModel(self)
			if err != nil {
				return err
			}
			models = append(models, model)
		}
	}
	isVisited := map[[3]voteSet]bool{{}: true}
	var decided voteSet
	for queue := [][3]voteSet{{}}; len(queue) > 0; queue = queue[1:] {
		state := queue[0]
		quorums := state[0]&state[1] | state[0]&state[2] | state[1]&state[2]
		if quorums&0x4444 != 0 && quorums&0x8888 != 0 {
			return fmt.Errorf("both values have a precommit quorum in state %04x", state)
		}
		decided |= quorums &^ prevoteBits
		for i, model := range models {
			for _, votes := range model.getSuccessors(quorums & prevoteBits)[state[i]] {
				next := state
				if next[i] = votes; !isVisited[next] {
					isVisited[next] = true
					queue = append(queue, next)
				}
			}
		}
	}
	t.Logf("Byzantine producer %d: %d global states; %d, %d and %d machine states",
		byzantine, len(isVisited), len(models[0].votes), len(models[1].votes), len(models[2].votes))
	if count := bits.OnesCount16(uint16(decided)); count != 2*int(roundCount) {
		t.Fatalf("%d of %d pairs of round and value can be decided", count, 2*roundCount)
	}
	return nil
}

func TestAgreementHoldsInEveryStateWithOneByzantineProducer(t *testing.T) {
	roundCount := int32(*exhaustiveRounds)
	var models [4]*localModel
	for byzantine := range 4 {
		err := checkAgreement(t, byzantine, roundCount, func(self int) (_ *localModel, err error) {
			if models[self] == nil {
				models[self], err = exploreMachine(self, roundCount, (*driver).restart)
			}
			return models[self], err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestExhaustiveCheckDetectsFaultyRestarts(t *testing.T) {
	for name, restart := range map[string]func(*driver){
		"lock is lost": func(d *driver) { d.restart(); d.machine.lockedRound, d.machine.lockedValue = NoRound, nilValue },
		"log is lost":  func(d *driver) { d.log = nil; d.restart() },
	} {
		err := checkAgreement(t, 1, 2, func(self int) (*localModel, error) { return exploreMachine(self, 2, restart) })
		if err == nil {
			t.Errorf("no violation found when the %s", name)
		}
	}
}
