package simulation

// routingBugs must be caught by the seeds with leaves.
var routingBugs = []plantedBug{
	{"envelope_not_verified", []Promise{PromiseRouting}, []patch{{
		"internal/p2p/router/envelope.go", "!member.Key.Verify(", "false && !member.Key.Verify(",
	}}},
	{"recipient_not_signed", []Promise{PromiseRouting}, []patch{{"internal/p2p/router/envelope.go", "if !signed.IsMulticast {", "if false {"}}},
	{"leaf_trusts_its_bucket", []Promise{PromiseNoProcessFault, PromiseValidBlocks, PromiseFraudProofs}, []patch{{
		"internal/checker/attachment/leaf.go", "if err != nil {", "if err != nil && false {",
	}}},
}
