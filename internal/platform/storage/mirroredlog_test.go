package storage

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestCrashAtAnyOperationKeepsAcknowledgedRecordsOfAMirroredLog(t *testing.T) {
	checkCrashes(t, CreateMirroredLog, func(fileSystem FileSystem, name string) (*FileLog, [][]byte, error) {
		log, records, isRepaired, err := OpenMirroredLog(fileSystem, name)
		if isRepaired {
			t.Fatal("a crash counts as damage")
		}
		return log, records, err
	}, 2*mirrorBlockSize)
}

// mirroredFixture is a log of several blocks.
type mirroredFixture struct {
	records [][]byte
	// snapshots holds the file after each record, and content is the last of them.
	snapshots [][]byte
	content   []byte
	// unsyncedContent is content after a power loss, with headers that do not cover the last frame.
	unsyncedContent []byte
}

func newMirroredFixture(t *testing.T) *mirroredFixture {
	directory, err := OpenDirectory(t.TempDir(), "checker")
	requireNoError(t, err)
	defer directory.Close()
	log, err := CreateMirroredLog(directory, "log")
	requireNoError(t, err)
	defer log.Close()
	f := &mirroredFixture{}
	for index, size := range []int{10, 1500, 3000, 20, 700} {
		f.records = append(f.records, bytes.Repeat([]byte{byte(index + 1)}, size))
		requireNoError(t, log.Append(f.records[index]))
		f.content, err = directory.ReadFile("log")
		requireNoError(t, err)
		f.snapshots = append(f.snapshots, f.content)
	}
	f.unsyncedContent = bytes.Clone(f.content)
	for _, offset := range []int{0, mirrorBlockSize} {
		copy(f.unsyncedContent[offset:], f.snapshots[len(f.snapshots)-2][:logHeaderSize])
	}
	return f
}

func TestMirroredLogSurvivesAnyChangedBitAndAnyLostOrStaleBlock(t *testing.T) {
	f, random := newMirroredFixture(t), rand.New(rand.NewPCG(1, 0))
	for _, content := range [][]byte{f.content, f.unsyncedContent} {
		requireRecords := func(damaged []byte, offset int) {
			t.Helper()
			if records, _, err := decodeMirroredLog(damaged); err != nil || !areRecordsEqual(records, f.records) {
				t.Fatalf("damage at offset %d: %d records, error = %v", offset, len(records), err)
			}
		}
		for offset := range content {
			// This covers every byte of both headers and of the first frames, and a sample of the others.
			if offset%mirrorBlockSize < 128 || offset%13 == 0 {
				damaged := bytes.Clone(content)
				damaged[offset] ^= 1 << random.IntN(8)
				requireRecords(damaged, offset)
			}
		}
		for offset := 0; offset < len(content); offset += mirrorBlockSize {
			for _, source := range append(f.snapshots, nil) {
				damaged := bytes.Clone(content)
				block := damaged[offset:min(offset+mirrorBlockSize, len(content))]
				clear(block)
				copy(block, source[min(offset, len(source)):])
				requireRecords(damaged, offset)
			}
		}
	}
}

func TestDamagedMirroredLogHasEveryRecordOrIsCorrupt(t *testing.T) {
	f, random := newMirroredFixture(t), rand.New(rand.NewPCG(2, 0))
	var repairedCount, corruptCount int
	for attempt := range 2000 {
		damaged := bytes.Clone(f.content)
		for range 1 + random.IntN(4) {
			switch offset := random.IntN(len(damaged)); random.IntN(8) {
			case 0:
				damaged = damaged[:offset+1]
			case 1, 2:
				clear(damaged[offset:min(offset+random.IntN(2*mirrorBlockSize), len(damaged))])
			default:
				damaged[offset] ^= 1 << random.IntN(8)
			}
		}
		switch records, isRepaired, err := decodeMirroredLog(damaged); {
		case errors.Is(err, ErrCorrupt):
			corruptCount++
		case err != nil || !areRecordsEqual(records, f.records):
			t.Fatalf("attempt %d: %d records, error = %v", attempt, len(records), err)
		case isRepaired:
			repairedCount++
		}
	}
	if repairedCount == 0 || corruptCount == 0 {
		t.Fatalf("%d logs were repaired and %d were corrupt", repairedCount, corruptCount)
	}
}

func TestCopyFromAnotherFileIsCorruption(t *testing.T) {
	content, other := newMirroredFixture(t).content, newMirroredFixture(t).snapshots[0]
	if records, _, err := decodeMirroredLog(slices.Concat(other[:mirrorBlockSize], content[mirrorBlockSize:])); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("%d records, error = %v", len(records), err)
	}
}

func TestOpenConvertsALogAndRestoresBothCopies(t *testing.T) {
	fileSystem, expected := NewMemoryFileSystem(), [][]byte{[]byte("record")}
	_, err := CreateLog(fileSystem, "log", expected...)
	requireNoError(t, err)
	for index, damagedOffset := range []int{len(logMagic), mirrorBlockSize + logHeaderSize, logHeaderSize, 0} {
		log, records, isRepaired, err := OpenMirroredLog(fileSystem, "log")
		if err != nil || !areRecordsEqual(records, expected) || isRepaired != (index > 0) {
			t.Fatalf("open %d: records = %q, isRepaired = %t, error = %v", index, records, isRepaired, err)
		}
		if _, _, err := OpenLog(fileSystem, "log"); !errors.Is(err, ErrFormat) {
			t.Fatalf("a reader of one copy has the error %v, expected ErrFormat", err)
		}
		_, err = log.file.(mirroredFile).File.WriteAt(bytes.Repeat([]byte{2}, markerSize), int64(damagedOffset))
		requireNoError(t, err)
	}
}

func BenchmarkMirroredLogAppend(b *testing.B) { runAppendBenchmark(b, CreateMirroredLog) }
