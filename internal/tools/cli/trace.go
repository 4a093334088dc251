package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	traceTimeout     = 3 * time.Second
	traceConcurrency = 128
)

// timeline is the result of the trace command.
type timeline struct {
	ID     protocol.Hash   `json:"id"`
	Events []timelineEvent `json:"events"`
}

type timelineEvent struct {
	TimeMS float64 `json:"time_ms"`
	Node   string  `json:"node"`
	Event  string  `json:"event"`
}

func newTraceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trace ID (--dir D | --endpoints URL,...)",
		Short: "Show where a transfer's time went, as the nodes claim it",
		Args:  cobra.ExactArgs(1),
	}
	network, output := addNetworkFlags(command), NewOutput(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := protocol.ParseHash(arguments[0])
		if err != nil {
			return fmt.Errorf("ID is %q, expected the transfer ID of a receipt: %w", arguments[0], err)
		}
		endpoints, err := network.listEndpoints()
		if err != nil {
			return err
		}
		traces, errs := make([]*api.Trace, len(endpoints)), make([]error, len(endpoints))
		parallel.Run(traceConcurrency, len(endpoints), func(index int) {
			ctx, cancel := context.WithTimeout(command.Context(), traceTimeout)
			defer cancel()
			traces[index], errs[index] = client.NewEndpoint(endpoints[index], nil).GetTrace(ctx, id)
		})
		result := mergeTraces(id, slices.DeleteFunc(traces, func(trace *api.Trace) bool { return trace == nil }))
		if len(result.Events) == 0 {
			return fmt.Errorf("no endpoint has a result or an answered submission of the transfer: %w", cmp.Or(cmp.Or(errs...), errors.New("it is pending")))
		}
		return output.PrintResult(result, result.writeText)
	}
	return command
}

// mergeTraces takes every request, and the block's stages from its leader or else from the node that has the most.
func mergeTraces(id protocol.Hash, traces []*api.Trace) *timeline {
	var events []timelineEvent
	var source *api.Trace
	for _, trace := range traces {
		for _, request := range trace.Requests {
			events = append(events, timelineEvent{float64(request.ReceivedMS), trace.Node, "request"}, timelineEvent{float64(request.AnsweredMS), trace.Node, "answer: " + request.Answer})
		}
		if trace.Block != nil && (source == nil || trace.Block.IsLeader || !source.Block.IsLeader && len(trace.Block.StagesMS) > len(source.Block.StagesMS)) {
			source = trace
		}
	}
	if source != nil {
		startMS := float64(source.Block.TimestampMS)
		events = append(events, timelineEvent{startMS, source.Node, fmt.Sprintf("start of block %d", source.Block.Number)})
		for stage, offsetMS := range source.Block.StagesMS {
			events = append(events, timelineEvent{startMS + offsetMS, source.Node, "end of stage: " + stage})
		}
	}
	slices.SortStableFunc(events, func(a, b timelineEvent) int { return cmp.Compare(a.TimeMS, b.TimeMS) })
	return &timeline{id, events}
}

// writeText quotes the nodes' text.
func (t *timeline) writeText(writer io.Writer) {
	startMS := t.Events[0].TimeMS
	fmt.Fprintf(writer, "Times are the nodes' claims, from %s\n%9s %9s  %-16s %s\n", time.UnixMilli(int64(startMS)).UTC().Format(time.RFC3339Nano), "total ms", "step ms", "node", "event")
	for index, event := range t.Events {
		fmt.Fprintf(writer, "%9.0f %9.0f  %-16q %q\n", event.TimeMS-startMS, event.TimeMS-t.Events[max(index-1, 0)].TimeMS, event.Node, event.Event)
	}
}
