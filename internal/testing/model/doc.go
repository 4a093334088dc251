// Package model checks the rules of docs/protocol.md by exhaustive search of small networks. It consists of tests.
//
// There are 3 honest hosts and 1 dishonest host that signs everything, so a pool quorum is 2 honest signatures.
// Outside the ordering and pipeline models, producers seal any header. Arbitrary interleaving models message delay and
// loss. Each mutation removes one rule, and must produce a violation. docs/model.md lists the cases and what they omit.
package model
