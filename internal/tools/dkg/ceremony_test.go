package dkg

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

// fixture is a ceremony in which every producer has dealt.
type fixture struct {
	*Ceremony
	privates []*keys.Private
	keyPaths []string
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("got %v, expected an error with %q", err, expected)
	}
}

func newFixture(t testing.TB, producerCount int) *fixture {
	f, directory := &fixture{}, t.TempDir()
	for index := range producerCount {
		private := keys.GenerateProducer(fmt.Sprintf("p%d", index))
		private.NodeKey = protocol.NewPrivateKey([32]byte{byte(index)})
		f.privates, f.keyPaths = append(f.privates, private), append(f.keyPaths, filepath.Join(t.TempDir(), "keys.json"))
		requireSuccess(t, private.Create(f.keyPaths[index]))
		_, err := private.DeriveIdentity("").Create(directory)
		requireSuccess(t, err)
	}
	var err error
	f.Ceremony, err = Open(directory)
	requireSuccess(t, err)
	for _, private := range f.privates {
		_, err := f.Deal(private)
		requireSuccess(t, err)
	}
	return f
}

func (f *fixture) finishAll(t testing.TB) {
	for _, path := range f.keyPaths {
		_, _, err := f.Finish(path)
		requireSuccess(t, err)
	}
}

func editFile[File any](t *testing.T, path, format string, edit func(*File)) {
	var file File
	requireSuccess(t, durablefile.ReadJSON(path, format, &file))
	edit(&file)
	requireSuccess(t, durablefile.Replace(path, durablefile.Public, durablefile.JSON{Value: file}))
}

func TestExactlyAQuorumOfSharesSignsForTheSealKey(t *testing.T) {
	for _, producerCount := range []int{1, 4, 8} {
		f, message := newFixture(t, producerCount), []byte("header")
		f.finishAll(t)
		result, err := f.LoadResult()
		requireSuccess(t, err)
		sealKey, err := bls.ParsePublicKey(result.SealKey[:])
		requireSuccess(t, err)
		var indexes []int
		var signatures []*bls.Point
		for index := producerCount - 1; index >= 0; index-- {
			private, err := keys.LoadPrivate(f.keyPaths[index])
			requireSuccess(t, err)
			signature, err := bls.ParsePoint(private.SealShare.Sign(message))
			requireSuccess(t, err)
			indexes, signatures = append(indexes, index), append(signatures, signature)
			isValid := sealKey.Verify(message, bls.CombineSignatures(indexes, signatures).Bytes())
			if isValid != (len(indexes) >= protocol.Quorum(producerCount)) {
				t.Errorf("%d of %d shares: seal validity is %t", len(indexes), producerCount, isValid)
			}
		}
	}
}

func TestMissingAndAlteredDealsNameTheirAuthor(t *testing.T) {
	f := newFixture(t, 4)
	requireSuccess(t, os.Remove(f.getPath(1, dealKind)))
	editFile(t, f.getPath(2, dealKind), dealFormat, func(file *dealFile) { file.EncryptedShares[0][60] ^= 1 })
	editFile(t, f.getPath(3, dealKind), dealFormat, func(file *dealFile) { file.Session[0] ^= 1 })
	_, _, err := f.Finish(f.keyPaths[0])
	requireError(t, err, `deal of producer "p1"`)
	requireError(t, err, `not signed by producer "p2"`)
	requireError(t, err, "p3.deal.json belongs to session")
}

func TestSignedInvalidShareStopsTheCeremonyAndStoresNothing(t *testing.T) {
	f := newFixture(t, 4)
	dishonestDealer, err := f.newDealer(f.privates[2])
	requireSuccess(t, err)
	dishonestDealer.bundle.Public[1] = f.suite.Point().Base()
	dishonestDealer.bundle.Signature, err = f.newConfig().Auth.Sign(f.suite.Scalar().SetBytes(f.privates[2].DeriveCeremonyKey().Bytes()), dishonestDealer.bundle.Hash())
	requireSuccess(t, err)
	file, err := encodeDeal(dishonestDealer.bundle)
	requireSuccess(t, err)
	requireSuccess(t, durablefile.Replace(f.getPath(2, dealKind), durablefile.Public, durablefile.JSON{Value: file}))
	_, _, err = f.Finish(f.keyPaths[0])
	requireError(t, err, `producers ["p2"] dealt an invalid share to "p0"`)
	if private, err := keys.LoadPrivate(f.keyPaths[0]); err != nil || private.SealShare != nil {
		t.Fatalf("a share was stored, error %v", err)
	}
}

func TestResultNeedsEqualConfirmationsWithProofsOfTheShares(t *testing.T) {
	f := newFixture(t, 4)
	f.finishAll(t)
	for expected, edit := range map[string]func(*confirmationFile){
		`does not prove that producer "p3" has its seal share`: func(file *confirmationFile) { file.ShareProof = f.privates[3].DeriveCeremonyKey().ProvePossession() },
		`signed by "p3"`: func(file *confirmationFile) { file.SealKey = file.ShareKeys[0] },
		`"p0" and "p3" confirmed different keys`: func(file *confirmationFile) {
			file.SealKey = file.ShareKeys[0]
			signature := f.privates[3].NodeKey.Sign(f.buildConfirmationMessage(&file.Result))
			file.Signature = signature[:]
		},
	} {
		_, path, err := f.Finish(f.keyPaths[3])
		requireSuccess(t, err)
		editFile(t, path, confirmationFormat, edit)
		_, err = f.LoadResult()
		requireError(t, err, expected)
	}
}

func FuzzCeremonyFiles(f *testing.F) {
	ceremony := newFixture(f, 2)
	ceremony.finishAll(f)
	expected, err := ceremony.LoadResult()
	requireSuccess(f, err)
	for _, kind := range []string{dealKind, confirmationKind} {
		seed, err := os.ReadFile(ceremony.getPath(1, kind))
		requireSuccess(f, err)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		requireSuccess(t, os.WriteFile(ceremony.getPath(1, dealKind), data, 0o600))
		requireSuccess(t, os.WriteFile(ceremony.getPath(1, confirmationKind), data, 0o600))
		_, _ = ceremony.loadDeal(1) // must not panic
		if result, err := ceremony.LoadResult(); err == nil && result.SealKey != expected.SealKey {
			t.Fatal("another seal key was accepted")
		}
	})
}

func TestLaterCeremonyAddsAShareOnlyIfSharesAreKept(t *testing.T) {
	// Both ceremonies have producers 0 to 3.
	first, later := newFixture(t, 4), newFixture(t, 5)
	first.finishAll(t)
	firstResult, err := first.LoadResult()
	requireSuccess(t, err)
	_, _, err = later.Finish(first.keyPaths[0])
	requireError(t, err, "--keep-shares")
	later.KeepsShares = true
	laterResult, _, err := later.Finish(first.keyPaths[0])
	requireSuccess(t, err)
	private, err := keys.LoadPrivate(first.keyPaths[0])
	requireSuccess(t, err)
	if private.FindSealShare(firstResult.ShareKeys[0]) == nil || private.FindSealShare(laterResult.ShareKeys[0]) == nil || private.FindSealShare(laterResult.ShareKeys[1]) != nil {
		t.Error("the keys file does not hold exactly the producer's own share of each ceremony")
	}
}
