package epochstore

import (
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// HasEpoch reports whether chain has the epoch of a final header. After damage, a node can store blocks of epochs that it lacks.
func HasEpoch(chain *protocol.Chain, header *protocol.Header) bool {
	return !header.IsVersion3 || header.Number == 0 || header.RegistryHash == chain.GetEpoch(header.Number).RegistryHash
}

// CountBlocks returns how many blocks up to lastNumber cover age, each with the interval of its own epoch. So a halt
// adds no age. The result exceeds lastNumber if the chain is younger.
func CountBlocks(chain *protocol.Chain, lastNumber uint64, age time.Duration) (count uint64) {
	for {
		epoch := chain.GetEpoch(lastNumber - count)
		neededCount, epochCount := epoch.CountBlocks(age), lastNumber-count+1-epoch.FirstNumber
		if neededCount <= epochCount || epoch.FirstNumber <= 1 {
			return count + neededCount
		}
		count, age = count+epochCount, age-time.Duration(epochCount)*epoch.BlockInterval()
	}
}
