package ordering

import (
	"math"
	"reflect"
	"slices"
	"testing"
)

var valueA, valueB, nilValue = Value{1}, Value{2}, Value{}

// driver performs a machine's actions synchronously: every Send is durable and every value is valid at once.
type driver struct {
	config  Config
	machine *Machine
	log     []Message
	sent    []Message
	// actions holds the actions of the latest event.
	actions []Action
	// isValidationManual leaves Validate unanswered.
	isValidationManual bool
}

func startDriver(config Config) *driver {
	d := &driver{config: config}
	d.restart()
	return d
}

func (d *driver) restart() {
	var actions []Action
	d.machine, actions = Start(d.config, d.log)
	d.perform(actions)
}

func (d *driver) receive(messages ...Message) { d.perform(d.machine.Receive(messages...)) }

func (d *driver) expire(kind TimeoutKind) {
	d.perform(d.machine.ExpireTimeout(StartTimeout{Kind: kind, Round: d.machine.Round()}))
}

func (d *driver) perform(actions []Action) {
	for i := 0; i < len(actions); i++ {
		switch action := actions[i].(type) {
		case Send:
			d.log = append(append(d.log, action.Justification...), action.Message)
			d.sent = append(d.sent, action.Message)
			actions = append(actions, d.machine.Receive(action.Message)...)
		case Validate:
			if !d.isValidationManual {
				actions = append(actions, d.machine.SetValidity(action.Value, true)...)
			}
		}
	}
	d.actions = actions
}

func (d *driver) requireLastSent(t *testing.T, step Step, round int32, value Value) {
	t.Helper()
	if len(d.sent) == 0 {
		t.Fatalf("nothing sent, expected step %d in round %d", step, round)
	}
	if last := d.sent[len(d.sent)-1]; last.Step != step || last.Round != round || last.Value != value {
		t.Fatalf("last sent %+v, expected step %d, round %d, value %d", last, step, round, value[0])
	}
}

func findAction[A Action](actions []Action) (A, bool) {
	for _, action := range actions {
		if found, ok := action.(A); ok {
			return found, true
		}
	}
	var none A
	return none, false
}

func makeVotes(step Step, round int32, value Value, signers ...int) []Message {
	var votes []Message
	for _, signer := range signers {
		votes = append(votes, Message{Step: step, Round: round, Value: value, Signer: signer})
	}
	return votes
}

// makeProposal returns a proposal for height 0 of four producers.
func makeProposal(round int32, value Value, validRound int32) Message {
	return Message{Step: Propose, Round: round, Signer: Schedule{}.GetLeader(round, 4), Value: value, ValidRound: validRound}
}

func TestSingleProducerDecidesItsOwnValue(t *testing.T) {
	d := startDriver(Config{ProducerCount: 1})
	d.perform(d.machine.ProposeValue(0, valueA))
	if decision, ok := findAction[Decide](d.actions); !ok || decision.Value != valueA {
		t.Fatalf("actions %+v, expected a decision for valueA", d.actions)
	}
}

func TestNoVoteForAValuePrecedesItsValidation(t *testing.T) {
	d := startDriver(Config{ProducerCount: 4, Self: 3})
	d.isValidationManual = true
	d.receive(makeProposal(0, valueA, NoRound))
	d.receive(makeVotes(Prevote, 0, valueA, 0, 1, 2)...)
	if request, _ := findAction[Validate](d.actions); len(d.sent) != 0 || !request.HasQuorum || len(request.Holders) != 3 {
		t.Fatalf("sent %+v with request %+v, expected only a request that names three holders", d.sent, request)
	}
	d.perform(d.machine.SetValidity(valueA, true))
	d.requireLastSent(t, Precommit, 0, valueA)
}

func TestInvalidValueIsValidatedAgainInTheNextRound(t *testing.T) {
	d := startDriver(Config{ProducerCount: 4, Self: 3})
	d.isValidationManual = true
	d.receive(makeProposal(0, valueA, NoRound))
	d.perform(d.machine.SetValidity(valueA, false))
	d.requireLastSent(t, Prevote, 0, nilValue)
	d.isValidationManual = false
	d.expire(PrecommitTimeout)
	d.receive(makeProposal(1, valueA, NoRound))
	d.requireLastSent(t, Prevote, 1, valueA)
}

func TestSuspectedLeaderIsSkippedWithoutAnyTimeout(t *testing.T) {
	d := startDriver(Config{ProducerCount: 4, Self: 1})
	d.perform(d.machine.SuspectLeader(0))
	d.receive(makeVotes(Prevote, 0, nilValue, 2, 3)...)
	if build, ok := findAction[Build](d.actions); !ok || build.Round != 1 {
		t.Fatalf("actions %+v, expected Build for round 1", d.actions)
	}
}

