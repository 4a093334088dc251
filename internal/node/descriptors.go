package node

import (
	"fmt"
	"math"
	"syscall"
)

const (
	// minDatabaseFiles and maxDatabaseFiles bound the tables that the database keeps open.
	minDatabaseFiles, maxDatabaseFiles = 80, 16_384
	// otherFileCount covers index files, logs, listeners and the files that the database is writing.
	otherFileCount = 96
	minAPIFiles    = 16
)

// descriptorBudget divides the limit on open files, so that API clients cannot take those of storage and the mesh.
type descriptorBudget struct{ limit, database, api int }

// divideDescriptors reserves socketCount descriptors for the mesh.
func divideDescriptors(limit, socketCount int) (descriptorBudget, error) {
	budget := descriptorBudget{limit: limit, database: min(max(limit/8, minDatabaseFiles), maxDatabaseFiles)}
	reserved := budget.database + otherFileCount + socketCount
	if budget.api = limit - reserved; budget.api < minAPIFiles {
		return budget, fmt.Errorf("the limit on open files is %d, of which storage and the mesh need %d; raise it with ulimit -n or LimitNOFILE", limit, reserved)
	}
	return budget, nil
}

func getDescriptorBudget(socketCount int) (descriptorBudget, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return descriptorBudget{}, fmt.Errorf("reading the limit on open files: %w", err)
	}
	return divideDescriptors(int(min(limit.Cur, math.MaxInt32)), socketCount)
}
