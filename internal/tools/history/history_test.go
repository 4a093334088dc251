package history_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

var chainID = protocol.Hash{1}

// memoryFile fails every write if writeError is set.
type memoryFile struct {
	content    []byte
	writeError error
}

func (f *memoryFile) Write(data []byte) (int, error) {
	if f.writeError != nil {
		return 0, f.writeError
	}
	f.content = append(f.content, data...)
	return len(data), nil
}

func (f *memoryFile) Close() error { return nil }

func encodeHistory(t testing.TB, write func(*history.Writer)) []byte {
	t.Helper()
	file := &memoryFile{}
	writer := history.NewWriter(file, chainID)
	write(writer)
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return file.content
}

func decodeHistory(content []byte) (records []history.Record, err error) {
	err = history.Read(bytes.NewReader(content), chainID, func(record *history.Record) error {
		records = append(records, *record)
		return nil
	})
	return records, err
}

func listSampleRecords() []history.Record {
	return []history.Record{
		{Submission: &history.Submission{Transfer: []byte{1, 2}, ScheduledUS: 3, TimeUS: 4}},
		{Outcome: &history.Outcome{ID: protocol.Hash{2}, Status: history.StatusExecuted, Number: 5, HeaderHash: protocol.Hash{3}}},
		{List: &history.List{ID: protocol.Hash{2}, List: []byte{6}}},
		{Certificate: &history.Certificate{Certificate: make([]byte, 100_000)}},
		{Balance: &history.Balance{Exists: true, Balance: 1<<64 - 1, AfterBucket: new(uint32(0))}},
	}
}

func TestConcatenatedHistoriesRoundTrip(t *testing.T) {
	records := listSampleRecords()
	content := encodeHistory(t, func(writer *history.Writer) { writer.Write(records...) })
	decoded, err := decodeHistory(slices.Concat(content, content))
	if err != nil || !reflect.DeepEqual(decoded, slices.Concat(records, records)) {
		t.Fatalf("read %d records, expected the %d that were written: %v", len(decoded), 2*len(records), err)
	}
}

func TestConcurrentWritesStayConsecutive(t *testing.T) {
	const writerCount = 50
	path := filepath.Join(t.TempDir(), "history.jsonl")
	writer, err := history.Create(path, chainID)
	if err != nil {
		t.Fatal(err)
	}
	var writes sync.WaitGroup
	for number := range uint64(writerCount) {
		record := history.Record{Outcome: &history.Outcome{Number: number}}
		writes.Go(func() { writer.Write(record, record) })
	}
	writes.Wait()
	var numbers []uint64
	err = errors.Join(writer.Close(), history.ReadFile(path, chainID, func(record *history.Record) error {
		numbers = append(numbers, record.Outcome.Number)
		return nil
	}))
	if err != nil || len(numbers) != 2*writerCount || len(slices.Compact(numbers)) != writerCount {
		t.Fatalf("numbers are %v, expected %d pairs: %v", numbers, writerCount, err)
	}
}

func TestCloseReportsAFailedWrite(t *testing.T) {
	writer := history.NewWriter(&memoryFile{writeError: io.ErrShortWrite}, chainID)
	if err := writer.Close(); !errors.Is(err, io.ErrShortWrite) {
		t.Fatalf("Close returned %v, expected the write's error", err)
	}
}

func TestMalformedHistoryIsRefusedWithItsLine(t *testing.T) {
	formatHeader := func(version int, id protocol.Hash) string {
		return fmt.Sprintf(`{"header":{"version":%d,"chain_id":"%s"}}`+"\n", version, id)
	}
	header := formatHeader(history.Version, chainID)
	for _, test := range []struct{ content, expectedMessage string }{
		{"", "empty"},
		{`{"outcome":{}}`, "not a header"},
		{formatHeader(2, chainID), "version is 2"},
		{header + formatHeader(history.Version, protocol.Hash{9}), "line 2: malformed history: chain_id"},
		{header + `{"outcome":{},"list":{}}`, "2 known records"},
		{header + `{"unknown":{}}`, "0 known records"},
		{header + `{"outcome":{"id":`, "line 2"},
		{header + strings.Repeat("x", 5<<20), "line 2"},
	} {
		if _, err := decodeHistory([]byte(test.content)); !errors.Is(err, history.ErrMalformed) || !strings.Contains(err.Error(), test.expectedMessage) {
			t.Errorf("%.200q gave %v, expected ErrMalformed with %q", test.content, err, test.expectedMessage)
		}
	}
}

func TestPaymentUpdatesAreRecordedOnceAndOnlyProofsEndAPayment(t *testing.T) {
	network := testchain.New(testchain.NewOptions())
	transfer := network.NewTransfer(0, 1, 5, 0)
	block := network.BuildBlock(network.GenesisBlock, transfer)
	receipt := &client.Receipt{Certificate: block.Certificate, Proof: block.BuildReceipt(0).Proof}
	list := network.ConfirmList(network.ProposeList(0, 0, transfer))
	for expectedStatus, last := range map[history.Status]client.Payment{
		history.StatusExecuted: {State: client.StateFinal, Receipt: receipt},
		history.StatusExpired:  {State: client.StateExpired, ExpiryProof: &client.Account{Certificate: block.Certificate}},
		history.StatusTimedOut: {State: client.StateUnresolved},
	} {
		last.List, last.SkippedReceipt = list, receipt
		records, err := decodeHistory(encodeHistory(t, func(writer *history.Writer) {
			recordUpdate := writer.RecordPayments()
			for _, update := range []client.Payment{
				{State: client.StatePending}, {State: client.StateListed, List: list}, {State: client.StateHalted, List: list},
				{State: client.StatePending, List: list, SkippedReceipt: receipt}, last,
			} {
				update.Transfer = transfer
				recordUpdate(update)
			}
		}))
		if err != nil || len(records) != 4 || records[0].Submission == nil || records[1].List == nil ||
			records[2].Outcome.Status != history.StatusSkipped || records[3].Outcome.Status != expectedStatus {
			encoded, _ := json.Marshal(records)
			t.Errorf("records are %s, expected a submission, a list, skipped and %s: %v", encoded, expectedStatus, err)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(encodeHistory(f, func(writer *history.Writer) { writer.Write(listSampleRecords()[:3]...) }))
	f.Fuzz(func(t *testing.T, content []byte) {
		records, err := decodeHistory(content)
		if err != nil {
			if !errors.Is(err, history.ErrMalformed) {
				t.Fatalf("%v does not wrap ErrMalformed", err)
			}
			return
		}
		decoded, err := decodeHistory(encodeHistory(t, func(writer *history.Writer) { writer.Write(records...) }))
		if err != nil || !reflect.DeepEqual(decoded, records) {
			t.Fatalf("accepted records do not round trip: %v", err)
		}
	})
}
