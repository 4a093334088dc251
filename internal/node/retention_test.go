package node

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestArchiveGatewayKeepsItsConfiguredRetentionSizes(t *testing.T) {
	network, configuration := testchain.New(testchain.NewOptions()), config.NewDefault(api.RoleGateway)
	configuration.DataDirectory, configuration.Gateway.Archive = t.TempDir(), true
	configuration.Retention.SealedFraudSize, configuration.Retention.ProposalFraudSize = 1<<30, 1<<20
	p := &process{Member: &Member{Chain: network.Chain}, config: configuration, logger: slog.New(slog.DiscardHandler)}
	if err := p.openStorage(api.RoleGateway); err != nil {
		t.Fatal(err)
	}
	p.records.RetainAllCertificates() // gateway.New does this for an archive.
	putErr := p.records.PutCertificate(network.BuildBlock(network.GenesisBlock).Certificate)
	for kind, size := range map[wire.RecordKind]int{wire.KindSealedFraud: 1 << 30, wire.KindProposalFraud: 1 << 20} {
		if key := (wire.RecordKey{Kind: kind}); !p.records.IsFraudProofRetained(key, size) || p.records.IsFraudProofRetained(key, size+1) {
			t.Errorf("the budget of the record kind %d is not %d bytes", kind, size)
		}
	}
	if err := errors.Join(putErr, p.closeAll()); err != nil {
		t.Fatal(err)
	}
}
