package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// Event is one server-sent event.
type Event struct {
	// ID resumes the stream after this event.
	ID string
	// Name is one of the api.Event constants, and Data is the JSON form of the type of that name.
	Name string
	Data []byte
}

// StreamEvents calls GET /v1/events and passes each event after lastEventID to visit. An empty lastEventID
// selects new events only. It returns when the stream fails or ends, or when visit fails, and never returns nil.
func (e *Endpoint) StreamEvents(ctx context.Context, lastEventID string, visit func(Event) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, e.URL+"/v1/events", nil)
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
	return readEvents(response.Body, visit)
}

func readEvents(input io.Reader, visit func(Event) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxPageSize)
	var event Event
	for scanner.Scan() {
		if len(scanner.Bytes()) == 0 && event.Data != nil {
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
