package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// eventIdleTimeout is three of the server's heartbeat intervals.
const eventIdleTimeout = 45 * time.Second

// Event is one server-sent event. A new stream starts with one that has only an ID, which is the stream's position.
type Event struct {
	// ID resumes the stream after this event.
	ID string
	// Name is one of the api.Event constants, and Data is the JSON form of the type of that name.
	Name string
	Data []byte
}

// StreamEvents calls GET /v1/events and passes each event after lastEventID to visit. An empty lastEventID
// selects new events only. It returns when the stream fails, ends or falls silent, or when visit fails, and never
// returns nil. The error has the code api.CodePruned if the node cannot continue from lastEventID without a gap.
func (e *Endpoint) StreamEvents(ctx context.Context, lastEventID string, visit func(Event) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(eventIdleTimeout, func() { cancel(fmt.Errorf("the event stream is silent for %s", eventIdleTimeout)) })
	defer timer.Stop()
	request, err := e.newRequest(ctx, http.MethodGet, "/v1/events", nil)
	if err != nil {
		return err
	}
	if lastEventID != "" {
		request.Header.Set("Last-Event-ID", lastEventID)
	}
	response, err := e.openResponse(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return readEvents(&timedReader{response.Body, timer}, func(event Event) error {
		if event.Data == nil && event.ID == lastEventID {
			return nil
		}
		return visit(event)
	})
}

// timedReader runs timer during each Read.
type timedReader struct {
	input io.Reader
	timer *time.Timer
}

func (r *timedReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(eventIdleTimeout)
	defer r.timer.Stop()
	return r.input.Read(buffer)
}

func readEvents(input io.Reader, visit func(Event) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxPageSize)
	var event Event
	for scanner.Scan() {
		if len(scanner.Bytes()) == 0 && (event.Data != nil || event.ID != "") {
			if err := visit(event); err != nil {
				return err
			}
			event = Event{}
		}
		field, value, _ := bytes.Cut(scanner.Bytes(), []byte(":"))
		value = bytes.TrimPrefix(value, []byte(" "))
		switch string(field) {
		case "id":
			event.ID = string(value)
		case "event":
			event.Name = string(value)
		case "data":
			if event.Data = append(event.Data, value...); len(event.Data) > maxPageSize {
				return fmt.Errorf("%w: an event exceeds %d bytes", ErrBadResponse, maxPageSize)
			}
		}
	}
	return errors.Join(io.ErrUnexpectedEOF, scanner.Err())
}
