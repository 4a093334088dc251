package agreement

import (
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/producer/ordering"
)

// Release 0.3.0 logged the proposal and the prevote of round 0, and each restart in round 0 appends another reservation.
func TestRestartRepeatsOnlyTheLoggedMessagesOfTheFirstRound(t *testing.T) {
	logged, other := ordering.Value{1}, ordering.Value{2}
	proposal := ordering.Message{Step: ordering.Propose, Value: logged, ValidRound: ordering.NoRound}
	prevote := ordering.Message{Step: ordering.Prevote, Value: logged}
	precommit := ordering.Message{Step: ordering.Precommit, Value: logged}
	reservation := ordering.Message{Step: ordering.Precommit}
	for name, log := range map[string][]ordering.Message{
		"reservation":                        {reservation, reservation},
		"precommit between reservations":     {reservation, precommit, reservation},
		"0.3.0 proposal":                     {proposal},
		"0.3.0 prevote":                      {proposal, prevote},
		"0.3.0 prevote before reservation":   {proposal, prevote, reservation},
		"0.3.0 precommit before reservation": {proposal, prevote, precommit, reservation},
	} {
		// The nomination is not logged, so the restarted producer 0 may expect another leader.
		for firstLeader := range 2 {
			config := ordering.Config{Schedule: ordering.Schedule{FirstLeader: firstLeader}, ProducerCount: 4}
			machine, actions := ordering.Start(config, dropSupersededReservation(slices.Clone(log), config.Self))
			actions = slices.Concat(actions, machine.ProposeValue(0, other), machine.SetValidity(other, true),
				machine.Receive(ordering.Message{Step: ordering.Propose, Signer: 1, Value: other, ValidRound: ordering.NoRound}))
			sent := machine.GetResends()
			for _, action := range actions {
				if send, isSend := action.(ordering.Send); isSend {
					sent = append(sent, send.Message)
				}
			}
			for _, message := range sent {
				hasStep := func(old ordering.Message) bool { return old.Step == message.Step }
				isAfterLog := !slices.ContainsFunc(log, func(old ordering.Message) bool { return old.Step >= message.Step })
				isLogged := slices.ContainsFunc(log, func(old ordering.Message) bool { return hasStep(old) && old.Value == logged })
				isReservation := message.Step == ordering.Precommit && message.Value == ordering.Value{}
				if isLogged && message.Value != logged || !isLogged && !isAfterLog && !isReservation {
					t.Errorf("%s, leader %d: sent %+v, which conflicts with the log", name, firstLeader, message)
				}
			}
		}
	}
}
