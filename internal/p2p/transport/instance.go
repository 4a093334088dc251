package transport

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// instanceID is random per process.
type instanceID [16]byte

// instanceProof is one instance's signature on another's ID. It proves that a different process held the key after
// the other started. So a restart never produces one, and a dishonest peer cannot forge one to stop a node.
type instanceProof struct {
	Signer    instanceID
	Signature [ed25519.SignatureSize]byte
}

func (m *Mesh) encodeProofMessage(signer, challenger instanceID) []byte {
	return slices.Concat([]byte("bucketchain/instance\x00"), signer[:], challenger[:], m.config.ChainID[:])
}

func (m *Mesh) signChallenge(challenger instanceID) []byte {
	signature := m.config.Key.Sign(m.encodeProofMessage(m.instance, challenger))
	return signature[:]
}

func (m *Mesh) verifyProof(proof instanceProof, peer wire.Peer, challenger instanceID) bool {
	return proof.Signer != challenger &&
		m.config.Directory.GetMember(peer).Key.Verify(m.encodeProofMessage(proof.Signer, challenger), proof.Signature)
}

// probeOtherInstance reports whether the peer's current connection leads to a live process other than candidate's.
// A process that does not answer within probeTimeout counts as dead; if it returns, it is the duplicate.
func (m *Mesh) probeOtherInstance(candidate *connection) (proof instanceProof, isDuplicate bool) {
	current := m.links.At(candidate.peer).current.Load()
	if current == nil || current.instance == candidate.instance {
		return proof, false
	}
	// Both ends may dial at once. Serial probes keep one from consuming the other's reply.
	current.probeMutex.Lock()
	defer current.probeMutex.Unlock()
	current.enqueueControl(chunkProbe, candidate.instance[:])
	timeout := time.After(probeTimeout)
	for {
		select {
		case signature := <-current.probeReplies:
			proof = instanceProof{Signer: current.instance, Signature: signature}
			if m.verifyProof(proof, candidate.peer, candidate.instance) {
				return proof, true
			}
		case <-current.done:
			return proof, false
		case <-timeout:
			return proof, false
		}
	}
}
