package httpserver

import (
	"hash/maphash"
	"net/http"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/gossip"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// This file serves the gateways that follow this node. Nothing here uses the event loop or the mesh.

const (
	maxSyncRequestSize = 16 << 10
	// The worker pauses for syncPauseFactor times the duration of an answer, so it uses a quarter of a core.
	syncPauseFactor = 3
	// maxSyncPause applies when the process was suspended during an answer.
	maxSyncPause = 300 * time.Millisecond
)

var syncClientSeed = maphash.MakeSeed()

// answerGateway answers one wire message with another, or with an empty body.
func (s *Server) answerGateway(_ http.ResponseWriter, request *http.Request) (response, error) {
	var message wire.Message
	if err := withBody(request, maxSyncRequestSize, s.requestMemory, func(data []byte) (err error) {
		message, err = wire.Decode(data)
		return err
	}); err != nil {
		return response{}, convertBodyError(err)
	}
	client := s.syncClients[maphash.Comparable(syncClientSeed, identifyClient(request.RemoteAddr))%uint64(len(s.syncClients))]
	if err := client.run(request.Context(), func() error { return s.syncs.acquire(request.Context()) }); err != nil {
		return response{}, err
	}
	startTime, encoded := time.Now(), response{status: http.StatusOK, contentType: contentTypeBinary}
	defer func() {
		duration, sendTime := time.Since(startTime), time.Duration(len(encoded.body))*time.Second>>20/time.Duration(s.options.Settings.GatewayMiBPerSecond)
		time.AfterFunc(max(min(syncPauseFactor*duration, maxSyncPause), sendTime-duration), s.syncs.release)
	}()
	answer, err := gossip.AnswerGateway(s.options.Records, message)
	if answer == nil && err == nil {
		answer, err = s.options.Records.Epochs.AnswerRequest(message)
	}
	if answer == nil && err == nil && s.options.AnswerGateway != nil {
		answer, err = s.options.AnswerGateway(message)
	}
	if answer != nil {
		encoded.body = wire.Encode(answer)
	}
	return encoded, err
}

func (s *Server) streamFeed(writer http.ResponseWriter, request *http.Request) (response, error) {
	client := identifyClient(request.RemoteAddr)
	if s.options.Feed == nil || !s.feeds.tryAcquire(client, 1) {
		return response{}, errTooManyFeeds
	}
	defer s.feeds.release(client, 1)
	frames, unsubscribe := s.options.Feed.Subscribe()
	defer unsubscribe()
	setStreamHeaders(writer, contentTypeBinary)
	// Frames are no response memory: all feeds share them, the hub bounds their count, and three large blocks would fill it.
	for frame := []byte(nil); writeAndFlush(writer, frame) == nil && request.Method != http.MethodHead; {
		select {
		case encodeFrame, isOpen := <-frames:
			if isOpen {
				frame = encodeFrame()
				continue
			}
		case <-request.Context().Done():
		case <-s.stopping:
		}
		break
	}
	return response{}, nil
}
