// Package protocol defines bucketchain's data, canonical encodings and verification rules, as specified in
// docs/protocol.md. It is pure: it has no clock, storage or network.
//
// A Chain, opened from a Genesis or a LightGenesis, verifies everything: transfers, seals, certificates,
// receipts, inclusion lists and fraud proofs. Decoding checks only form; a decoded value is not yet verified.
package protocol

// Version is the format version of headers and genesis files. Parameters.GetVersion gives that of a chain's rules.
const Version = 1

// MaxRulesVersion is the highest value of Parameters.GetVersion.
const MaxRulesVersion = Version3

// Quorum returns the smallest count that is more than two thirds of memberCount.
func Quorum(memberCount int) int { return 2*memberCount/3 + 1 }
