package byzantine

import (
	"maps"
	"slices"
	"time"
)

// maxEventsPerName bounds the events that a report keeps. Counts has all of them.
const maxEventsPerName = 256

// The keys of Report.Counts for link faults. Each event's name and each StorageFault is a key too.
const (
	CountDroppedMessages = "dropped-messages"
	CountDelayedMessages = "delayed-messages"
)

// Event is one act of misbehavior.
type Event struct {
	Name string `json:"name"`
	// Time ignores the node's clock offset.
	Time   time.Time `json:"time"`
	Height uint64    `json:"height,omitempty"`
	Detail string    `json:"detail,omitempty"`
}

// Report tells what a node's faults have done since its start, so that a scenario can show that they took effect.
type Report struct {
	Counts map[string]uint64 `json:"counts"`
	Events []Event           `json:"events"`
}

// GetReport returns a copy of the report. It is safe for concurrent use.
func (i *Injector) GetReport() Report {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return Report{Counts: maps.Clone(i.report.Counts), Events: slices.Clone(i.report.Events)}
}

func (i *Injector) addCount(name string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.report.Counts[name]++
}

func (i *Injector) recordEvent(event Event) {
	event.Time = i.node.Loop.Now()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.report.Counts[event.Name]++; i.report.Counts[event.Name] <= maxEventsPerName {
		i.report.Events = append(i.report.Events, event)
		i.node.Logger.Info("injected fault", "event", event.Name, "height", event.Height, "detail", event.Detail)
	}
}
