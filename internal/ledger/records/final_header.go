package records

import (
	"github.com/sitarapay/bucketchain/protocol"
)

// HasFinalHeader reports whether a stored certificate has the header with height and hash.
func (s *Store) HasFinalHeader(height uint64, hash protocol.Hash) (bool, error) {
	// Heights rise with numbers, and exceed them by at most as much as the latest header's.
	latest := &s.latest.Load().Header
	low, end := max(height-min(height, latest.Height-latest.Number), s.GetFirstNumber()), min(height, latest.Number)+1
	for low < end {
		middle := low + (end-low)/2
		certificate, err := s.findFirstCertificate(middle, end)
		switch {
		case err != nil:
			return false, err
		case certificate == nil || certificate.Header.Height > height:
			end = middle
		case certificate.Header.Height < height:
			low = middle + 1
		default:
			return certificate.Header.Hash() == hash, nil
		}
	}
	return false, nil
}

// findFirstCertificate returns the stored certificate with the lowest number in [start, end), or nil.
func (s *Store) findFirstCertificate(start, end uint64) (*protocol.Certificate, error) {
	number := end
	err := s.database.Scan(makeKey(tableCertificate, start), makeKey(tableCertificate, end), func(key, _ []byte) bool {
		number = parseKey(key)
		return false
	})
	if number == end || err != nil {
		return nil, err
	}
	return s.GetCertificate(number)
}
