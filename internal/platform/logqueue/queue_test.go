package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedReaderCostsBoundedMemoryAndOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineSize, extraCount = 1024, 10
		reader, writer := io.Pipe()
		queue, startTime := New(writer), time.Now()
		var expected bytes.Buffer
		for index := range maxQueuedSize/lineSize + extraCount {
			fmt.Fprintf(queue, "%*d\n", lineSize-1, index)
			if queue.Flush(); expected.Len() < maxQueuedSize {
				fmt.Fprintf(&expected, "%*d\n", lineSize-1, index)
			}
		}
		if time.Since(startTime) != flushTimeout || queue.GetDroppedCount() != extraCount {
			t.Errorf("the writes took %s and dropped %d lines, expected %s and %d", time.Since(startTime), queue.GetDroppedCount(), flushTimeout, extraCount)
		}
		received := make([]byte, maxQueuedSize)
		if _, err := io.ReadFull(reader, received); err != nil || !bytes.Equal(received, expected.Bytes()) {
			t.Errorf("the reader got other lines than the first ones in order, with the error %v", err)
		}
		synctest.Wait()
		_ = reader.Close()
		fmt.Fprintln(queue, "after the reader's exit")
		if queue.Flush(); queue.GetDroppedCount() != extraCount+1 {
			t.Errorf("%d lines are dropped, expected the failed write too", queue.GetDroppedCount())
		}
	})
}

// slowBuffer takes 10 ms for each write.
type slowBuffer struct{ bytes.Buffer }

func (b *slowBuffer) Write(data []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return b.Buffer.Write(data)
}

func TestOnlyAnErrorLineWaitsForItsWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output slowBuffer
		queue, startTime := New(&output), time.Now()
		logger := slog.New(queue.FlushErrors(slog.NewTextHandler(queue, nil))).With("node", "a").WithGroup("group")
		if logger.Warn("first"); time.Since(startTime) != 0 {
			t.Error("a warning waits for the reader")
		}
		if logger.Error("last"); strings.Count(output.String(), "\n") != 2 {
			t.Errorf("the output is %q after an error, expected both lines", output.String())
		}
	})
}
