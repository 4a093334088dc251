package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
)

// This file follows the epochs of version 3. No run changes the configuration, so a record that does is an error.

const maxChurnCount = 328

var treasuryKey = hashTagged(tagTreasury)

// epochSettings are the values of a configuration besides the genesis keys and parameters.
type epochSettings struct {
	EpochDurationMS  uint64 `json:"epoch_duration_ms"`
	UnbondingEpochs  uint64 `json:"unbonding_epochs"`
	BondAmount       uint64 `json:"bond_amount,string"`
	ProducerShare    uint64 `json:"producer_share"`
	MinCommitteeSize uint64 `json:"min_committee_size"`
	PayoutAddresses  []Hash `json:"payout_addresses"`
	Unit             struct {
		Name     string `json:"name"`
		Decimals uint8  `json:"decimals"`
	} `json:"unit"`
}

func (n *network) encodeConfiguration(settings *epochSettings) ([]byte, error) {
	if len(settings.PayoutAddresses) != len(n.Spec.Producers) {
		return nil, errors.New("the configuration does not have one payout address for each producer")
	}
	encoded := slices.Concat([]byte{3}, encodeU64(0))
	for _, value := range []uint32{n.BucketCount, n.MaxDraws, n.BlockIntervalMS, n.MaxClockDriftMS, n.MaxBlockTransactions, n.MaxPayloadSize, n.ListAuthorCount, n.MaxListTransactions} {
		encoded = append(encoded, encodeU32(value)...)
	}
	encoded = slices.Concat(encoded, encodeU64(n.MinFee), n.sealKey.Serialize(), encodeU32(uint32(len(n.Spec.Producers))))
	for index, producer := range n.Spec.Producers {
		shareKey, err := hex.DecodeString(producer.SealShareKey)
		if err != nil {
			return nil, err
		}
		encoded = slices.Concat(encoded, encodeBytes([]byte(producer.Name)), producer.NodeKey[:], shareKey, settings.PayoutAddresses[index][:])
	}
	for _, value := range []uint64{settings.EpochDurationMS, settings.UnbondingEpochs, settings.BondAmount, settings.ProducerShare, settings.MinCommitteeSize} {
		encoded = append(encoded, encodeU64(value)...)
	}
	return slices.Concat(encoded, encodeBytes([]byte(settings.Unit.Name)), []byte{settings.Unit.Decimals}), nil
}

func readConfiguration(d *decoder) *epochSettings {
	settings := &epochSettings{}
	d.readFixed(1 + 8 + 8*4 + 8 + publicKeySize)
	settings.PayoutAddresses = readList(d, 64, func(d *decoder) Hash {
		d.readBytes(64)
		d.readFixed(32 + publicKeySize)
		return d.readHash()
	})
	settings.EpochDurationMS, settings.UnbondingEpochs, settings.BondAmount, settings.ProducerShare, settings.MinCommitteeSize = d.readU64(), d.readU64(), d.readU64(), d.readU64(), d.readU64()
	settings.Unit.Name, settings.Unit.Decimals = string(d.readBytes(8)), d.readU8()
	return settings
}

type epoch struct {
	hash, previousHash, payoutsHash Hash
	index, firstNumber, timestampMS uint64
	// configuration is nil in the record of every epoch but the first.
	configuration []byte
	settings      *epochSettings
	removed       []uint32
	added         []addition
	// pool is set once the epoch is proven.
	pool *pool
	// certificate is the encoded one of the proof.
	certificate []byte
}

func readEpochProof(d *decoder) (e epoch) {
	readCertificate(d)
	start := d.offset
	e.certificate, e.previousHash, e.index, e.firstNumber, e.timestampMS = d.getBytesSince(0), d.readHash(), d.readU64(), d.readU64(), d.readU64()
	if d.readBool() {
		configurationStart := d.offset
		e.settings = readConfiguration(d)
		e.configuration = d.getBytesSince(configurationStart)
	}
	e.removed = readList(d, maxChurnCount, (*decoder).readU32)
	e.added = readList(d, maxChurnCount, func(d *decoder) addition { return addition{d.readU32(), d.readFixed(publicKeySize)} })
	d.require((e.settings != nil) == (e.index == 1), "no change of the configuration")
	d.readHash() // table_hash
	e.payoutsHash = d.readHash()
	e.hash = hashTagged(tagEpoch, d.getBytesSince(start))
	return e
}

