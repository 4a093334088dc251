package protocol_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// getFullNetwork returns 20,000 checkers in 100 buckets, with a sealed first block.
var getFullNetwork = sync.OnceValues(func() (*testchain.Network, *protocol.SealedHeader) {
	options := testchain.NewOptions()
	options.Parameters, options.ProducerCount = protocol.NewDefaultParameters(), 8
	network := testchain.New(options)
	return network, network.BuildBlock(network.GenesisBlock).Sealed
})

func TestFullSizeQuorumsAreExact(t *testing.T) {
	network, sealed := getFullNetwork()
	committee, all := network.Chain.GetGenesisEpoch().NewCommittees(sealed.Seed()).Draw(0).Committee(57), network.ListCheckers()
	var everyBackup []protocol.Backup
	for bucket := range uint32(100) {
		everyBackup = append(everyBackup, testchain.NewBackup(bucket, 1, 200, 200))
	}
	for _, test := range []struct {
		signers       []uint32
		backups       []protocol.Backup
		expectedError string
	}{
		{excludeMembers(network, committee, 66), nil, ""},
		{excludeMembers(network, committee, 67), nil, "bucket 57: verification failed: 133 of 200"},
		{excludeMembers(network, committee, 200), []protocol.Backup{testchain.NewBackup(57, 5, 134, 200)}, ""},
		{all, []protocol.Backup{testchain.NewBackup(57, 5, 133, 200)}, "bucket 57: draw 5: verification failed: 133 of 200"},
		{all[:13_334], everyBackup, ""},
		{all[:13_333], everyBackup, "pool quorum: verification failed: 13333 of 20000"},
	} {
		err := network.Chain.VerifyCertificate(network.Certify(sealed, nil, test.signers, test.backups...))
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%d signers and %d backups: error is %v, expected %q", len(test.signers), len(test.backups), err, test.expectedError)
		}
	}
}

func TestFullSizeDownloadsFitAPhone(t *testing.T) {
	network, sealed := getFullNetwork()
	var set protocol.ListSet
	for index := range byte(protocol.MaxListAuthorCount) {
		set = append(set, protocol.Hash{index})
	}
	if size := len(protocol.Encode(network.Certify(sealed, set, network.ListCheckers()))); size > 4000 {
		t.Errorf("certificate has %d bytes, expected at most 4000", size)
	}
	if size := len(protocol.Encode(network.Genesis.Light())); size > 2_000_000 {
		t.Errorf("light genesis has %d bytes, expected at most 2000000", size)
	}
}

func TestOneDrawAdmitsNoBackup(t *testing.T) {
	options := testchain.NewOptions()
	options.MaxDraws = 1
	network := testchain.New(options)
	certificate := network.BuildBlock(network.GenesisBlock).Certificate
	requireNoError(t, network.Chain.VerifyCertificate(certificate))
	certificate.Backups = []protocol.Backup{testchain.NewBackup(0, 1, 15, 15)}
	_, err := network.Chain.TallyCertificate(certificate)
	requireError(t, err, protocol.ErrInvalid)
}

func TestSummedKeySignatureEqualsTheAggregate(t *testing.T) {
	f := getFixture()
	message, checkers := []byte("message"), []uint32{3, 9, 40}
	var points []protocol.Point
	for _, checker := range checkers {
		point, err := f.Chain.GetGenesisEpoch().Scheme.DecodeSignature(f.PoolKeys.Sign(message, []uint32{checker}))
		requireNoError(t, err)
		points = append(points, point)
	}
	if f.Chain.GetGenesisEpoch().Scheme.EncodeSignature(f.Chain.GetGenesisEpoch().Scheme.Aggregate(points)) != f.PoolKeys.Sign(message, checkers) {
		t.Fatal("the signature of the summed key differs from the aggregate")
	}
}

// A seal that depended on the choice of shares would let producers grind the seed.
func TestEveryQuorumOfSharesGivesOneSealAndFewerGiveNone(t *testing.T) {
	network, sealed := getFullNetwork()
	message := network.Chain.BuildSealMessage(sealed.Header.Hash())
	var shares []protocol.SealShare
	for producer, key := range network.SealKeys {
		shares = append(shares, protocol.SealShare{Producer: producer, Signature: key.Sign(message)})
		if !network.Chain.GetGenesisEpoch().Scheme.VerifySealShare(message, shares[producer]) {
			t.Fatalf("share %d does not verify", producer)
		}
	}
	for first := range shares {
		for second := range first {
			quorum := slices.DeleteFunc(slices.Clone(shares), func(share protocol.SealShare) bool { return share.Producer == first || share.Producer == second })
			seal, err := network.Chain.GetGenesisEpoch().Scheme.CombineSealShares(quorum)
			requireNoError(t, err)
			partial, err := network.Chain.GetGenesisEpoch().Scheme.CombineSealShares(quorum[1:])
			requireNoError(t, err)
			if seal != sealed.Seal || partial == sealed.Seal {
				t.Fatalf("without producers %d and %d, 6 shares give another seal or 5 give the seal", first, second)
			}
		}
	}
}

