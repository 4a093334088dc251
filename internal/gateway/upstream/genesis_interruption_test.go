package upstream

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// interruptingWriter cancels a context at the log line of the verification.
type interruptingWriter context.CancelFunc

func (w interruptingWriter) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "proofs of possession") {
		w()
	}
	return len(line), nil
}

func TestVerificationOfAFetchedGenesisIsLoggedAndCanBeInterrupted(t *testing.T) {
	_, network := newSuccessor()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	url := serveGenesis(t, *network.Genesis, func(*protocol.Genesis) {}, func() {})
	if _, err := FetchGenesis(ctx, []string{url}, network.Chain.ID, slog.New(slog.NewTextHandler(interruptingWriter(cancel), nil))); !errors.Is(err, context.Canceled) {
		t.Fatalf("the error is %v, expected context.Canceled", err)
	}
}
