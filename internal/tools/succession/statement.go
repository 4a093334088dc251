// Package succession decides whether a successor genesis starts from the last final block of its predecessor.
package succession

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	statementFormat = "bucketchain/stop-statement/v2"
	// statementFormat1 has no StopStatement.RecentHeaders.
	statementFormat1 = "bucketchain/stop-statement/v1"
	statementSuffix  = ".stop.json"
)

// StopStatement is a host's signed promise that it has voted on no number above LastNumber, and never will.
type StopStatement struct {
	Format     string        `json:"format"`
	ChainID    protocol.Hash `json:"chain_id"`
	HostName   string        `json:"host"`
	LastNumber uint64        `json:"last_number"`
	// Certificate is the host's latest, encoded. The signature covers it, so that nobody can substitute an older one.
	Certificate []byte             `json:"certificate"`
	Signature   protocol.Signature `json:"signature"`
	// RecentHeaders holds encoded headers that precede Certificate. Their hashes link them, so they need no signature.
	RecentHeaders [][]byte `json:"recent_headers,omitempty"`
}

// VerifiedStatement is the content of a valid StopStatement.
type VerifiedStatement struct {
	// Host has no checkers if it is not in the pool of LastNumber plus 1. Only Certificate and Final are then verified.
	Host       *protocol.Host
	LastNumber uint64
	Final      *protocol.Header
	// RecentHeaders is not verified.
	RecentHeaders []*protocol.Header
	// Checkers holds the signers' pool indexes.
	Checkers  []uint32
	Signature protocol.Signature
	// Certificate is that of Final.
	Certificate *protocol.Certificate
}

// SignStatement signs with all checkers of host. It and keys have the indexes of the epoch of lastNumber plus 1.
// The caller has made lastNumber durable in the signing record.
func SignStatement(chain *protocol.Chain, host int, keys protocol.CheckerKeys, lastNumber uint64, latest *protocol.Certificate, recentHeaders ...*protocol.Header) *StopStatement {
	epoch := chain.GetEpoch(lastNumber + 1)
	group := buildSignerGroup(chain, epoch, host, lastNumber, &latest.Header)
	return &StopStatement{statementFormat, chain.ID, epoch.Hosts[host].Name, lastNumber, protocol.Encode(latest), keys.Sign(group.Message, group.Checkers), encodeHeaders(recentHeaders)}
}

// buildSignerGroup uses the chain's latest version, because blocks follow the statements of a migration.
func buildSignerGroup(chain *protocol.Chain, epoch *protocol.Epoch, host int, lastNumber uint64, final *protocol.Header) protocol.SignerGroup {
	return protocol.SignerGroup{Message: chain.GetLatestEpoch().BuildStopMessage(lastNumber, final.Hash()), Checkers: epoch.AppendCheckers(nil, host)}
}

// Save writes NAME.stop.json in directory, and returns its path.
func (s *StopStatement) Save(directory string) (string, error) {
	path := filepath.Join(directory, s.HostName+statementSuffix)
	if err := durablefile.CreateDirectory(directory, 0o755); err != nil {
		return "", err
	}
	return path, durablefile.Replace(path, durablefile.Public, durablefile.JSON{Value: s})
}

// LoadStatements reads and verifies every NAME.stop.json in directory.
func LoadStatements(directory string, chain *protocol.Chain) ([]*VerifiedStatement, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return !strings.HasSuffix(entry.Name(), statementSuffix) })
	statements := make([]*VerifiedStatement, len(entries))
	errs := make([]error, len(entries))
	parallel.RunEach(len(entries), 1, func(index int) {
		statements[index], errs[index] = loadStatement(filepath.Join(directory, entries[index].Name()), chain)
	})
	return statements, cmp.Or(errs...)
}

func loadStatement(path string, chain *protocol.Chain) (*VerifiedStatement, error) {
	var statement StopStatement
	if err := durablefile.ReadJSON(path, statementFormat, &statement, statementFormat1); err != nil {
		return nil, err
	}
	epoch := chain.GetEpoch(statement.LastNumber + 1)
	host := slices.IndexFunc(epoch.Hosts, func(host protocol.Host) bool { return host.Name == statement.HostName })
	if statement.ChainID != chain.ID || host < 0 && epoch.HasGenesisPool() {
		return nil, fmt.Errorf("%s is from host %.64q of chain %s, expected a host of chain %s", path, statement.HostName, statement.ChainID, chain.ID)
	}
	var latest protocol.Certificate
	headers, err := decodeHeaders(statement.RecentHeaders)
	if err = cmp.Or(err, protocol.Decode(statement.Certificate, &latest)); err == nil {
		err = chain.VerifyCertificate(&latest)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	verified := &VerifiedStatement{
		Host: &protocol.Host{Name: fmt.Sprintf("%.64q", statement.HostName)}, LastNumber: statement.LastNumber, Final: &latest.Header, RecentHeaders: headers, Certificate: &latest,
	}
	if host < 0 {
		return verified, nil // The host has left the pool since it signed, so only its certificate counts.
	}
	group := buildSignerGroup(chain, epoch, host, statement.LastNumber, &latest.Header)
	if err := epoch.VerifyCheckerSignature(statement.Signature, group); err != nil && !epoch.HasGenesisPool() {
		return nil, fmt.Errorf("%s: %w; if the host's checkers in epoch %d are not those that signed, it must repeat 'checker record stop'", path, err, epoch.Index)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	verified.Host, verified.Checkers, verified.Signature = &epoch.Hosts[host], group.Checkers, statement.Signature
	return verified, nil
}
