package records

import (
	"encoding/binary"
	"fmt"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// loadLatestCertificate takes tableLatest only as the start of its search, because a repair may have lost or reverted it.
func (s *Store) loadLatestCertificate() error {
	number, err := s.database.Get(makeKey(tableLatest))
	if err != nil {
		return err
	}
	var lastKey []byte
	for _, start := range [][]byte{append(makeKey(tableCertificate), number...), makeKey(tableCertificate)} {
		if err == nil && lastKey == nil {
			err = s.database.Scan(start, makeKey(tableCertificate+1), func(key, _ []byte) bool {
				lastKey = append(lastKey[:0], key...)
				return true
			})
		}
	}
	if lastKey == nil || err != nil {
		return err
	}
	latest, err := readValue[protocol.Certificate](s.database, lastKey)
	if latest == nil {
		return err
	}
	if latest.Header.ChainID != s.chain.ID {
		return fmt.Errorf("%w: the latest certificate does not belong to chain %s", storage.ErrFormat, s.chain.ID)
	}
	s.latest.Store(latest)
	return nil
}

// PutCertificate stores the first certificate of each number. Numbers may arrive in any order and with gaps.
// It returns ErrConflict if the stored certificate of that number has another header.
func (s *Store) PutCertificate(certificate *protocol.Certificate) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	number := certificate.Header.Number
	stored, err := s.GetCertificate(number)
	if stored != nil && stored.Header != certificate.Header {
		return fmt.Errorf("%w: number %d has headers %s and %s", ErrConflict, number, stored.Header.Hash(), certificate.Header.Hash())
	}
	if err != nil || stored != nil || number < s.GetFirstNumber() {
		return err
	}
	encodedNumber := binary.BigEndian.AppendUint64(nil, number)
	entries := []storage.Entry{
		{Key: makeKey(tableCertificate, number), Value: protocol.Encode(certificate)},
		{Key: makeKey(tableEvent, s.getSession().last+1), Value: encodedNumber},
	}
	isLatest := number > s.latest.Load().Header.Number
	if isLatest {
		entries = append(entries, storage.Entry{Key: makeKey(tableLatest), Value: encodedNumber})
	}
	if err := s.writeEvent(entries, func() {
		if isLatest {
			s.latest.Store(certificate)
		}
	}); err != nil {
		return err
	}
	return s.prune()
}

// GetLatestCertificate returns the certificate with the highest number, at first the genesis certificate. It does no I/O.
func (s *Store) GetLatestCertificate() *protocol.Certificate { return s.latest.Load() }

// GetCertificate returns the certificate of number, or nil if it is missing or below GetFirstNumber.
// Number 0 is always available.
func (s *Store) GetCertificate(number uint64) (*protocol.Certificate, error) {
	switch latest := s.latest.Load(); {
	case number == latest.Header.Number:
		return latest, nil
	case number == 0:
		return s.chain.GenesisCertificate(), nil
	case number > latest.Header.Number || number < s.GetFirstNumber():
		return nil, nil
	}
	return readValue[protocol.Certificate](s.database, makeKey(tableCertificate, number))
}

// ListNamedCertificates returns those stored certificates up to number that later blocks name, newest first.
func (s *Store) ListNamedCertificates(number uint64) (certificates []*protocol.Certificate, _ error) {
	for age := range min(s.chain.GetDepth(), number) {
		if certificate, err := s.GetCertificate(number - age); err != nil {
			return nil, err
		} else if certificate != nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates, nil
}

// PutVoidCertificate stores the void certificate of a height.
func (s *Store) PutVoidCertificate(void *protocol.VoidCertificate) error {
	return s.database.Write(storage.Entry{Key: makeKey(tableVoid, void.Height), Value: protocol.Encode(void)})
}

// GetVoidCertificate returns the void certificate of height, or nil.
func (s *Store) GetVoidCertificate(height uint64) (*protocol.VoidCertificate, error) {
	return readValue[protocol.VoidCertificate](s.database, makeKey(tableVoid, height))
}
