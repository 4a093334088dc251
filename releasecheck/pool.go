package main

import (
	"errors"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

// pool holds the checkers of one epoch, and the parameters that follow from their count.
type pool struct {
	Parameters
	members []member
}

// member is one checker. hostName is empty unless it is a founder.
type member struct {
	key      *blst.P1Affine
	hostName string
	// founderIndex is the index in the genesis, which is also the ID of the bond, or -1.
	founderIndex int
}

// addition is a checker that a record adds, with its index in the new pool.
type addition struct {
	index uint32
	key   []byte
}

// applyChanges returns the next epoch's pool. bucketCount is the configured one.
func (p *pool) applyChanges(e *epoch, bucketCount uint32) (*pool, error) {
	next := &pool{p.Parameters, slices.Clone(p.members)}
	churnLimit := (len(p.members) + 99) / 100
	if len(e.removed) > churnLimit || len(e.added) > churnLimit {
		return nil, errors.New("the record exceeds the churn limit")
	}
	for position, index := range slices.Backward(e.removed) {
		if int(index) >= len(next.members) || position > 0 && index <= e.removed[position-1] {
			return nil, errors.New("a removed index is out of range or out of order")
		}
		next.members = slices.Delete(next.members, int(index), int(index)+1)
	}
	for position, added := range e.added {
		key := new(blst.P1Affine).Deserialize(added.key)
		if key == nil || !key.KeyValidate() || int(added.index) > len(next.members) || position > 0 && added.index <= e.added[position-1].index {
			return nil, errors.New("an added key is invalid, or its index is out of range or out of order")
		}
		next.members = slices.Insert(next.members, int(added.index), member{key: key, founderIndex: -1})
	}
	next.CheckerCount = uint32(len(next.members))
	if next.BucketCount = uint32(min(uint64(bucketCount), uint64(next.CheckerCount)/max(e.settings.MinCommitteeSize, 1))); next.BucketCount == 0 {
		return nil, errors.New("the pool is smaller than min_committee_size")
	}
	return next, nil
}

// getPool returns the pool that signs the block with number.
func (n *network) getPool(number uint64) *pool {
	if e := n.findEpoch(number); e != nil {
		return e.pool
	}
	return n.genesisPool
}
