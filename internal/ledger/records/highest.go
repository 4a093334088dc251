package records

import (
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// PutHighestCertificate records that a block is final without serving its certificate, for a node that lacks the block.
func (s *Store) PutHighestCertificate(certificate *protocol.Certificate) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if highest, err := s.GetHighestCertificate(); err != nil || highest.Header.Number >= certificate.Header.Number {
		return err
	}
	return s.database.Write(storage.Entry{Key: makeKey(tableHighest), Value: protocol.Encode(certificate)})
}

// GetHighestCertificate returns the later of the latest certificate and that of PutHighestCertificate.
func (s *Store) GetHighestCertificate() (*protocol.Certificate, error) {
	highest, err := readValue[protocol.Certificate](s.database, makeKey(tableHighest))
	if latest := s.GetLatestCertificate(); highest == nil || highest.Header.Number <= latest.Header.Number {
		return latest, err
	}
	return highest, nil
}