func TestHeightFollowsTheParentOrAVoidWithThatParent(t *testing.T) {
	f := getFixture()
	parent, header := f.blocks[1].Certificate, f.blocks[2].Header
	requireNoError(t, f.Chain.CheckSuccession(&header, parent, nil))
	requireError(t, f.Chain.CheckSuccession(&header, f.buildBackedCertificate(), nil), protocol.ErrInvalid)
	void := f.Void(&header)
	header.Height++
	requireError(t, f.Chain.CheckSuccession(&header, parent, nil), protocol.ErrInvalid)
	requireNoError(t, f.Chain.CheckSuccession(&header, parent, void))
	void.ParentHash[0] ^= 1
	requireError(t, f.Chain.CheckSuccession(&header, parent, void), protocol.ErrInvalid)
}

// BenchmarkBlock times the cryptography of one block in the order in which nodes perform it. Each iteration has
// a new header, so a step profits only from what an earlier step of the same block has cached.
func BenchmarkBlock(b *testing.B) {
	const blockCount = 100 // Building them evicts the first ones from every cache.
	network, template := getFullNetwork()
	chain, random := network.Chain, rand.New(rand.NewPCG(1, 2))
	for _, signerKind := range []string{"hosts", "checkers"} {
		var certificates []*protocol.Certificate
		for height := range uint64(blockCount) {
			header := template.Header
			header.Height += height
			sealed := network.Seal(header)
			var signers []uint32
			if signerKind == "hosts" { // 85% of 1,000 hosts, each with all of its checkers.
				for _, host := range random.Perm(1000)[:850] {
					for offset := range 20 {
						signers = append(signers, uint32(20*host+offset))
					}
				}
			} else { // The fewest signers, without long runs.
				draw := chain.GetGenesisEpoch().NewCommittees(sealed.Seed()).Draw(0)
				for bucket := range uint32(100) {
					signers = append(signers, draw.Committee(bucket)[:134]...)
				}
			}
			certificates = append(certificates, network.Certify(sealed, nil, signers))
		}
		ownCheckers := certificates[0].Signers.Indexes()[:20]
		b.Run("signers="+signerKind, func(b *testing.B) {
			totals := map[string]time.Duration{}
			timeStep := func(name string, step func()) {
				start := time.Now()
				step()
				totals[name] += time.Since(start)
			}
			for index := 0; b.Loop(); index++ {
				certificate := certificates[index%blockCount]
				sealed := certificate.SealedHeader()
				timeStep("seal", func() { requireNoError(b, chain.GetGenesisEpoch().VerifySeal(sealed)) })
				timeStep("draw", func() { chain.GetGenesisEpoch().NewCommittees(sealed.Seed()).Draw(0) })
				timeStep("vote", func() { network.Vote(sealed, nil, 0, ownCheckers) })
				timeStep("certificate", func() { requireNoError(b, chain.VerifyCertificate(certificate)) })
			}
			for name, total := range totals {
				b.ReportMetric(total.Seconds()*1000/float64(b.N), name+"-ms")
			}
		})
	}
}

func BenchmarkCombineSealShares(b *testing.B) {
	network, _ := getFullNetwork()
	var shares []protocol.SealShare
	for producer, key := range network.SealKeys {
		shares = append(shares, protocol.SealShare{Producer: producer, Signature: key.Sign([]byte("seal"))})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		random.Shuffle(len(shares), func(i, j int) { shares[i], shares[j] = shares[j], shares[i] })
		_, err := network.Chain.GetGenesisEpoch().Scheme.CombineSealShares(shares[:network.Chain.GetGenesisEpoch().ProducerQuorum()])
		requireNoError(b, err)
	}
}

func BenchmarkOpenGenesis(b *testing.B) {
	network, _ := getFullNetwork()
	for b.Loop() {
		_, err := network.Genesis.Open()
		requireNoError(b, err)
	}
}
