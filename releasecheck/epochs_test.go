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
		"ordinary":         {transfer{amount: 5, fee: 2}, []byte{resultExecuted}, account{true, 2, 0, 0}},
		"to the treasury":  {transfer{recipient: treasury, amount: 5, fee: 2}, failed(2), account{true, 2, 0, 0}},
		"deposit":          {transfer{form: formDeposit, recipient: treasury, amount: bondAmount, fee: 2}, []byte{resultExecuted}, account{true, bondAmount + 2, 1, 0}},
		"wrong deposit":    {transfer{form: formDeposit, recipient: treasury, amount: 5}, failed(0), account{}},
		"sponsored":        {transfer{form: formSponsored, fields: sponsor[:], amount: genesisBalance, fee: 2}, []byte{resultExecuted}, account{true, 2, 0, 0}},
		"unfunded sponsor": {transfer{form: formSponsored, fields: sponsor[:], amount: 5, fee: genesisBalance + 1}, failed(genesisBalance), account{true, genesisBalance, 0, 0}},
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

func TestPoolFollowsRecordsAndOnlyExitsMayChangeIt(t *testing.T) {
	genesis, settings := newFixture(0).genesisPool, &epochSettings{MinCommitteeSize: fixtureCheckerCount / 2}
	newKey := genesis.members[0].key.Serialize()
	next, err := genesis.applyChanges(&epoch{settings: settings, removed: []uint32{1}, added: []addition{{3, newKey}}}, 2)
	if err != nil || next.members[1].founderIndex != 2 || next.members[3].founderIndex != -1 || next.members[4].founderIndex != 4 || next.BucketCount != 2 {
		t.Fatalf("the pool is %+v with error %v, expected founder 1 replaced by a checker at index 3", next, err)
	}
	for name, e := range map[string]epoch{
		"above the churn limit": {removed: []uint32{1, 2}}, "removed out of range": {removed: []uint32{fixtureCheckerCount}},
		"added out of range": {added: []addition{{fixtureCheckerCount + 1, newKey}}}, "invalid key": {added: []addition{{0, make([]byte, publicKeySize)}}},
	} {
		e.settings = settings
		if _, err := genesis.applyChanges(&e, 2); err == nil {
			t.Errorf("%s: the record is accepted", name)
		}
	}
	for name, test := range map[string]struct {
		removed        []uint32
		violationCount int
	}{"exited bond": {[]uint32{5}, 0}, "another bond": {[]uint32{6}, 1}, "no bond": {nil, 1}} {
		last := epoch{index: 4, firstNumber: 9, settings: settings, removed: test.removed}
		if last.pool, err = genesis.applyChanges(&last, 2); err != nil || int(last.pool.BucketCount) != 2-len(test.removed) {
			t.Fatalf("%s: the pool is %+v with error %v", name, last.pool, err)
		}
		var result promiseResult
		checkExits(&analysis{Record: &Record{ExitedBonds: []int{5}}, network: &network{genesisPool: genesis, epochs: []epoch{{index: 1, pool: genesis}, last}}}, &result)
		if result.ViolationCount != test.violationCount {
			t.Errorf("removing %s gives the violations %v, expected %d", name, result.Violations, test.violationCount)
		}
	}
}
