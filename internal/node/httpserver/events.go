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

// streamEvents reads each stream's events from the records, so a slow client needs no buffer and misses nothing.
// Any failure after the header ends the stream, and the client resumes it.
func (s *Server) streamEvents(writer http.ResponseWriter, request *http.Request) (response, error) {
	position, err := s.parseEventPosition(request)
	if err != nil {
		return response{}, err
	}
	client := identifyClient(request.RemoteAddr)
	if !s.streams.tryAcquire(client, 1) {
		return response{}, errTooManyStreams
	}
	defer s.streams.release(client, 1)
	writer.Header().Set("Content-Type", contentTypeEvents)
	writer.Header().Set("Cache-Control", "no-store")
	ctx, heartbeat := request.Context(), time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	// The ID without data lets a client resume even if it is disconnected before the first event.
	err = s.writeEvent(writer, request, fmt.Appendf(nil, "retry: 1000\nid: %d\n\n", position))
	for err == nil && request.Method != http.MethodHead {
		_, changed := s.options.Records.WatchEvents()
		if position, err = s.writeStoredEvents(writer, request, position); err != nil {
			break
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

// parseEventPosition returns the sequence after which the stream starts.
func (s *Server) parseEventPosition(request *http.Request) (uint64, error) {
	latest, _ := s.options.Records.WatchEvents()
	text := cmp.Or(request.Header.Get("Last-Event-ID"), request.URL.Query().Get("after"))
	if text == "" {
		return latest, nil
	}
	position, err := parseUint("event ID", text)
	if err == nil && position > latest {
		return 0, api.NewError(api.CodePruned, "event ID %d is from another node or an erased disk; the latest is %d", position, latest)
	}
	return position, err
}

// writeStoredEvents writes every event after position and returns the new position.
func (s *Server) writeStoredEvents(writer http.ResponseWriter, request *http.Request, position uint64) (uint64, error) {
	ctx := request.Context()
	for {
		var page []*records.Metadata
		err := s.lookups.run(ctx, func() (err error) {
			page, err = s.options.Records.ListEvents(position, eventPageLimit)
			return err
		})
		for _, record := range page {
			var event []byte
			if err == nil {
				event, err = s.encodeEvent(ctx, record)
			}
			if err == nil {
				position, err = record.Sequence, s.writeEvent(writer, request, event)
			}
		}
		if err != nil || len(page) < eventPageLimit {
			return position, err
		}
	}
}

// encodeEvent returns no bytes for a record that has been pruned.
func (s *Server) encodeEvent(ctx context.Context, record *records.Metadata) (event []byte, err error) {
	if event, exists := s.events.Get(record.Sequence); exists {
		return event, nil
	}
	err = s.lookups.run(ctx, func() error {
		name, value, err := s.readRecord(record)
		if value == nil {
			return err
		}
		data, err := json.Marshal(value)
		event = fmt.Appendf(nil, "id: %d\nevent: %s\ndata: %s\n\n", record.Sequence, name, data)
		if err == nil && len(event) <= maxCachedEventSize {
			s.events.Add(record.Sequence, event)
		}
		return err
	})
	return event, err
}

func (s *Server) writeEvent(writer http.ResponseWriter, request *http.Request, event []byte) error {
	release, err := s.reserveResponseMemory(request, event)
	if err != nil {
		return err
	}
	defer release()
	controller := http.NewResponseController(writer)
	if err := controller.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	_, err = writer.Write(event)
	return errors.Join(err, controller.Flush())
}
