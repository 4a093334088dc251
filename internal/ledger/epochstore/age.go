package epochstore

import (
	"slices"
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

// GetDepositEpoch returns the epoch whose queued deposits a state after number must hold. That is the epoch of number, or
// else the next one with a state, because only a state gives the count of collected deposits.
func GetDepositEpoch(chain *protocol.Chain, number uint64) *protocol.Epoch {
	epochs := chain.ListEpochs()
	if index := slices.IndexFunc(epochs, func(epoch *protocol.Epoch) bool {
		return epoch.HasState() && epoch.Index >= chain.GetEpoch(number).Index
	}); index >= 0 {
		return epochs[index]
	}
	return chain.GetEpoch(number)
}
