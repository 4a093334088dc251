package runindex

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

const temporarySuffix = ".tmp"

// writer builds a run from entries in ascending order.
type writer struct {
	run  *run
	file storage.File
	// buffer holds the unwritten bytes. Those from pageStart on have no checksum yet.
	buffer    []byte
	pageStart int
	filters   [pageEntryCount * entrySize]byte
}

func (x *Index) newWriter(numbers Range, bufferedCount int) (*writer, error) {
	file, err := x.fileSystem.OpenFile(numbers.getFileName()+temporarySuffix, 0)
	return &writer{run: x.newRun(numbers), file: file, buffer: make([]byte, 0, bufferedCount*(entrySize+1))}, err
}

func (w *writer) add(entry Entry) {
	if len(w.buffer) == w.pageStart {
		w.run.firstEntries = append(w.run.firstEntries, entry)
	}
	for _, bit := range listFilterBits(len(w.run.firstEntries)-1, entry.Key) {
		w.filters[bit/8] |= 1 << (bit % 8)
	}
	w.run.entryCount++
	if w.buffer = appendEntry(w.buffer, entry); len(w.buffer) == w.pageStart+pageEntryCount*entrySize {
		w.endPage()
	}
	if w.run.entryCount%groupEntryCount == 0 {
		w.buffer = append(w.buffer, w.filters[:]...)
		w.endPage()
		clear(w.filters[:])
	}
}

func (w *writer) endPage() {
	if len(w.buffer) > w.pageStart {
		w.buffer = append(w.buffer, make([]byte, trailerSize-crc32.Size)...)
		w.buffer = binary.BigEndian.AppendUint32(w.buffer, crc32.Update(w.run.seed, checksumTable, w.buffer[w.pageStart:]))
		w.pageStart = len(w.buffer)
	}
}

// flush writes and syncs the complete pages, so that a vote's sync never waits behind many of them.
func (w *writer) flush() error {
	_, err := w.file.Write(w.buffer[:w.pageStart])
	w.buffer, w.pageStart = append(w.buffer[:0], w.buffer[w.pageStart:]...), 0
	return errors.Join(err, w.file.Sync())
}

// finish closes the file, gives it its final name and opens the run.
func (w *writer) finish(fileSystem storage.FileSystem) error {
	w.endPage()
	for _, entry := range w.run.firstEntries {
		w.buffer = appendEntry(w.buffer, entry)
	}
	w.buffer = binary.BigEndian.AppendUint64(w.buffer, uint64(w.run.entryCount))
	w.endPage()
	if err := errors.Join(w.flush(), w.file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(w.run.getFileName()+temporarySuffix, w.run.getFileName()); err != nil {
		return err
	}
	return w.run.open(fileSystem)
}
