// Package producer is a producer's state machine. It runs on one eventloop.Loop and owns no goroutine, clock or socket.
//
// A transfer passes through these files:
//
//	service.go, intake.go        admission to the mempool, and forwarding to the other producers
//	height.go, pacing.go         the start of a height, and when its block is due (sizing.go: how large it may be)
//	build.go, policy.go          the leader selects and executes a block
//	candidate.go, validate.go    the others fetch, execute and store it (accuse.go, if it is invalid)
//	ordering.go, log.go          signed ordering messages and the write-ahead log
//	seal.go                      seal shares, after the decision
//	certify.go, votes.go         vote requests, relay, aggregation (lists.go gives the list set, void.go skips a height)
//	finality.go, commit.go       the certificate, the new state and the receipts
//
// A producer that restarted or fell behind uses recovery.go, catchup.go, snapshot.go and rebuild.go.
// serve.go answers its requests, and peers.go tracks which producers are running.
package producer
