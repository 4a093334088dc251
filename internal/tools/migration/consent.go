// Package migration collects the signatures with which a chain moves to protocol version 3, and assembles its plan.
package migration

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	consentFormat = "bucketchain/migration-consent/v1"
	consentSuffix = ".consent.json"
)

// Consent is one node's signature of configuration 0: by all checkers of a host, or by a producer's seal share.
type Consent struct {
	Format    string                 `json:"format"`
	ChainID   protocol.Hash          `json:"chain_id"`
	NodeName  string                 `json:"node"`
	Settings  protocol.EpochSettings `json:"settings"`
	Signature protocol.Signature     `json:"signature"`
}

func buildMessage(chain *protocol.Chain, settings *protocol.EpochSettings) []byte {
	return protocol.BuildConfigurationMessage(chain.ID, chain.NewFirstConfiguration(settings).Hash())
}

// CheckChain returns an error unless chain can still migrate.
func CheckChain(chain *protocol.Chain) error {
	if chain.GetFirstEpochState() != nil {
		return fmt.Errorf("chain %s already has protocol version 3", chain.ID)
	}
	return nil
}

// SignConsent signs valid settings with the keys of member. The signature restricts no vote, so the node may be running.
// The member then refuses a plan with other settings.
func SignConsent(member *node.Member, settings *protocol.EpochSettings) (*Consent, error) {
	if err := member.SaveSignedSettings(member.Chain.NewFirstConfiguration(settings).Hash()); err != nil {
		return nil, err
	}
	consent, message := &Consent{Format: consentFormat, ChainID: member.Chain.ID, NodeName: member.Keys.Name, Settings: *settings}, buildMessage(member.Chain, settings)
	if member.Keys.Role == api.RoleProducer {
		consent.Signature = member.Keys.SealShare.Sign(message)
	} else {
		consent.Signature = member.GetKeyring().Keys.Sign(message, member.Chain.GetGenesisEpoch().AppendCheckers(nil, member.Index))
	}
	return consent, nil
}

// Save writes NAME.consent.json in directory, and returns its path.
func (c *Consent) Save(directory string) (string, error) {
	path := filepath.Join(directory, c.NodeName+consentSuffix)
	if err := durablefile.CreateDirectory(directory, 0o755); err != nil {
		return "", err
	}
	return path, durablefile.Replace(path, durablefile.Public, durablefile.JSON{Value: c})
}

// verifiedConsent has checkers for a host, and otherwise the index of a producer.
type verifiedConsent struct {
	Consent
	checkers []uint32
	producer int
}

func loadConsent(path string, chain *protocol.Chain) (*verifiedConsent, error) {
	consent, epoch := &verifiedConsent{}, chain.GetGenesisEpoch()
	if err := durablefile.ReadJSON(path, consentFormat, &consent.Consent); err != nil {
		return nil, err
	}
	host := slices.IndexFunc(epoch.Hosts, func(host protocol.Host) bool { return host.Name == consent.NodeName })
	consent.producer = slices.IndexFunc(epoch.Producers, func(producer protocol.Producer) bool { return producer.Name == consent.NodeName })
	if consent.ChainID != chain.ID || host < 0 && consent.producer < 0 {
		return nil, fmt.Errorf("%s is from node %.64q of chain %s, expected a node of chain %s", path, consent.NodeName, consent.ChainID, chain.ID)
	}
	if err := chain.CheckEpochSettings(&consent.Settings); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	message := buildMessage(chain, &consent.Settings)
	if host >= 0 {
		consent.checkers = epoch.AppendCheckers(nil, host)
	}
	if host >= 0 && epoch.VerifyCheckerSignature(consent.Signature, protocol.SignerGroup{Message: message, Checkers: consent.checkers}) != nil ||
		host < 0 && !epoch.Scheme.VerifySealShare(message, protocol.SealShare{Producer: consent.producer, Signature: consent.Signature}) {
		return nil, fmt.Errorf("%s: %w: the signature is not that of %q for these settings", path, protocol.ErrInvalid, consent.NodeName)
	}
	return consent, nil
}

// LoadConfiguration verifies every NAME.consent.json in directory, and combines them. All must have the same settings.
func LoadConfiguration(directory string, chain *protocol.Chain) (*protocol.SignedConfiguration, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return !strings.HasSuffix(entry.Name(), consentSuffix) })
	if len(entries) == 0 {
		return nil, fmt.Errorf("%s has no NAME%s; 'migrate sign' writes them", directory, consentSuffix)
	}
	consents, errs := make([]*verifiedConsent, len(entries)), make([]error, len(entries))
	parallel.RunEach(len(entries), 1, func(index int) {
		consents[index], errs[index] = loadConsent(filepath.Join(directory, entries[index].Name()), chain)
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return combineConsents(chain, consents)
}

func combineConsents(chain *protocol.Chain, consents []*verifiedConsent) (_ *protocol.SignedConfiguration, err error) {
	epoch, isCounted := chain.GetGenesisEpoch(), map[string]bool{}
	signed := &protocol.SignedConfiguration{Configuration: *chain.NewFirstConfiguration(&consents[0].Settings)}
	signed.Quorum.Signers = protocol.NewBitmap(int(epoch.CheckerCount))
	var shares []protocol.SealShare
	var signatures []protocol.Signature
	for _, consent := range consents {
		switch {
		case chain.NewFirstConfiguration(&consent.Settings).Hash() != signed.Configuration.Hash():
			return nil, fmt.Errorf("%q and %q signed different settings; repeat 'migrate sign' with the same flags", consents[0].NodeName, consent.NodeName)
		case isCounted[consent.NodeName]:
		case consent.checkers == nil:
			shares = append(shares, protocol.SealShare{Producer: consent.producer, Signature: consent.Signature})
		default:
			signatures = append(signatures, consent.Signature)
			for _, checker := range consent.checkers {
				signed.Quorum.Signers.Set(checker)
			}
		}
		isCounted[consent.NodeName] = true
	}
	if count := len(signed.Quorum.Signers.Indexes()); count < epoch.PoolQuorum() || len(shares) < epoch.ProducerQuorum() {
		return nil, fmt.Errorf("%d checkers and %d producers signed the settings, and %d and %d are needed", count, len(shares), epoch.PoolQuorum(), epoch.ProducerQuorum())
	}
	if signed.Seal, err = epoch.Scheme.CombineSealShares(shares[:epoch.ProducerQuorum()]); err != nil {
		return nil, err
	}
	signed.Quorum.Signature, err = aggregateSignatures(epoch.Scheme, signatures)
	return signed, err
}

func aggregateSignatures(scheme protocol.Scheme, signatures []protocol.Signature) (_ protocol.Signature, err error) {
	points := make([]protocol.Point, len(signatures))
	for index, signature := range signatures {
		if points[index], err = scheme.DecodeSignature(signature); err != nil {
			return protocol.Signature{}, err
		}
	}
	return scheme.EncodeSignature(scheme.Aggregate(points)), nil
}
