package finality

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestVoidVerifiesInTheEpochAfterItsParent(t *testing.T) {
	const firstNumber = 2
	chain, networks := testchain.NewTwoEpochs(firstNumber)
	first := networks[0].BuildBlock(networks[0].GenesisBlock)
	certificates := []*protocol.Certificate{networks[0].GenesisBlock.Certificate, first.Certificate}
	for expectedIndex, header := range []*protocol.Header{&first.Header, &networks[1].BuildBlock(first).Header} {
		for index, network := range networks {
			evidence := Evidence{decisions: decisions{Certificates: certificates, Voids: []*protocol.VoidCertificate{network.Void(header)}}}
			if err := evidence.Verify(chain); (err == nil) != (index == expectedIndex) {
				t.Errorf("void of number %d with the keys of epoch %d: error is %v", header.Number, index, err)
			}
		}
	}
}
