package client_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

func TestKeyWithAQueuedDepositGetsNoSecondOne(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		request := client.BondRequest{NodeKey: protocol.NewPrivateKey([32]byte{1}), CheckerKeys: []*bls.SecretKey{bls.DeriveSecretKey([32]byte{2})}}
		bondCheckers := func(owner, round uint64) ([]client.Bonding, error) {
			light, err := client.Open(f.ctx, client.Config{GenesisHash: f.Chain.ID, Endpoints: f.ListURLs(), Store: &client.MemoryStore{}})
			f.requireSuccess(err)
			sender, err := light.OpenSender(f.ctx, protocol.DeriveTestAccountKey(owner), client.SenderOptions{})
			f.requireSuccess(err)
			defer sender.Close()
			request.Round = round
			return light.BondCheckers(f.ctx, sender, request)
		}
		// A deposit that names the key without its signature blocks nothing.
		forged := f.NewDeposit(5, testchain.BondAmount, 0)
		forged.SetDeposit(protocol.Deposit{CheckerKey: request.CheckerKeys[0].PublicKey().Bytes()})
		forged.Sign(f.Chain.ID, protocol.DeriveTestAccountKey(5))
		f.AddBlock(forged)
		first, err := bondCheckers(0, 0)
		f.requireSuccess(err)
		for nonce := range uint64(120) {
			f.AddBlock(f.NewDeposit(6, testchain.BondAmount, nonce))
		}
		if repeated, err := bondCheckers(0, 1); err != nil || repeated[0].Deposit.ID != first[0].Deposit.ID {
			t.Errorf("another round gives %+v and the error %v, expected the first deposit", repeated, err)
		}
		if _, err := bondCheckers(1, 0); !errors.Is(err, protocol.ErrInvalid) {
			t.Errorf("another owner gets the error %v, expected ErrInvalid", err)
		}
		testapi.SetBehavior(testapi.Refuse(api.CodeNotFound), f.Producers...)
		if _, err := bondCheckers(1, 0); !errors.Is(err, client.ErrKeysUnchecked) {
			t.Errorf("without a producer the error is %v, expected ErrKeysUnchecked", err)
		}
		request.AllowUnchecked, request.CheckerKeys[0] = true, bls.DeriveSecretKey([32]byte{3})
		_, err = bondCheckers(1, 0)
		f.requireSuccess(err)
		if count := f.GetLatestBlock().Accounts[protocol.GetTreasuryAddress().TrieKey()].Nonce; count != 123 {
			t.Errorf("%d deposits executed, expected 123", count)
		}
	})
}

func TestKeyWithADoubleVoteGetsNoDeposit(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		evidence := &protocol.Evidence{Kind: protocol.EvidenceDoubleVote}
		header := f.GetLatestBlock().Header
		for side := range evidence.Headers {
			header.TimestampMS++
			evidence.Headers[side] = *f.Seal(header)
			evidence.Votes[side] = f.Vote(&evidence.Headers[side], protocol.ListSet{}, 0, []uint32{3})
		}
		f.requireSuccess(f.PutEvidence(evidence))
		light, err := client.Open(f.ctx, f.config)
		f.requireSuccess(err)
		_, err = light.RefreshLatestCertificate(f.ctx)
		f.requireSuccess(err)
		for checker, isGuilty := range map[uint32]bool{2: false, 3: true} {
			err := client.CheckNoEvidence(light, f.ctx, map[protocol.BLSKey]bool{f.Chain.GetGenesisEpoch().GetCheckerKey(checker): true})
			if (err != nil) != isGuilty || isGuilty && !strings.Contains(fmt.Sprint(err), "voted twice") {
				t.Errorf("checker %d has the error %v", checker, err)
			}
		}
	})
}

func TestDepositIsOneOrderAtAnyBondAmount(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newVersion3Fixture(t)
		request, sender := f.newDepositRequest(0, 0), f.openSender(client.SenderOptions{})
		first, err := sender.Send(f.ctx, request)
		f.requireSuccess(err)
		request.Amount *= 2
		if repeated, err := sender.Send(f.ctx, request); err != nil || repeated.ID != first.ID {
			t.Errorf("the repeat is transfer %s with the error %v, expected %s", repeated.ID, err, first.ID)
		}
	})
}
