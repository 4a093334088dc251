package protocol_test

import (
	"slices"
	"strings"
	"sync"
	"testing"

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
	committee, all := network.Chain.NewCommittees(sealed.Seed()).Draw(0).Committee(57), network.ListCheckers()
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
		point, err := f.Chain.Scheme.DecodeSignature(f.PoolKeys.Sign(message, []uint32{checker}))
		requireNoError(t, err)
		points = append(points, point)
	}
	if f.Chain.Scheme.EncodeSignature(f.Chain.Scheme.Aggregate(points)) != f.PoolKeys.Sign(message, checkers) {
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
		if !network.Chain.Scheme.VerifySealShare(message, shares[producer]) {
			t.Fatalf("share %d does not verify", producer)
		}
	}
	for first := range shares {
		for second := range first {
			quorum := slices.DeleteFunc(slices.Clone(shares), func(share protocol.SealShare) bool { return share.Producer == first || share.Producer == second })
			seal, err := network.Chain.Scheme.CombineSealShares(quorum)
			requireNoError(t, err)
			partial, err := network.Chain.Scheme.CombineSealShares(quorum[1:])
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

// BenchmarkVerifyCertificate measures the slowest case without backups: the fewest signers, so the most absent keys.
func BenchmarkVerifyCertificate(b *testing.B) {
	network, sealed := getFullNetwork()
	var signers []uint32
	for bucket := range uint32(100) {
		signers = append(signers, network.Chain.NewCommittees(sealed.Seed()).Draw(0).Committee(bucket)[:134]...)
	}
	encoded := protocol.Encode(network.Certify(sealed, nil, signers))
	for b.Loop() {
		var certificate protocol.Certificate
		requireNoError(b, protocol.Decode(encoded, &certificate))
		requireNoError(b, network.Chain.VerifyCertificate(&certificate))
	}
	b.ReportMetric(float64(len(encoded)), "bytes")
}

// BenchmarkHostBlock times the steps of a host between a sealed header and its vote, other than its buckets.
func BenchmarkHostBlock(b *testing.B) {
	network, sealed := getFullNetwork()
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"seal", func() { requireNoError(b, network.Chain.VerifySeal(sealed)) }},
		{"draw", func() { network.Chain.NewCommittees(sealed.Seed()).Draw(0) }},
		{"vote", func() {
			network.Vote(sealed, nil, 0, []uint32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19})
		}},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
		})
	}
}
