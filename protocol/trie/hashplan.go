package trie

import "github.com/sitarapay/bucketchain/protocol/internal/multihash"

// hashBatchSize is the number of branches per call of the vectorized SHA-256. Its buffers fit the L1 cache.
const hashBatchSize = 128

// HashIndex identifies a hash in a HashPlan.
type HashIndex uint32

// EmptyIndex identifies the hash of an empty subtree in every HashPlan.
const EmptyIndex HashIndex = 0

// HashPlan records leaf and branch hashes so that they can be computed level by level with vectorized SHA-256.
// Call Reset before the first use.
type HashPlan struct {
	hashes  []Hash
	leaves  []leafJob
	levels  [][]branchJob // indexed by depth
	inputs  []Hash
	outputs []Hash
}

type leafJob struct {
	output   HashIndex
	preimage leafPreimage
}

type branchJob struct{ output, left, right HashIndex }

// Reset empties the plan and keeps its memory.
func (p *HashPlan) Reset() {
	p.hashes, p.leaves = append(p.hashes[:0], Hash{}), p.leaves[:0]
	for depth := range p.levels {
		p.levels[depth] = p.levels[depth][:0]
	}
}

// AddHash adds a known hash.
func (p *HashPlan) AddHash(hash *Hash) HashIndex {
	p.hashes = append(p.hashes, *hash)
	return HashIndex(len(p.hashes) - 1)
}

// AddHashes adds known hashes at consecutive indexes. After Reset, the first has index 1.
func (p *HashPlan) AddHashes(hashes []Hash) {
	p.hashes = append(p.hashes, hashes...)
}

// AddLeaf adds the hash of a leaf's current value.
func (p *HashPlan) AddLeaf(leaf *Leaf) HashIndex {
	output := p.AddHash(&Hash{})
	p.SetLeaf(output, &leaf.Key, leaf.Account)
	return output
}

// SetLeaf makes the next evaluation replace the hash at output with that of a leaf.
func (p *HashPlan) SetLeaf(output HashIndex, key *Key, account Account) {
	p.leaves = append(p.leaves, leafJob{output: output})
	p.leaves[len(p.leaves)-1].preimage.encode(key, account)
}

// AddBranch adds the hash of a branch at depth. Each child must be a known hash, a leaf or a branch of greater depth.
func (p *HashPlan) AddBranch(depth int, left, right HashIndex) HashIndex {
	for len(p.levels) <= depth {
		p.levels = append(p.levels, nil)
	}
	output := p.AddHash(&Hash{})
	p.levels[depth] = append(p.levels[depth], branchJob{output, left, right})
	return output
}

// GetHash returns the address of a hash, valid until the next addition. Evaluate sets those of leaves and branches.
func (p *HashPlan) GetHash(index HashIndex) *Hash {
	return &p.hashes[index]
}

// Evaluate computes every leaf and branch hash.
func (p *HashPlan) Evaluate() {
	p.evaluateLeaves()
	for depth := len(p.levels) - 1; depth >= 0; depth-- {
		p.evaluateJobs(p.levels[depth])
	}
}

func (p *HashPlan) evaluateLeaves() {
	queue := multihash.NewQueue()
	for i := range p.leaves {
		job := &p.leaves[i]
		queue.Add(&p.hashes[job.output], job.preimage.data[:job.preimage.size])
	}
	queue.Finish()
	p.leaves = p.leaves[:0]
}

// evaluateJobs runs jobs of which none reads the output of another.
func (p *HashPlan) evaluateJobs(jobs []branchJob) {
	for len(jobs) > 0 {
		count := min(len(jobs), hashBatchSize)
		p.evaluateBatch(jobs[:count])
		jobs = jobs[count:]
	}
}

func (p *HashPlan) evaluateBatch(jobs []branchJob) {
	if len(p.outputs) < len(jobs) {
		capacity := min(2*len(jobs), hashBatchSize)
		p.inputs, p.outputs = make([]Hash, 2*capacity), make([]Hash, capacity)
	}
	hashes, inputs, outputs := p.hashes, p.inputs[:2*len(jobs)], p.outputs[:len(jobs)]
	for i, job := range jobs {
		inputs[2*i], inputs[2*i+1] = hashes[job.left], hashes[job.right]
	}
	multihash.HashNodes(outputs, inputs)
	for i, job := range jobs {
		hashes[job.output] = outputs[i]
	}
}
