package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func areRecordsEqual(first, second [][]byte) bool {
	return slices.EqualFunc(first, second, bytes.Equal)
}

func TestCrashAtAnyOperationKeepsAcknowledgedRecords(t *testing.T) {
	checkCrashes(t, CreateLog, OpenLog, 40)
}

func checkCrashes(t *testing.T, create func(FileSystem, string, ...[]byte) (*FileLog, error), open func(FileSystem, string) (*FileLog, [][]byte, error), maxRecordSize int) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		fileSystem := NewMemoryFileSystem()
		log, err := create(fileSystem, "log")
		requireNoError(t, err)
		var acknowledged [][]byte
		for range 5 {
			fileSystem.FailAfter(random.IntN(20))
			var attempted [][]byte
			for err = nil; err == nil; {
				record := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(maxRecordSize))
				if random.IntN(4) == 0 {
					attempted, err = [][]byte{record}, log.Replace(record)
				} else {
					attempted, err = append(slices.Clone(acknowledged), record, nil), log.Append(record, nil)
				}
				if err == nil {
					acknowledged = attempted
				}
			}
			fileSystem.Crash(random)
			if log.Append(nil) == nil || log.Replace() == nil {
				t.Fatalf("seed %d: a write succeeded after a failed one", seed)
			}
			var records [][]byte
			log, records, err = open(fileSystem, "log")
			requireNoError(t, err)
			if !areRecordsEqual(records, acknowledged) && !areRecordsEqual(records, attempted) {
				t.Fatalf("seed %d: records = %x, expected %x or %x", seed, records, acknowledged, attempted)
			}
			acknowledged = records
		}
	}
}

func TestTornTailIsRemovedAndEarlierDamageIsAnError(t *testing.T) {
	expected := [][]byte{[]byte("first"), []byte("second")}
	marker, content, size := encodeLog(logVersion, expected[:1], 99)
	syncedSize := len(appendFrame(content[:size], marker, expected[1:]))
	beforeTear := bytes.Clone(content)
	for offset := range appendFrame(content[:syncedSize], marker, [][]byte{[]byte("third")}) {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 1
		if offset < syncedSize {
			if _, err := decodeLog(damaged); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("damage at offset %d: error = %v", offset, err)
			}
			continue
		}
		for _, torn := range [][]byte{damaged, slices.Concat(content[:offset], beforeTear[offset:]), slices.Concat(beforeTear[:offset], content[offset:])} {
			records, err := decodeLog(torn)
			if err != nil || !areRecordsEqual(records, expected) && !bytes.Equal(torn, content) {
				t.Fatalf("tear at offset %d: records = %q, error = %v", offset, records, err)
			}
		}
	}
}

// listDamagedTails returns content with its bytes from offset on zeroed, and with them removed.
func listDamagedTails(content []byte, offset int) [][]byte {
	return [][]byte{append(bytes.Clone(content[:offset]), make([]byte, len(content)-offset)...), content[:offset]}
}

func TestDamageToAnyAcknowledgedFrameIsCorruption(t *testing.T) {
	directory, err := OpenDirectory(t.TempDir(), "checker")
	requireNoError(t, err)
	defer directory.Close()
	log, err := CreateLog(directory, "log")
	requireNoError(t, err)
	requireNoError(t, errors.Join(log.Append([]byte("first")), log.Append([]byte("second")), log.Close()))
	content, err := directory.ReadFile("log")
	requireNoError(t, err)
	for offset := range content {
		flipped := bytes.Clone(content)
		flipped[offset] ^= 3 // also turns version 2 into 1
		versions := listDamagedTails(content, offset)
		if isUnused := offset >= log.size && offset < len(content)-len(logTrailer); !isUnused {
			versions = append(versions, flipped)
		} else if records, err := decodeLog(flipped); err != nil || len(records) != 2 {
			t.Fatalf("damage to reserved space at offset %d: records = %q, error = %v", offset, records, err)
		}
		for _, damaged := range versions {
			if records, err := decodeLog(damaged); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("damage at offset %d: records = %q, error = %v", offset, records, err)
			}
		}
	}
}

func TestVersion1LogIsMigratedUnlessDamageExceedsItsLastFrame(t *testing.T) {
	marker, expected := frameMarker([]byte("12345678")), [][]byte{[]byte("first"), []byte("second")}
	content := appendFrame(appendFrame([]byte(logMagic+"\x01"), marker, expected[:1]), marker, expected[1:])
	syncedSize := len(content)
	content = appendFrame(content, marker, [][]byte{[]byte("torn")})
	for offset := range syncedSize {
		if _, err := decodeLog(listDamagedTails(content, offset)[0]); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("zeros from offset %d: error = %v", offset, err)
		}
	}
	for size := syncedSize; size < len(content); size++ {
		fileSystem := NewMemoryFileSystem()
		_, err := replaceFile(fileSystem, "log", content[:size])
		requireNoError(t, err)
		for range 2 {
			_, records, err := OpenLog(fileSystem, "log")
			if migrated, _ := fileSystem.ReadFile("log"); err != nil || !areRecordsEqual(records, expected) || isLogVersion1(migrated) {
				t.Fatalf("size %d: records = %q, error = %v, file = %q", size, records, err, migrated)
			}
		}
	}
}

func BenchmarkLogAppend(b *testing.B) { runAppendBenchmark(b, CreateLog) }

