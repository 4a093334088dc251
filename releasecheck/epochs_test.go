package main

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"testing"
)

func TestFirstEpochOfThePublishedVectorsDecodesAndNamesItself(t *testing.T) {
	var vectors struct {
		EpochProofs [][]byte `json:"epoch_proofs"`
	}
	data, err := os.ReadFile("../protocol/testdata/version_3_vectors.json")
	if err != nil || json.Unmarshal(data, &vectors) != nil {
		t.Fatal(err)
	}
	e, err := decodeAll(vectors.EpochProofs[0], readEpochProof)
	if h := decodeHeader(e.certificate); err != nil || e.index != 1 || e.settings.BondAmount == 0 || !(&network{epochs: []epoch{e}}).namesEpoch(&h) || (&network{}).namesEpoch(&h) {
		t.Errorf("the epoch is %+v with error %v", e, err)
	}
}

func TestVersion3MovesEveryFeeAndStakeToTheTreasury(t *testing.T) {
	const bondAmount = 50
	sender, sponsor, treasury := getPublicKey(deriveAccountKey(0)), getPublicKey(deriveAccountKey(1)), computeAddress(treasuryKey)
	failed := func(fee uint64) []byte { return append([]byte{resultFailedWithFee}, encodeU64(fee)...) }
	for name, test := range map[string]struct {
		transfer
		result   []byte
		treasury account
	}{
		"ordinary":         {transfer{amount: 5, fee: 2}, []byte{resultExecuted}, account{true, 2, 0}},
		"to the treasury":  {transfer{recipient: treasury, amount: 5, fee: 2}, failed(2), account{true, 2, 0}},
		"deposit":          {transfer{form: formDeposit, recipient: treasury, amount: bondAmount, fee: 2}, []byte{resultExecuted}, account{true, bondAmount + 2, 1}},
		"wrong deposit":    {transfer{form: formDeposit, recipient: treasury, amount: 5}, failed(0), account{}},
		"sponsored":        {transfer{form: formSponsored, fields: sponsor[:], amount: genesisBalance, fee: 2}, []byte{resultExecuted}, account{true, 2, 0}},
		"unfunded sponsor": {transfer{form: formSponsored, fields: sponsor[:], amount: 5, fee: genesisBalance + 1}, failed(genesisBalance), account{true, genesisBalance, 0}},
	} {
		l := createGenesisLedger(2)
		test.senderKey, test.expiry = sender, 1
		if _, result := l.executeVersion3(&test.transfer, Hash{1}, 1, bondAmount); !bytes.Equal(result, test.result) || l.root.getAccount(computeTrieKey(treasury)) != test.treasury {
			t.Errorf("%s: the result is %x and the treasury %+v", name, result, l.root.getAccount(computeTrieKey(treasury)))
		}
	}
}

func TestPayoutsAreValidOnlyAsTheirEpochRequires(t *testing.T) {
	payout := transfer{senderKey: treasuryKey, recipient: Hash{7}, amount: 3, expiry: 5, form: formPayout, signature: make([]byte, 64)}
	n := &network{epochs: []epoch{{firstNumber: 5, payoutsHash: hashTagged(tagPayouts, slices.Concat(encodeU32(1), payout.recipient[:], encodeU64(3)))}}}
	larger, later := payout, payout
	larger.amount, later.expiry = 4, 6
	for index, b := range []block{
		{header: header{number: 5}, transfers: []transfer{payout}}, {header: header{number: 5}}, {header: header{number: 5}, transfers: []transfer{larger}}, {header: header{number: 6}, transfers: []transfer{later}},
	} {
		if _, isValid := n.countPayouts(&b); isValid != (index == 0) {
			t.Errorf("block %d is valid: %t", index, isValid)
		}
	}
}

func TestSettingsOfAGenesisFileDecode(t *testing.T) {
	var settings epochSettings
	if err := json.Unmarshal([]byte(`{"bond_amount": "7", "payout_addresses": ["`+Hash{1}.String()+`"]}`), &settings); err != nil || settings.BondAmount != 7 || settings.PayoutAddresses[0] != (Hash{1}) {
		t.Errorf("the settings are %+v with error %v", settings, err)
	}
}
