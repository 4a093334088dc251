// Package client is the light client. It trusts a pinned genesis hash and nothing that an endpoint says.
//
// Client verifies balances and receipts, and Sender pays from one key. Endpoint is the unverified binding
// of one node's HTTP API. docs/go-client.md is the guide.
package client