func runAppendBenchmark(b *testing.B, create func(FileSystem, string, ...[]byte) (*FileLog, error)) {
	directory, err := OpenDirectory(b.TempDir(), "checker")
	requireNoError(b, err)
	defer directory.Close()
	log, err := create(directory, "log")
	requireNoError(b, err)
	defer log.Close()
	for record := make([]byte, 500); b.Loop(); {
		requireNoError(b, log.Append(record))
	}
}

func TestMissingLogDiffersFromEmptyLog(t *testing.T) {
	directory, err := OpenDirectory(t.TempDir()+"/a/b", "checker")
	requireNoError(t, err)
	defer directory.Close()
	if _, _, err := OpenLog(directory, "log"); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("OpenLog of a missing log: error = %v", err)
	}
	log, err := CreateLog(directory, "log")
	requireNoError(t, err)
	if _, err := CreateLog(directory, "log"); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("CreateLog of an existing log: error = %v", err)
	}
	var expected [][]byte
	for range 3 {
		requireNoError(t, log.Close())
		var records [][]byte
		log, records, err = OpenLog(directory, "log")
		if err != nil || !areRecordsEqual(records, expected) {
			t.Fatalf("records = %q, error = %v, expected %q", records, err, expected)
		}
		requireNoError(t, log.Append([]byte("record")))
		expected = append(expected, []byte("record"))
	}
	requireNoError(t, log.Close())
}

func TestDirectoryRefusesSecondOpenAndOtherRole(t *testing.T) {
	path := t.TempDir()
	directory, err := OpenDirectory(path, "checker")
	requireNoError(t, err)
	if _, err := OpenDirectory(path, "checker"); !errors.Is(err, ErrLocked) {
		t.Fatalf("second open: error = %v, expected ErrLocked", err)
	}
	requireNoError(t, directory.Close())
	if _, err := OpenDirectory(path, "producer"); !errors.Is(err, ErrFormat) {
		t.Fatalf("open with another role: error = %v, expected ErrFormat", err)
	}
	directory, err = OpenDirectory(path, "checker")
	requireNoError(t, err)
	requireNoError(t, directory.Close())
}

// Release 0.2.0 opens a directory only if its format file has exactly the text of version 1, and 0.3.0 that of 1 or 2.
func TestDirectoryOfAnEarlierVersionIsRaisedToOneThatItsReleaseRefuses(t *testing.T) {
	checkFormatIsRaised(t, "1")
	checkFormatIsRaised(t, "2")
}

func checkFormatIsRaised(t *testing.T, version string) {
	path := t.TempDir()
	formatPath := filepath.Join(path, "format")
	requireNoError(t, os.WriteFile(formatPath, []byte("bucketchain gateway data, version "+version+"\n"), 0o600))
	if _, err := OpenDirectory(path, "producer"); !errors.Is(err, ErrFormat) {
		t.Fatalf("open with another role: error = %v, expected ErrFormat", err)
	}
	directory, err := OpenDirectoryWithoutUpgrade(path, "gateway")
	requireNoError(t, err)
	requireNoError(t, directory.Close())
	if content, err := os.ReadFile(formatPath); string(content) != "bucketchain gateway data, version "+version+"\n" {
		t.Errorf("the format file has %q and the error is %v, expected version %s", content, err, version)
	}
	directory, err = OpenDirectory(path, "gateway")
	requireNoError(t, err)
	requireNoError(t, directory.Close())
	if content, err := os.ReadFile(formatPath); string(content) != "bucketchain gateway data, version 3\n" {
		t.Errorf("the format file has %q and the error is %v, expected version 3", content, err)
	}
	requireNoError(t, os.WriteFile(formatPath, []byte("bucketchain gateway data, version 4\n"), 0o600))
	if _, err := OpenDirectory(path, "gateway"); !errors.Is(err, ErrFormat) {
		t.Errorf("open with version 4: error = %v, expected ErrFormat", err)
	}
}

func FuzzDecodeLog(f *testing.F) {
	marker, content, size := encodeLog(logVersion, [][]byte{{1, 2}, nil}, 99)
	f.Add(appendFrame(content[:size], marker, [][]byte{{3}})[:len(content)])
	f.Fuzz(func(t *testing.T, content []byte) {
		records, err := decodeLog(content)
		if err != nil {
			return
		}
		_, replaced, _ := encodeLog(logVersion, records, 0)
		if again, err := decodeLog(replaced); err != nil || !areRecordsEqual(records, again) {
			t.Fatalf("the replaced log has records %x and error %v, expected %x", again, err, records)
		}
	})
}

func TestLogWithAChangedVersionIsCorruptUnlessItsChecksumCoversThat(t *testing.T) {
	_, content, _ := encodeLog(logVersion, [][]byte{[]byte("record")}, 0)
	for version := logVersion + 1; version < 256; version++ {
		content[len(logMagic)] = byte(version)
		if _, err := decodeLog(content); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("version %d: error = %v, expected ErrCorrupt", version, err)
		}
	}
	binary.BigEndian.PutUint32(content[logHeaderSize-4:], crc32.Checksum(content[:logHeaderSize-4], checksumTable))
	if _, err := decodeLog(content); !errors.Is(err, ErrFormat) {
		t.Errorf("a later version: error = %v, expected ErrFormat", err)
	}
}
