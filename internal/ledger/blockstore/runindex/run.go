package runindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"
	"sync"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// A run's file is a sequence of pages, then the first entry of each page, then the count of entries. Each page, and
// the rest of the file, ends with a checksum that also covers the file's name and the index's identity.
const (
	// namePrefix precedes the format version, so that Open removes the files of other versions.
	namePrefix     = "index-v"
	nameFormat     = namePrefix + "2-%d-%d"
	entrySize      = 16
	pageEntryCount = 255
	// trailerSize pads the checksum, so that a page has 4 KiB.
	trailerSize = 16
	pageSize    = pageEntryCount*entrySize + trailerSize
	footerSize  = 8 + trailerSize
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	pagePool      = sync.Pool{New: func() any { return new([pageSize]byte) }}
)

// run is an open file of sorted entries. It is immutable.
type run struct {
	Range
	file         storage.Reader
	seed         uint32
	entryCount   int
	firstEntries []Entry
}

func (r Range) getFileName() string { return fmt.Sprintf(nameFormat, r.First, r.Last) }

func (x *Index) newRun(numbers Range) *run {
	return &run{Range: numbers, seed: crc32.Checksum([]byte(x.identity+numbers.getFileName()), checksumTable)}
}

func appendEntry(data []byte, entry Entry) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, entry.Key), entry.Value)
}

func decodeEntry(data []byte) Entry {
	return Entry{binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:])}
}

// read fills buffer from offset.
func (r *run) read(buffer []byte, offset int) error {
	if _, err := r.file.ReadAt(buffer, int64(offset)); err != nil {
		return &damageError{r, err}
	}
	return nil
}

// verifyChecksum returns data without its trailer.
func (r *run) verifyChecksum(data []byte) ([]byte, error) {
	end := len(data) - crc32.Size
	if crc32.Update(r.seed, checksumTable, data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, &damageError{r, errors.New("checksum mismatch")}
	}
	return data[:len(data)-trailerSize], nil
}

// getPagesSize returns the size of the pages of entryCount entries with their filters, and the count without them.
func getPagesSize(entryCount int) (size, pageCount int) {
	pageCount = (entryCount + pageEntryCount - 1) / pageEntryCount
	return entryCount*entrySize + pageCount*trailerSize + entryCount/groupEntryCount*pageSize, pageCount
}

func (r *run) open(fileSystem storage.FileSystem) (err error) {
	var size int64
	if r.file, size, err = fileSystem.OpenReader(r.getFileName()); err != nil {
		return err
	}
	if err = r.loadFirstEntries(int(size)); err != nil {
		_ = r.file.Close() // The earlier error is the cause.
	}
	return err
}

func (r *run) loadFirstEntries(fileSize int) error {
	data := make([]byte, footerSize)
	if err := r.read(data, fileSize-footerSize); err != nil {
		return err
	}
	r.entryCount = int(min(binary.BigEndian.Uint64(data), uint64(fileSize)))
	start, pageCount := getPagesSize(r.entryCount)
	if start+pageCount*entrySize+footerSize != fileSize {
		return &damageError{r, fmt.Errorf("size %d is not that of %d entries", fileSize, r.entryCount)}
	}
	data = make([]byte, fileSize-start)
	if err := r.read(data, start); err != nil {
		return err
	}
	r.firstEntries = make([]Entry, pageCount)
	for page := range r.firstEntries {
		r.firstEntries[page] = decodeEntry(data[page*entrySize:])
	}
	_, err := r.verifyChecksum(data)
	return err
}

// cursor reads a run's pages in order.
type cursor struct {
	run *run
	// buffer has room for whole pages. offset is the position in the file after those that were read into it.
	buffer []byte
	offset int
	// unverified holds the pages that follow entries, the rest of the current page.
	entries, unverified []byte
}

// loadPage moves to the next page. At the end of the run, entries is empty.
func (c *cursor) loadPage() (err error) {
	if len(c.unverified) == 0 {
		end, _ := getPagesSize(c.run.entryCount)
		if c.entries = nil; c.offset == end {
			return nil
		}
		c.unverified = c.buffer[:min(len(c.buffer), end-c.offset)]
		if err := c.run.read(c.unverified, c.offset); err != nil {
			return err
		}
		c.offset += len(c.unverified)
	}
	if (c.offset-len(c.unverified)+pageSize)%groupSize == 0 {
		c.unverified = c.unverified[pageSize:] // a filter page
		return c.loadPage()
	}
	size := min(pageSize, len(c.unverified))
	c.entries, err = c.run.verifyChecksum(c.unverified[:size])
	c.unverified = c.unverified[size:]
	return err
}

// appendValues appends the values of start.Key from start.Value on, until values has count elements.
func (r *run) appendValues(values []uint64, start Entry, count int) ([]uint64, error) {
	buffer := pagePool.Get().(*[pageSize]byte)
	defer pagePool.Put(buffer)
	nextPage, _ := slices.BinarySearchFunc(r.firstEntries, start, CompareEntries)
	page := max(0, nextPage-1)
	if nextPage == len(r.firstEntries) || r.firstEntries[nextPage].Key != start.Key {
		if mayContain, err := r.mayContain(page, start.Key, buffer[:]); !mayContain {
			return values, err
		}
	}
	offset, _ := getPagesSize(page * pageEntryCount)
	c := cursor{run: r, buffer: buffer[:], offset: offset}
	for {
		if err := c.loadPage(); len(c.entries) == 0 {
			return values, err
		}
		index := sort.Search(len(c.entries)/entrySize, func(index int) bool { return !decodeEntry(c.entries[index*entrySize:]).isBefore(start) })
		for data := c.entries[index*entrySize:]; len(data) > 0; data = data[entrySize:] {
			entry := decodeEntry(data)
			if entry.Key != start.Key || len(values) == count {
				return values, nil
			}
			values = append(values, entry.Value)
		}
	}
}
