package bench

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const traceHeader = "offset_ms,sender,recipient,amount\n"

func TestGeneratedPartitionsHaveDisjointSendersAndConsecutiveSequences(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		load := NewDefaultLoad()
		load.Rate, load.Duration, load.Seed = 200, time.Second, rapid.Uint64().Draw(t, "seed")
		load.SenderSkew, load.RecipientSkew = rapid.Float64Range(0, 3).Draw(t, "sender skew"), rapid.Float64Range(0, 3).Draw(t, "recipient skew")
		load.PartitionCount, load.ReservedAccountCount = rapid.Uint64Range(1, 4).Draw(t, "partitions"), rapid.Uint64Range(0, 5).Draw(t, "reserved")
		accountCount := rapid.Uint64Range(9, 1000).Draw(t, "accounts")
		// Partitions that share a sender would repeat its sequence 0.
		sequences := map[uint64]uint64{}
		for load.PartitionIndex = range load.PartitionCount {
			generated, err := generatePlan(&load, accountCount)
			if err != nil {
				t.Fatal(err)
			}
			transfers := slices.Collect(generated.transfers)
			if len(transfers) != 200 || !slices.Equal(transfers, slices.Collect(generated.transfers)) {
				t.Fatalf("the plan has %d transfers, expected the same 200 each time", len(transfers))
			}
			for _, transfer := range transfers {
				isInRange := min(transfer.sender, transfer.recipient) >= load.ReservedAccountCount && max(transfer.sender, transfer.recipient) < accountCount
				if !isInRange || transfer.sender == transfer.recipient || transfer.sequence != sequences[transfer.sender] || !slices.Contains(generated.senders, transfer.sender) {
					t.Fatalf("partition %d plans %+v", load.PartitionIndex, transfer)
				}
				sequences[transfer.sender]++
			}
		}
	})
}

func TestTraceIsSentByOffsetWithSequencesInFileOrder(t *testing.T) {
	load := NewDefaultLoad()
	load.PartitionIndex, load.PartitionCount = 1, 2
	trace, err := readTrace(strings.NewReader(traceHeader+"20,1,2,3\n0,2,1,9\n10,1,4,5\n"), &load)
	if err != nil {
		t.Fatal(err)
	}
	expected := []plannedTransfer{
		{offset: 10 * time.Millisecond, sender: 1, recipient: 4, amount: 5, sequence: 1},
		{offset: 20 * time.Millisecond, sender: 1, recipient: 2, amount: 3},
	}
	if actual := slices.Collect(trace.transfers); !slices.Equal(actual, expected) {
		t.Fatalf("transfers are %+v, expected %+v", actual, expected)
	}
}

func TestBadTraceNamesItsCause(t *testing.T) {
	load := NewDefaultLoad()
	for rows, expectedMessage := range map[string]string{
		"": "no", "0,1,2,0": "minimum of 1", "1700000000000,1,2,3": "start of the trace", "0,1,2,3\n0,-1,2,3": "line 3", "0,1,2,1.234": "ambiguous",
	} {
		if _, err := readTrace(strings.NewReader(traceHeader+rows), &load); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("%q gave %v, expected %q", rows, err, expectedMessage)
		}
	}
}

func FuzzReadTrace(f *testing.F) {
	f.Add(traceHeader + "20,1,2,3\n0,2,1,9\n")
	f.Fuzz(func(t *testing.T, content string) {
		load := NewDefaultLoad()
		trace, err := readTrace(strings.NewReader(content), &load)
		if err != nil {
			return
		}
		var previousOffset time.Duration
		for transfer := range trace.transfers {
			if transfer.offset < previousOffset || transfer.offset > trace.duration || transfer.amount == 0 {
				t.Fatalf("%+v follows offset %v", transfer, previousOffset)
			}
			previousOffset = transfer.offset
		}
	})
}
