package simulation

// routingBugs must be caught by the seeds with leaves.
var routingBugs = []plantedBug{
	{"envelope_not_verified", []Promise{PromiseRouting}, []patch{{
		"internal/p2p/router/receive.go", "if !getNodeKey(chain, origin).Verify(", "if false && !getNodeKey(chain, origin).Verify(",
	}}},
	{"recipient_not_signed", []Promise{PromiseRouting}, []patch{{"internal/p2p/router/envelope.go", "if !envelope.IsMulticast {", "if false {"}}},
}
