package reconfiguration

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

const (
	approvalFormat = "bucketchain/configuration-approval/v1"
	approvalSuffix = ".approval.json"
)

// Approval holds one node's signatures of a configuration: by a producer's seal share, or by each checker key of a host.
// It names no pool index, so it stays usable while the pool changes.
type Approval struct {
	Format            string             `json:"format"`
	ConfigurationHash protocol.Hash      `json:"configuration_hash"`
	NodeKey           protocol.PublicKey `json:"node_key"`
	Signatures        []KeySignature     `json:"signatures"`
}

// KeySignature is a signature with its key.
type KeySignature struct {
	Key       protocol.BLSKey    `json:"key"`
	Signature protocol.Signature `json:"signature"`
}

// SignApproval signs a checked proposal. The signatures restrict no vote, so the node may be running.
func SignApproval(proposal *Proposal, private *keys.Private) (*Approval, error) {
	secretKeys := private.CheckerKeys
	if private.Role == api.RoleProducer {
		index := slices.IndexFunc(proposal.Producers, func(producer protocol.Producer) bool { return private.FindSealShare(producer.SealShareKey) != nil })
		if index < 0 {
			return nil, fmt.Errorf("the proposal has no producer with a seal share of %q; only its own producers sign", private.Name)
		}
		secretKeys = []*bls.SecretKey{private.FindSealShare(proposal.Producers[index].SealShareKey)}
	}
	approval := &Approval{Format: approvalFormat, ConfigurationHash: proposal.GetConfiguration().Hash(), NodeKey: private.NodeKey.PublicKey(), Signatures: make([]KeySignature, len(secretKeys))}
	message := protocol.BuildConfigurationMessage(proposal.ChainID, approval.ConfigurationHash)
	parallel.RunEach(len(secretKeys), 1, func(index int) {
		approval.Signatures[index] = KeySignature{secretKeys[index].PublicKey().Bytes(), secretKeys[index].Sign(message)}
	})
	return approval, nil
}

// Save writes the approval to directory, and returns its path. Operators choose their nodes' names, so the file has the node key's.
func (a *Approval) Save(directory string) (string, error) {
	path := filepath.Join(directory, fmt.Sprintf("%x%s", a.NodeKey[:], approvalSuffix))
	if err := durablefile.CreateDirectory(directory, 0o755); err != nil {
		return "", err
	}
	return path, durablefile.Replace(path, durablefile.Public, durablefile.JSON{Value: a})
}

// signerSet maps the keys whose signatures count to their indexes: in the pool, or among the proposal's producers.
type signerSet map[protocol.BLSKey]int

// verifySignatures returns the signatures of approval by members of s. It checks their sum, which suffices for a quorum signature.
func (s signerSet) verifySignatures(approval *Approval, verify func(indexes []int, sum *bls.Point) bool) (map[int]*bls.Point, error) {
	points := map[int]*bls.Point{}
	for _, signed := range approval.Signatures {
		if index, isMember := s[signed.Key]; isMember {
			point, err := bls.ParsePoint(signed.Signature)
			if points[index] = point; err != nil {
				return nil, err
			}
		}
	}
	if len(points) > 0 && !verify(slices.Sorted(maps.Keys(points)), bls.SumPoints(slices.Collect(maps.Values(points)))) {
		return nil, fmt.Errorf("%w: a signature is not its key's", protocol.ErrInvalid)
	}
	return points, nil
}

// CombineApprovals verifies the files of Save in directory, and returns the configuration with the signatures that count in epoch.
func CombineApprovals(directory string, proposal *Proposal, epoch *protocol.Epoch) (*protocol.SignedConfiguration, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return !strings.HasSuffix(entry.Name(), approvalSuffix) })
	signed := &protocol.SignedConfiguration{Configuration: *proposal.GetConfiguration()}
	c := &combination{proposal: proposal, epoch: epoch, hash: signed.Configuration.Hash(), checkers: signerSet{}, producers: signerSet{}}
	for checker := range epoch.CheckerCount {
		c.checkers[epoch.GetCheckerKey(checker)] = int(checker)
	}
	for index, producer := range proposal.Producers {
		c.producers[producer.SealShareKey] = index
	}
	files, errs := make([]verifiedApproval, len(entries)), make([]error, len(entries))
	parallel.RunEach(len(entries), 1, func(index int) {
		files[index], errs[index] = c.loadApproval(filepath.Join(directory, entries[index].Name()))
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	votes, shares := map[int]*bls.Point{}, map[int]*bls.Point{}
	for _, file := range files {
		maps.Copy(votes, file.votes)
		maps.Copy(shares, file.shares)
	}
	producerQuorum := protocol.Quorum(len(proposal.Producers))
	if len(votes) < epoch.PoolQuorum() || len(shares) < producerQuorum {
		return nil, fmt.Errorf("%s has the approvals of %d checkers of epoch %d and of %d producers, and %d and %d are needed",
			directory, len(votes), epoch.Index, len(shares), epoch.PoolQuorum(), producerQuorum)
	}
	signed.Quorum = protocol.QuorumSignature{Signers: protocol.NewBitmap(int(epoch.CheckerCount)), Signature: bls.SumPoints(slices.Collect(maps.Values(votes))).Bytes()}
	for checker := range votes {
		signed.Quorum.Signers.Set(uint32(checker))
	}
	indexes, points := slices.Sorted(maps.Keys(shares))[:producerQuorum], []*bls.Point{}
	for _, index := range indexes {
		points = append(points, shares[index])
	}
	signed.Seal = bls.CombineSignatures(indexes, points).Bytes()
	// Nodes also compare the producers with their bond table.
	return signed, epoch.VerifyConfiguration(&protocol.BondTable{}, signed)
}

// combination holds the inputs of one CombineApprovals call.
type combination struct {
	proposal            *Proposal
	epoch               *protocol.Epoch
	hash                protocol.Hash
	checkers, producers signerSet
}

// verifiedApproval holds one file's signatures by pool index, and by producer index.
type verifiedApproval struct{ votes, shares map[int]*bls.Point }

func (c *combination) loadApproval(path string) (verified verifiedApproval, err error) {
	var approval Approval
	if err := durablefile.ReadJSON(path, approvalFormat, &approval); err != nil {
		return verified, err
	} else if approval.ConfigurationHash != c.hash {
		return verified, fmt.Errorf("%s approves configuration %s, but the proposal is %s; remove the file", path, approval.ConfigurationHash, c.hash)
	}
	message := protocol.BuildConfigurationMessage(c.proposal.ChainID, c.hash)
	verified.votes, err = c.checkers.verifySignatures(&approval, func(indexes []int, sum *bls.Point) bool {
		group := protocol.SignerGroup{Message: message}
		for _, checker := range indexes {
			group.Checkers = append(group.Checkers, uint32(checker))
		}
		return c.epoch.VerifyCheckerSignature(sum.Bytes(), group) == nil
	})
	if err == nil {
		verified.shares, err = c.producers.verifySignatures(&approval, func(indexes []int, share *bls.Point) bool {
			key, err := bls.ParsePublicKey(c.proposal.Producers[indexes[0]].SealShareKey[:])
			return err == nil && len(indexes) == 1 && key.Verify(message, share.Bytes())
		})
	}
	if err != nil {
		return verified, fmt.Errorf("%s: %w", path, err)
	}
	return verified, nil
}
