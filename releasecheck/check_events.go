package main

import "net/http"

// eventStream is a series of connections, of which each resumed the previous one.
type eventStream struct {
	firstEvent, lastEvent Call
	numbers               map[uint64]bool
	highestNumber         uint64
}

// collectStreams returns each node's streams in order.
func (a *analysis) collectStreams() [][]*eventStream {
	streams := make([][]*eventStream, len(a.Nodes))
	for _, event := range a.Events {
		if event.PreviousID == 0 || len(streams[event.Node]) == 0 {
			streams[event.Node] = append(streams[event.Node], &eventStream{firstEvent: event.Call, numbers: map[uint64]bool{}})
		}
		stream := streams[event.Node][len(streams[event.Node])-1]
		stream.lastEvent, stream.numbers[event.Number], stream.highestNumber = event.Call, true, max(stream.highestNumber, event.Number)
	}
	return streams
}

// checkEvents requires an event for each certificate that a node stored between two events of a stream.
// The node's statuses show that order: it was below the certificate's number after the first event,
// and below that of a later event after it served the certificate.
func checkEvents(a *analysis, p *promiseResult) {
	for _, event := range a.Events {
		p.expect(event.ID > event.PreviousID, "%s: event %d follows event %d", a.describeCall(event.Call), event.ID, event.PreviousID)
	}
	streams := a.collectStreams()
	for _, read := range a.Certificates {
		for _, stream := range streams[read.Node] {
			if read.Route != "GET "+routeCertificates || read.StartMS < stream.firstEvent.EndMS || read.EndMS > stream.lastEvent.EndMS {
				continue
			}
			_, atStart := a.findSurroundingStatuses(stream.firstEvent)
			_, afterRead := a.findSurroundingStatuses(read.Call)
			if atStart.Body.Ready && read.Number > atStart.Body.FinalNumber && afterRead.Status == http.StatusOK && afterRead.Body.FinalNumber < stream.highestNumber {
				p.expect(stream.numbers[read.Number], "%s: serves number %d, which its stream up to number %d skips", a.describeCall(read.Call), read.Number, stream.highestNumber)
			}
		}
	}
}
