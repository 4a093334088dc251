package audit

import (
	"net/http/httptest"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/serving/httpserver"
	"github.com/sitarapay/bucketchain/internal/serving/service/servicetest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// BenchmarkThousandNodes audits 60 empty blocks on 8 producers and 992 hosts with 20,000 checkers, servers included.
// The votes are unsigned, which an audit notices only at a height with two headers.
func BenchmarkThousandNodes(b *testing.B) {
	sizes := testchain.NewOptions()
	sizes.ProducerCount, sizes.HostCount, sizes.Parameters = 8, 992, protocol.NewDefaultParameters()
	large := testchain.New(sizes)
	blocks := []*testchain.Block{large.BuildBlock(large.GenesisBlock)}
	for len(blocks) < 60 {
		blocks = append(blocks, large.BuildBlock(blocks[len(blocks)-1]))
	}
	checkers, votes := large.ListCheckers(), make([]protocol.Vote, sizes.HostCount)
	for host := range votes {
		first, end := large.Chain.GetGenesisEpoch().CheckerRange(host)
		votes[host].Checkers = checkers[first:end]
	}
	options := Options{Chain: large.Chain}
	for host := -sizes.ProducerCount; host < sizes.HostCount; host++ {
		role, served := api.RoleProducer, votes
		if host >= 0 {
			role, served = api.RoleChecker, votes[host:host+1]
		}
		node := servicetest.NewNode(large, role, records.NewArchiveRetention())
		node.Finalize(blocks...)
		for _, block := range blocks {
			requireSuccess(b, node.Records.PutVotes(block.Sealed, nil, served))
		}
		handler, err := httpserver.New(httpserver.Options{
			Chain: large.Chain, Node: servicetest.Producer{Node: node}, Records: node.Records, Settings: httpserver.NewDefaultSettings(),
		})
		requireSuccess(b, err)
		server := httptest.NewServer(handler)
		b.Cleanup(server.Close)
		options.Endpoints = append(options.Endpoints, server.URL)
	}
	for b.Loop() {
		report, err := Run(b.Context(), options)
		if err != nil || report.CountViolations() > 0 || len(report.UnreachableEndpoints) > 0 {
			b.Fatalf("error is %v and the report %+v", err, report)
		}
	}
}
