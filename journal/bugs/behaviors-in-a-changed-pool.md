# Dishonest behaviors used the genesis pool

An independent test that recorded clients' requests under faults found that `conflicting-lists` and `equivocate-unevenly` of `bucketchain-chaos` panicked after a bond had left.
`internal/testing/byzantine` took checker ranges, committees, peers and parameters from the genesis epoch, and gave its relays their own directory.

Each behavior now uses the epoch of its slot or number, and the node's directory. `TestHostBehaviorsSignValidlyInAChangedPool` verifies a host's votes and lists in such a pool. It cost nothing.

Link faults and the selection of dishonest hosts still name founders only.
