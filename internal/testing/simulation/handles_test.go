package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// The comparison omits log records, which print handles.
func TestOrderOfHandlesChangesNoMessage(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run := func(hasGenesisHandles bool) []string {
				var trace strings.Builder
				options := Options{Trace: &trace, PipelineDepth: uint32(*depthFlag), EpochDuration: *epochDurationFlag, HasLeaves: seed%4 == 0, hasGenesisHandles: hasGenesisHandles}
				if violation := Run(seed, options).Violation; violation != nil {
					t.Fatal(violation)
				}
				return slices.DeleteFunc(strings.Split(trace.String(), "\n"), func(line string) bool {
					return strings.Contains(line, " level=")
				})
			}
			expected, actual := run(true), run(false)
			for index := range min(len(expected), len(actual)) {
				if actual[index] != expected[index] {
					t.Fatalf("line %d of the trace is\n%s\nand with genesis handles\n%s", index, actual[index], expected[index])
				}
			}
			if len(actual) != len(expected) {
				t.Fatalf("the trace has %d lines, and with genesis handles %d", len(actual), len(expected))
			}
		})
	}
}
