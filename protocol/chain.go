package protocol

import "sort"

// Chain verifies the data of one chain. It is immutable and safe for concurrent use.
type Chain struct {
	Spec
	// ID is the genesis hash.
	ID     Hash
	Scheme Scheme
	// Hosts is empty for a chain that was opened from a LightGenesis.
	Hosts []Host
	// checkerEnds holds the pool index after each host's last checker.
	checkerEnds []uint32
}

// NewChain binds a valid spec to its scheme. hosts may be empty. Genesis.Open and LightGenesis.Open call it with BLS.
func NewChain(spec Spec, hosts []Host, scheme Scheme) *Chain {
	chain := &Chain{Spec: spec, ID: spec.Hash(), Scheme: scheme, Hosts: hosts}
	var end uint32
	for _, host := range hosts {
		end += host.CheckerCount
		chain.checkerEnds = append(chain.checkerEnds, end)
	}
	return chain
}

// ProducerQuorum returns the count of producers that decides and seals a block.
func (c *Chain) ProducerQuorum() int { return Quorum(len(c.Producers)) }

// CheckerRange returns the host's pool indexes as the half-open range [first, end).
func (c *Chain) CheckerRange(host int) (first, end uint32) {
	return c.checkerEnds[host] - c.Hosts[host].CheckerCount, c.checkerEnds[host]
}

// FindHost returns the index of the host that runs checker.
func (c *Chain) FindHost(checker uint32) int {
	return sort.Search(len(c.checkerEnds), func(host int) bool { return checker < c.checkerEnds[host] })
}
