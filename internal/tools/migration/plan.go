package migration

import (
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/succession"
	"github.com/sitarapay/bucketchain/protocol"
)

// BuildPlan returns file, the genesis of chain, with the migration after the highest block that the statements or known
// certify. known is verified, and may be nil.
func BuildPlan(file *protocol.Genesis, chain *protocol.Chain, configuration *protocol.SignedConfiguration, statements []*succession.VerifiedStatement, known *protocol.Certificate) (*protocol.Genesis, *protocol.Chain, error) {
	last, evidence := chain.GenesisCertificate(), succession.Evidence{Chain: chain, Statements: statements}
	if known != nil {
		last, evidence.OwnFinal = known, &known.Header
	}
	for _, statement := range statements {
		if statement.Final.Number > last.Header.Number {
			last = statement.Certificate
		}
	}
	if err := evidence.CheckLastBlock(protocol.Predecessor{ChainID: chain.ID, Number: last.Header.Number, HeaderHash: last.Header.Hash()}); err != nil {
		return nil, nil, fmt.Errorf("the highest known final number is %d, and %w", last.Header.Number, err)
	}
	migration, epoch, isCounted := &protocol.Migration{Last: *last, Configuration: *configuration}, chain.GetGenesisEpoch(), map[*protocol.Host]bool{}
	var signatures []protocol.Signature
	for _, statement := range statements {
		if statement.LastNumber > last.Header.Number || isCounted[statement.Host] {
			continue
		}
		isCounted[statement.Host], signatures = true, append(signatures, statement.Signature)
		finalHash := statement.Final.Hash()
		index := slices.IndexFunc(migration.Stops, func(group protocol.StopGroup) bool {
			return group.LastNumber == statement.LastNumber && group.FinalHash == finalHash
		})
		if index < 0 {
			index = len(migration.Stops)
			migration.Stops = append(migration.Stops, protocol.StopGroup{LastNumber: statement.LastNumber, FinalHash: finalHash, Signers: protocol.NewBitmap(int(epoch.CheckerCount))})
		}
		for _, checker := range statement.Checkers {
			migration.Stops[index].Signers.Set(checker)
		}
	}
	var err error
	if migration.StopSignature, err = aggregateSignatures(epoch.Scheme, signatures); err != nil {
		return nil, nil, err
	}
	plan := *file
	plan.Migration = migration
	migrated, err := plan.Open()
	return &plan, migrated, err
}

// LoadPlan reads and verifies a plan.
func LoadPlan(path string) (*protocol.Chain, error) {
	_, chain, err := genesis.Load(path)
	if err == nil && chain.GetMigration() == nil {
		return nil, fmt.Errorf("%s is a genesis without a migration; pass the file that 'migrate plan' wrote", path)
	}
	return chain, err
}
