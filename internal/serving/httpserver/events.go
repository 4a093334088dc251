package httpserver

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
)

const (
	// heartbeatInterval keeps proxies from closing an idle stream.
	heartbeatInterval = 15 * time.Second
	eventPageLimit    = 64
	// maxCachedEventSize bounds an event that is encoded once for all streams.
	maxCachedEventSize = 256 << 10
	// cachedEventCount covers two blocks whose 16 authors all publish a list. A stream that lags further encodes its own events.
	cachedEventCount = 34
)

// eventCursor is a stream's position in the records.
type eventCursor struct {
	// after is the sequence of the last event that the stream has read.
	after uint64
	// replayEnd is the last sequence that may be missing, because the client asked only for the retained events.
	replayEnd uint64
	// page holds listed events that the stream has not read.
	page []*records.Metadata
}

// streamEvents reads each stream's events from the records, so a slow client needs no buffer. Any failure after the
// header, such as a pruned event, ends the stream, and the client learns the cause when it resumes.
func (s *Server) streamEvents(writer http.ResponseWriter, request *http.Request) (response, error) {
	cursor, err := s.records.parseEventCursor(request)
	if err == nil {
		_, err = s.records.readEvent(request.Context(), new(cursor))
	}
	if err != nil {
		return response{}, err
	}
	client := identifyClient(request.RemoteAddr)
	if !s.streams.tryAcquire(client, 1) {
		return response{}, errTooManyStreams
	}
	defer s.streams.release(client, 1)
	setStreamHeaders(writer, contentTypeEvents)
	ctx, heartbeat := request.Context(), time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	// The ID without data lets a client resume even if it is disconnected before the first event.
	err = s.writeEvent(writer, request, fmt.Appendf(nil, "retry: 1000\nid: %d\n\n", cursor.after))
	for err == nil && request.Method != http.MethodHead {
		_, changed := s.options.Records.WatchEvents()
		var event []byte
		if event, err = s.records.readEvent(ctx, &cursor); err != nil {
			break
		} else if event != nil {
			err = s.writeEvent(writer, request, event)
			continue
		}
		select {
		case <-changed:
		case <-heartbeat.C:
			err = s.writeEvent(writer, request, []byte(":\n\n"))
		case <-ctx.Done():
			return response{}, nil
		case <-s.stopping:
			return response{}, nil
		}
	}
	return response{}, nil
}

func setStreamHeaders(writer http.ResponseWriter, contentType string) {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Accel-Buffering", "no") // nginx would otherwise hold events until its buffer is full
}

func (r *recordReader) parseEventCursor(request *http.Request) (cursor eventCursor, err error) {
	latest, _ := r.options.Records.WatchEvents()
	text := cmp.Or(request.Header.Get("Last-Event-ID"), request.URL.Query().Get("after"))
	if text == "" {
		return eventCursor{after: latest}, nil
	}
	if cursor.after, err = parseUint("event ID", text); cursor.after == 0 {
		return eventCursor{replayEnd: latest}, err
	}
	if _, isKnown := r.options.Records.GetNextSequence(cursor.after); !isKnown {
		return cursor, api.NewError(api.CodePruned, "event ID %d is from another node, or from data that this node has lost", cursor.after)
	}
	return cursor, nil
}

// readEvent returns the event after cursor and advances it, or returns nil if there is none yet.
// It fails if that would skip an event.
func (r *recordReader) readEvent(ctx context.Context, cursor *eventCursor) (event []byte, err error) {
	for event == nil {
		if len(cursor.page) == 0 {
			if err := r.lookups.run(ctx, func() (err error) {
				cursor.page, err = r.options.Records.ListEvents(cursor.after, eventPageLimit)
				return err
			}); err != nil || len(cursor.page) == 0 {
				return nil, err
			}
		}
		record := cursor.page[0]
		if event, err = r.encodeEvent(ctx, record); err != nil {
			return nil, err
		}
		if next, _ := r.options.Records.GetNextSequence(max(cursor.after, cursor.replayEnd)); record.Sequence > next || record.Sequence == next && event == nil {
			return nil, api.NewError(api.CodePruned, "event %d is no longer stored", next)
		}
		cursor.after, cursor.page = record.Sequence, cursor.page[1:]
	}
	return event, nil
}

// encodeEvent returns no bytes for a record that has been pruned.
func (r *recordReader) encodeEvent(ctx context.Context, record *records.Metadata) (event []byte, err error) {
	if event, exists := r.events.Get(record.Sequence); exists {
		return event, nil
	}
	err = r.lookups.run(ctx, func() error {
		name, value, err := r.readRecord(record)
		if value == nil {
			return err
		}
		data, err := json.Marshal(value)
		event = fmt.Appendf(nil, "id: %d\nevent: %s\ndata: %s\n\n", record.Sequence, name, data)
		if err == nil && len(event) <= maxCachedEventSize {
			r.events.Add(record.Sequence, event)
		}
		return err
	})
	return event, err
}

func (s *Server) writeEvent(writer http.ResponseWriter, request *http.Request, event []byte) error {
	release, err := s.reserveResponseMemory(request, len(event))
	if err != nil {
		return err
	}
	defer release()
	return writeAndFlush(writer, event)
}

func writeAndFlush(writer http.ResponseWriter, data []byte) error {
	controller := http.NewResponseController(writer)
	if err := controller.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	_, err := writer.Write(data)
	return errors.Join(err, controller.Flush())
}
