// Package signer holds a host's checker keys and its durable signing record.
package signer

import (
	"github.com/sitarapay/bucketchain/internal/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// FileName is the name of the signing record in the data directory. Backups must leave it out.
const FileName = "signing-record.log"

// CreateRecord creates the record of keys that have never signed. nodeKey is the host's node public key.
// chainID is zero if no genesis exists yet: the first start then binds the record to its chain.
// The error wraps fs.ErrExist if a record exists.
func CreateRecord(fileSystem storage.FileSystem, chainID protocol.Hash, nodeKey protocol.PublicKey) error {
	log, err := storage.CreateLog(fileSystem, FileName, chainID[:], nodeKey[:])
	if err != nil {
		return err
	}
	return log.Close()
}