// addEpochs verifies the proofs of all nodes, which must agree.
func (n *network) addEpochs(proofs [][]byte) error {
	var epochs []epoch
	for _, proof := range proofs {
		e, err := decodeAll(proof, readEpochProof)
		if err != nil {
			return fmt.Errorf("epoch proof: %w", err)
		}
		epochs = append(epochs, e)
	}
	slices.SortStableFunc(epochs, func(a, b epoch) int { return cmp.Compare(a.index, b.index) })
	for _, e := range epochs {
		if err := n.addEpoch(e); err != nil {
			return fmt.Errorf("epoch %d: %w", e.index, err)
		}
	}
	return nil
}

func (n *network) addEpoch(e epoch) error {
	c, _, err := n.verifyCertificate(e.certificate)
	switch {
	case err != nil:
		return err
	case e.index == 0 || e.index > uint64(len(n.epochs))+1:
		return fmt.Errorf("no node proves epoch %d", len(n.epochs)+1)
	case e.index <= uint64(len(n.epochs)) && e.hash != n.epochs[e.index-1].hash:
		return errors.New("nodes prove two records")
	case e.index == 1:
		expected, err := n.encodeConfiguration(e.settings)
		isPinned := n.configuration == nil || e.firstNumber == 1 && bytes.Equal(e.configuration, n.configuration)
		if err != nil || !isPinned || len(e.removed)+len(e.added) > 0 || !bytes.Equal(e.configuration, expected) || e.previousHash != n.chainID || !c.isVersion3 || c.registryHash != e.hash || c.number < e.firstNumber {
			return errors.New("the record changes the genesis, or no certificate names it")
		}
	default:
		previous := &n.epochs[e.index-2]
		if e.settings = previous.settings; e.previousHash != previous.hash || c.registryHash != previous.hash || c.nextEpochHash != e.hash ||
			c.number < previous.firstNumber || c.number >= e.firstNumber || e.timestampMS < previous.timestampMS+e.settings.EpochDurationMS {
			return errors.New("the previous epoch does not announce the record, or ends early")
		}
	}
	if e.index > uint64(len(n.epochs)) {
		if e.pool, err = n.getPool(e.firstNumber).applyChanges(&e, n.BucketCount); err != nil {
			return err
		}
		n.epochs = append(n.epochs, e)
	}
	return nil
}

// findEpoch returns nil for a number before version 3.
func (n *network) findEpoch(number uint64) *epoch {
	for index := len(n.epochs) - 1; index >= 0; index-- {
		if n.epochs[index].firstNumber <= number {
			return &n.epochs[index]
		}
	}
	return nil
}

// namesEpoch reports whether h has the version and the hash of its number's epoch.
func (n *network) namesEpoch(h *header) bool {
	if e := n.findEpoch(h.number); e != nil {
		return h.isVersion3 && h.registryHash == e.hash
	}
	return !h.isVersion3 && h.registryHash == n.Spec.RegistryHash && n.configuration == nil
}

// countPayouts returns the count of payouts at the start of b, and whether they are exactly those that its epoch requires.
func (n *network) countPayouts(b *block) (count int, isValid bool) {
	var encoded []byte
	for ; count < len(b.transfers) && b.transfers[count].form == formPayout; count++ {
		t := &b.transfers[count]
		expected := transfer{senderKey: treasuryKey, recipient: t.recipient, amount: t.amount, nonce: uint64(count), expiry: b.number, form: formPayout, signature: make([]byte, 64)}
		if !bytes.Equal(t.encodeSigned(), expected.encodeSigned()) {
			return count, false
		}
		encoded = slices.Concat(encoded, t.recipient[:], encodeU64(t.amount))
	}
	if e := n.findEpoch(b.number); e != nil && e.firstNumber == b.number {
		return count, hashTagged(tagPayouts, encodeU32(uint32(count)), encoded) == e.payoutsHash
	}
	return count, count == 0
}

// fetchEpochs reads every epoch proof of node. A chain before version 3 has none.
func (r *recorder) fetchEpochs(ctx context.Context, node int) {
	for index, hasMore := 1, true; hasMore; {
		var body struct {
			Epochs  []struct{ Proof []byte }
			HasMore bool `json:"has_more"`
		}
		r.sendRequest(ctx, request{node: node, route: "/v1/epochs", suffix: fmt.Sprint("?from=", index)}, &body)
		r.updateRecord(func(record *Record) {
			for _, served := range body.Epochs {
				record.EpochProofs = append(record.EpochProofs, served.Proof)
			}
		})
		index, hasMore = index+len(body.Epochs), body.HasMore && len(body.Epochs) > 0
	}
}
