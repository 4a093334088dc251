// Package producer is a producer's state machine.
package producer

import (
	"errors"

	"github.com/sitarapay/bucketchain/internal/service"
	"github.com/sitarapay/bucketchain/internal/storage"
	"github.com/sitarapay/bucketchain/internal/wire"
)

// Policy is under construction.
type Policy interface{}

// Producer implements wire.Handler and service.Producer.
type Producer struct {
	wire.Handler
	service.Producer
}

// New loads the producer's state from disk.
func New(Options) (*Producer, error) { return nil, errors.New("the producer is not implemented yet") }

// Start runs on the loop.
func (p *Producer) Start() {}

// CreateLog creates the empty write-ahead log of a producer whose keys have never signed.
func CreateLog(fileSystem storage.FileSystem) error {
	log, err := storage.CreateLog(fileSystem, "ordering.log")
	if err != nil {
		return err
	}
	return log.Close()
}
