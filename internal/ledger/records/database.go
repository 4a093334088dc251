package records

import "github.com/sitarapay/bucketchain/internal/platform/storage"

// GetDatabase returns the node's database, which the store shares with other components.
func (s *Store) GetDatabase() storage.Database { return s.database }
