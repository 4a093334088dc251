package pebbledb

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// By chance, one offset in 4 GiB of values holds the checksum of its block's earlier bytes.
func TestValueThatMatchesTheChecksumDoesNotEndItsDataBlock(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	database := openTestDatabase(t, fileSystem)
	for index := range tableKeyCount {
		requireNoError(t, database.Write(newTableEntry(index, 0)))
	}
	requireNoError(t, database.database.Flush())
	defer database.Close()
	table, err := readDatabaseFile(fileSystem, "database/"+listDatabaseFiles(t, fileSystem, ".sst")[0])
	requireNoError(t, err)
	offsets := database.listDataBlockOffsets(table)
	const valueOffset = 500
	for _, offset := range []int{valueOffset, offsets[1] - crc32.Size} {
		binary.LittleEndian.PutUint32(table[offset:], maskChecksum(crc32.Checksum(table[:offset], checksumTable)))
	}
	for name, data := range map[string][]byte{"with its index": table, "without its index": table[:len(table)-1]} {
		blocks := database.listIntactDataBlocks(data, database.options.KeySchemas[database.options.KeySchema])
		if len(blocks) != len(offsets) || len(blocks[0]) != offsets[1]-block.TrailerLen {
			t.Errorf("the table %s has %d intact blocks, expected %d, of which the first has %d bytes", name, len(blocks), len(offsets), offsets[1]-block.TrailerLen)
		}
	}
}

// A snapshot keeps overwritten versions, whose bits make the last column of a block as large as it can be.
func TestDataBlocksWithManyObsoleteRowsAreIntact(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	database := openTestDatabase(t, fileSystem)
	defer database.Close()
	for range 2 {
		for index := range 5000 {
			requireNoError(t, database.Write(storage.Entry{Key: binary.BigEndian.AppendUint16(nil, uint16(index)), Value: []byte{1}}))
		}
		defer database.database.NewSnapshot().Close()
	}
	requireNoError(t, database.database.Flush())
	table, err := readDatabaseFile(fileSystem, "database/"+listDatabaseFiles(t, fileSystem, ".sst")[0])
	requireNoError(t, err)
	blocks, offsets := database.listIntactDataBlocks(table, database.options.KeySchemas[database.options.KeySchema]), database.listDataBlockOffsets(table)
	if len(offsets) == 0 || len(blocks) != len(offsets) {
		t.Errorf("%d of %d data blocks are intact", len(blocks), len(offsets))
	}
}