func TestLeaderWaitsForAPossibleLockAndRepeatsItsValue(t *testing.T) {
	d := startDriver(Config{ProducerCount: 4, Self: 1})
	d.receive(makeVotes(Precommit, 0, nilValue, 0, 2, 3)...)
	if _, ok := findAction[Build](d.actions); ok || !slices.Contains(d.actions, Action(StartTimeout{LockTimeout, 1})) {
		t.Fatalf("actions %+v, expected LockTimeout and no Build", d.actions)
	}
	d.receive(makeVotes(Prevote, 0, valueA, 0, 2, 3)...)
	if expected := makeProposal(1, valueA, 0); !reflect.DeepEqual(d.sent[0], expected) {
		t.Fatalf("sent %+v, expected %+v", d.sent, expected)
	}
}

func TestLockSurvivesRestartAndIsReleasedByALaterQuorum(t *testing.T) {
	d := startDriver(Config{ProducerCount: 4, Self: 0})
	quorum := makeVotes(Prevote, 0, valueA, 1, 2, 3)
	d.receive(quorum...)
	d.restart()
	if resends := d.machine.GetResends(); !reflect.DeepEqual(resends, append(quorum, d.sent...)) {
		t.Fatalf("resends %+v, expected the quorum and the precommit", resends)
	}
	d.expire(PrecommitTimeout)
	d.receive(makeProposal(1, valueB, NoRound))
	d.requireLastSent(t, Prevote, 1, nilValue)
	d.expire(PrecommitTimeout)
	d.receive(makeProposal(2, valueB, 1))
	d.requireLastSent(t, Prevote, 1, nilValue)
	d.receive(makeVotes(Prevote, 1, valueB, 1, 2, 3)...)
	d.requireLastSent(t, Prevote, 2, valueB)
}

func TestQuorumWithTheOtherVotesOfTwoEquivocatorsIsLearned(t *testing.T) {
	d := startDriver(Config{ProducerCount: 8, Self: 5})
	d.receive(makeVotes(Precommit, 0, valueB, 6, 7)...)
	commit := makeVotes(Precommit, 0, valueA, 6, 7, 0, 1, 2, 3)
	for _, vote := range slices.Concat(commit, commit[:2]) {
		d.receive(vote)
	}
	if decision, ok := findAction[Decide](d.actions); !ok || decision.Value != valueA || len(decision.Commit) != 6 {
		t.Fatalf("actions %+v, expected a decision for valueA", d.actions)
	}
}

func TestPassiveMachineDecidesWithoutSending(t *testing.T) {
	d := startDriver(Config{ProducerCount: 4, Self: 3, Passive: true})
	d.receive(append(makeVotes(Prevote, 0, valueA, 0, 1, 2), makeProposal(0, valueA, NoRound))...)
	d.expire(ProposeTimeout)
	d.expire(PrevoteTimeout)
	d.receive(makeVotes(Precommit, 0, valueA, 0, 1, 2)...)
	if _, ok := findAction[Decide](d.actions); !ok || len(d.sent) != 0 {
		t.Fatalf("actions %+v and sent %+v, expected a decision and no message", d.actions, d.sent)
	}
}

func TestActivatedMachineRespectsItsForwardedVotes(t *testing.T) {
	d := startDriver(Config{ProducerCount: 4, Self: 3, Passive: true})
	d.receive(append(makeVotes(Prevote, 0, nilValue, 3), makeProposal(0, valueA, NoRound))...)
	d.perform(d.machine.Activate())
	d.receive(makeVotes(Prevote, 0, valueA, 0, 1, 2)...)
	d.requireLastSent(t, Precommit, 0, valueA)
	if len(d.sent) != 1 {
		t.Fatalf("sent %+v, expected no second prevote", d.sent)
	}
}

func TestSpamNeitherAdvancesTheRoundNorGrowsMemory(t *testing.T) {
	d := startDriver(Config{ProducerCount: 8, Self: 5})
	for i := range 30_000 {
		round := []int32{int32(i % 7), int32(i), math.MaxInt32, -1}[i/7%4]
		d.receive(Message{Step: Step(i % 5), Round: round, Signer: []int{0, 1, 8, -1}[i/28%4],
			Value: Value{byte(i), byte(i >> 8)}, ValidRound: NoRound})
	}
	voteCount := 0
	for _, round := range d.machine.rounds {
		voteCount += len(round.prevotes.votes) + len(round.precommits.votes)
	}
	// Two signers have one vote per step and stored round, and the machine prevoted the first proposal.
	if limit := 2*2*(futureRoundWindow+1) + 1; d.machine.Round() != 0 || voteCount != limit || len(d.machine.validities) != 1 {
		t.Fatalf("round %d, %d votes, %d validities; expected 0, %d, 1", d.machine.Round(), voteCount, len(d.machine.validities), limit)
	}
	if d.machine.IsUseful(Message{Step: Prevote, Value: valueB}) || !d.machine.IsUseful(Message{Step: Prevote, Signer: 2}) {
		t.Fatal("IsUseful must refuse a spammer's conflicting vote and accept another signer's first vote")
	}
}
