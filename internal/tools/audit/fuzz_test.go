package audit

import (
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

func openFuzzStore(f *testing.F) *followStore {
	store, err := openFollowStore(f.TempDir(), network.Chain.ID, slog.New(slog.DiscardHandler))
	requireSuccess(f, err)
	f.Cleanup(func() { requireSuccess(f, store.Close()) })
	return store
}

func FuzzDamagedRecordGivesNoWrongAccount(f *testing.F) {
	store, l, key, expected := openFuzzStore(f), newLedger(), trie.Key{1}, trie.Account{Balance: 2, Nonce: 3}
	l.setAccount(key, expected)
	requireSuccess(f, store.replaceLedger(f.Context(), l, &protocol.Header{}))
	f.Add(appendLeaf(nil, key, expected))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, record []byte) {
		requireSuccess(t, store.Write(storage.Entry{Key: makeRecordKey(store.position.FirstSequence), Value: record}))
		loaded, err := store.loadLedger(t.Context())
		if account, _ := loaded.getAccount(key); err == nil && (account != expected || loaded.accountCount != 1) {
			t.Fatalf("account is %+v among %d, expected only %+v", account, loaded.accountCount, expected)
		}
	})
}

func FuzzStreamEventsNameNoHonestMember(f *testing.F) {
	logger, block := slog.New(slog.DiscardHandler), network.BuildBlock(network.GenesisBlock, payment)
	options := &FollowOptions{Options: Options{Chain: network.Chain}, Metrics: prometheus.NewRegistry(), Logger: logger}
	findings := &findingSet{chain: network.Chain, store: openFuzzStore(f), logger: logger}
	requireSuccess(f, findings.loadFindings(options.Metrics))
	followEpochs(f.Context(), &options.Options)
	reader, endpoint := newFollower(options, findings), &source{Endpoint: client.NewEndpoint("", nil)}
	f.Add(protocol.Encode(block.Certificate))
	f.Add(protocol.Encode(block.BuildFraudProof(0)))
	f.Add(protocol.Encode(&protocol.Evidence{Kind: protocol.EvidenceDoubleSeal, Headers: [2]protocol.SealedHeader{*block.Sealed, *block.Sealed}}))
	f.Add(protocol.Encode(network.ConfirmList(network.ProposeList(0, 0, payment))))
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = reader.addCertificate(t.Context(), endpoint, api.Certificate{Certificate: data})
		_ = reader.addFraudProof(endpoint, api.FraudProof{Proof: data})
		_ = reader.addEvidence(endpoint, api.Evidence{Evidence: data})
		_ = reader.addList(endpoint, api.InclusionList{List: data})
		if len(findings.findings) > 0 {
			t.Fatalf("findings are %+v, expected none", findings.findings)
		}
	})
}
