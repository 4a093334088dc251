package pebbledb

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// This file reads the data blocks of a table that Pebble refuses. They are at the start of the file, uncompressed, and
// each ends with its own checksum, so they are readable without the footer and the index.

const (
	// A data block has a 4-byte header and 5 columns beside those of its key schema.
	dataBlockHeaderSize  = 4
	dataBlockColumnCount = 5
	// maxBitmapPadding covers the alignment and rounding of a bitmap, the block's padding byte and its compression byte.
	maxBitmapPadding = 32
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// maskChecksum converts a CRC-32C to the form that Pebble stores.
func maskChecksum(checksum uint32) uint32 { return bits.RotateLeft32(checksum, -15) + 0xa282ead8 }

// findChecksummedSize returns the smallest size from minSize on for which data[:size] has the masked checksum getExpected(size), or 0.
func findChecksummedSize(data []byte, minSize int, getExpected func(size int) uint32) int {
	checksum := uint32(0)
	for size := 1; size <= len(data); size++ {
		if checksum = crc32.Update(checksum, checksumTable, data[size-1:size]); size >= minSize && maskChecksum(checksum) == getExpected(size) {
			return size
		}
	}
	return 0
}

// listDataBlockOffsets returns the offsets in the table's index, or nil if that is unreadable.
func (p *Database) listDataBlockOffsets(table []byte) (offsets []int) {
	reader, err := sstable.NewReader(context.Background(), newMemoryObject(table), p.options.MakeReaderOptions())
	if err != nil {
		return nil
	}
	defer reader.Close()
	if layout, err := reader.Layout(); err == nil {
		for _, handle := range layout.Data {
			offsets = append(offsets, int(handle.Offset))
		}
	}
	return offsets
}

func newMemoryObject(data []byte) *objstorage.MemObj {
	object := &objstorage.MemObj{}
	_ = object.Write(bytes.Clone(data)) // A write to memory cannot fail.
	return object
}

// findDataBlockSize returns the size, up to its checksum, of the intact data block at the start of data, or 0.
// It searches only within reach of the block's last column, because a checksum also matches by chance at one offset in 4 GiB.
func findDataBlockSize(data []byte, schema *colblk.KeySchema) int {
	columnCount, headerOffset := len(schema.ColumnTypes)+dataBlockColumnCount, dataBlockHeaderSize+schema.HeaderSize
	headerEnd := int(colblk.HeaderSize(columnCount, headerOffset))
	if len(data) < headerEnd+crc32.Size {
		return 0
	}
	header := colblk.DecodeHeader(data[headerOffset:])
	if int(header.Columns) != columnCount {
		return 0 // The index follows the last data block.
	}
	// The header ends with the offset of the last column, a bitmap of the rows with a summary of 1 bit in 64.
	minSize := int(binary.LittleEndian.Uint32(data[headerEnd-4:])) + 1
	maxSize := min(minSize+int(header.Rows)/7+maxBitmapPadding, len(data)-crc32.Size)
	return findChecksummedSize(data[:maxSize], minSize, func(size int) uint32 { return binary.LittleEndian.Uint32(data[size:]) })
}

// listIntactDataBlocks returns the data blocks of table that match their checksums, without their trailers.
func (p *Database) listIntactDataBlocks(table []byte, schema *colblk.KeySchema) (blocks [][]byte) {
	boundaries := append(p.listDataBlockOffsets(table), len(table))
	for offset := 0; offset+block.TrailerLen < len(table); {
		boundaryIndex, _ := slices.BinarySearch(boundaries, offset+1)
		data := table[offset:boundaries[boundaryIndex]]
		size := findDataBlockSize(data, schema)
		if size == 0 {
			offset += len(data)
			continue
		}
		blocks, offset = append(blocks, data[:size-1]), offset+size+crc32.Size
	}
	return blocks
}

// salvageTable returns a table in memory with the values and point deletions in the intact data blocks of file.
func (p *Database) salvageTable(file vfs.File) (vfs.File, error) {
	table, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return nil, err
	}
	schema, output := p.options.KeySchemas[p.options.KeySchema], &objstorage.MemObj{}
	writer := sstable.NewWriter(output, p.options.MakeWriterOptions(0, p.database.TableFormat()))
	for _, data := range p.listIntactDataBlocks(table, schema) {
		var decoder colblk.DataBlockDecoder
		var iterator colblk.DataBlockIter
		decoder.Init(schema, append(make([]byte, 0, (len(data)+7)&^7), data...)) // The decoder needs 8-byte alignment.
		iterator.InitOnce(schema, p.options.Comparer, nil)
		if err := iterator.Init(&decoder, block.IterTransforms{HideObsoletePoints: true}); err != nil {
			return nil, errors.Join(err, writer.Close())
		}
		for entry := iterator.First(); entry != nil && err == nil; entry = iterator.Next() {
			if kind := entry.Kind(); kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete {
				err = writer.Set(entry.K.UserKey, entry.InPlaceValue())
			} else {
				err = writer.Delete(entry.K.UserKey)
			}
		}
	}
	err = errors.Join(err, writer.Close())
	return vfs.NewMemFile(output.Data()), err
}
