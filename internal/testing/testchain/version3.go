package testchain

import (
	"crypto/sha256"
	"fmt"
	"math"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

const (
	// BondAmount is the amount of a deposit.
	BondAmount = 1000
	// FirstPayoutAccount is the index of the derived test account that receives the share of producer 0.
	FirstPayoutAccount = 9000
)

// NewEpochSettings returns the settings of a test chain: BondAmount, 2 unbonding epochs, and otherwise the defaults.
func NewEpochSettings(spec *protocol.Spec, duration time.Duration) *protocol.EpochSettings {
	settings := protocol.NewDefaultEpochSettings()
	settings.EpochDurationMS, settings.UnbondingEpochs, settings.BondAmount = uint64(duration.Milliseconds()), 2, BondAmount
	settings.MinCommitteeSize = spec.GetDefaultMinCommitteeSize()
	for index := range uint64(len(spec.Producers)) {
		settings.PayoutAddresses = append(settings.PayoutAddresses, GetAddress(FirstPayoutAccount+index))
	}
	return &settings
}

// Migrate returns a copy of a network of version 1 or 2 that has moved to version 3 after the block last.
func (n *Network) Migrate(last *Block, epochDuration time.Duration) *Network {
	migrated, genesis, epoch := *n, *n.Genesis, n.Chain.GetGenesisEpoch()
	configuration := genesis.Spec.NewFirstConfiguration(NewEpochSettings(&genesis.Spec, epochDuration))
	stop := n.SignQuorum(epoch.BuildStopMessage(last.Header.Number, last.Header.Hash()), n.ListCheckers())
	genesis.Migration = &protocol.Migration{
		Last: *last.Certificate, Stops: []protocol.StopGroup{{LastNumber: last.Header.Number, FinalHash: last.Header.Hash(), Signers: stop.Signers}}, StopSignature: stop.Signature,
		Configuration: *n.SignConfiguration(configuration),
	}
	migrated.Genesis, migrated.Chain = &genesis, requireValue(genesis.Open())
	return &migrated
}

// SignConfiguration signs a configuration with the same producers by every key.
func (n *Network) SignConfiguration(configuration *protocol.Configuration) *protocol.SignedConfiguration {
	message := protocol.BuildConfigurationMessage(n.Chain.ID, configuration.Hash())
	return &protocol.SignedConfiguration{Configuration: *configuration, Quorum: n.SignQuorum(message, n.ListCheckers()), Seal: n.signWithShares(message)}
}

// NewSponsoredTransfer is NewTransfer with a fee that the derived test account sponsor pays.
func (n *Network) NewSponsoredTransfer(sender, recipient, amount, nonce, sponsor, fee uint64) protocol.Transfer {
	transfer, sponsorKey := protocol.Transfer{Recipient: GetAddress(recipient), Amount: amount, Fee: fee, Nonce: nonce, Expiry: math.MaxUint64}, protocol.DeriveTestAccountKey(sponsor)
	transfer.SetSponsor(sponsorKey.PublicKey())
	transfer.Sign(n.Chain.ID, protocol.DeriveTestAccountKey(sender))
	if err := transfer.SignAsSponsor(n.Chain.ID, sponsorKey); err != nil {
		panic(err)
	}
	return transfer
}

// NewDeposit returns a deposit of amount whose keys derive from sender and nonce. It executes only with BondAmount.
func (n *Network) NewDeposit(sender, amount, nonce uint64) protocol.Transfer {
	owner, entropy := protocol.DeriveTestAccountKey(sender), sha256.Sum256(fmt.Appendf(nil, "deposit/%d/%d", sender, nonce))
	transfer := protocol.Transfer{Recipient: protocol.GetTreasuryAddress(), Amount: amount, Fee: n.Chain.MinFee, Nonce: nonce, Expiry: math.MaxUint64}
	transfer.SetDeposit(protocol.NewDeposit(n.Chain.ID, owner.PublicKey(), protocol.NewPrivateKey(entropy), bls.DeriveSecretKey(entropy)))
	transfer.Sign(n.Chain.ID, owner)
	return transfer
}
