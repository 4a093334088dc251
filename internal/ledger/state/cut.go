package state

import "github.com/sitarapay/bucketchain/protocol/trie"

// cut divides a trie into disjoint subtrees that cover all keys, and holds the branches above them.
// T is the caller's value for each node.
type cut[T any] struct {
	// nodes is in pre-order: the root is first, and a reverse iteration visits children before their parent.
	nodes []cutNode[T]
	// subtrees holds the index in nodes of each subtree, in key order.
	subtrees []int
}

type cutNode[T any] struct {
	value       T
	prefix      trie.Key // the smallest key that the node covers
	depth       int
	left, right int // indexes in cut.nodes; zero for a subtree
	start, end  int // the node covers cut.subtrees[start:end]
}

func (n *cutNode[T]) isSubtree() bool { return n.left == 0 }

// splitFunc returns the values of a node's children, or false if the node is a subtree of the cut.
// It is called in pre-order and must return false at depth trie.KeyBits.
type splitFunc[T any] func(value T, depth int) (children [2]T, split bool)

func newCut[T any](root T, split splitFunc[T]) *cut[T] {
	c := &cut[T]{}
	c.addNode(root, trie.Key{}, 0, split)
	return c
}

func (c *cut[T]) addNode(value T, prefix trie.Key, depth int, split splitFunc[T]) int {
	index := len(c.nodes)
	node := cutNode[T]{value: value, prefix: prefix, depth: depth, start: len(c.subtrees)}
	c.nodes = append(c.nodes, node)
	if children, ok := split(value, depth); ok {
		node.left = c.addNode(children[0], prefix, depth+1, split)
		prefix[depth/8] |= 0x80 >> (depth % 8)
		node.right = c.addNode(children[1], prefix, depth+1, split)
	} else {
		c.subtrees = append(c.subtrees, index)
	}
	node.end = len(c.subtrees)
	c.nodes[index] = node
	return index
}

func (c *cut[T]) getSubtree(index int) *cutNode[T] {
	return &c.nodes[c.subtrees[index]]
}

// foldCut computes a result for every node of c, children first, and returns them parallel to c.nodes.
func foldCut[T, R any](c *cut[T], getSubtree func(index int) R, join func(node *cutNode[T], left, right R) R) []R {
	results := make([]R, len(c.nodes))
	for i := len(c.nodes) - 1; i >= 0; i-- {
		if node := &c.nodes[i]; node.isSubtree() {
			results[i] = getSubtree(node.start)
		} else {
			results[i] = join(node, results[node.left], results[node.right])
		}
	}
	return results
}
