// Package producer wires a producer's components together. It runs on one eventloop.Loop and owns no goroutine,
// clock or socket.
//
// A transfer passes through these packages:
//
//	admission, mempool     verification, the pending transfers, and forwarding to the other producers
//	proposal               the leader builds a block, and the others fetch, execute and store it
//	agreement, ordering    the producers decide one header, with a write-ahead log
//	sealing                the threshold signature of that header
//	certification          vote requests, relay and aggregation (lists gives the list set)
//	ledger, ledger/query   the new state and the receipts
//
// A producer that restarted or fell behind uses rejoin and ledger/blocksync. liveness tracks the other producers.
package producer
