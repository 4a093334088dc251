package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/gateway"
	"github.com/sitarapay/bucketchain/internal/gateway/upstream"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/node/seeds"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// selectFile returns preferredPath, unless only fallbackPath exists.
func selectFile(preferredPath, fallbackPath string) string {
	if isMissing(preferredPath) && !isMissing(fallbackPath) {
		return fallbackPath
	}
	return preferredPath
}

// genesisSource locates a node's genesis: in file, else in the data directory, else at urls.
type genesisSource struct {
	role          api.Role
	dataDirectory string
	// file and hash may be empty. urls requires hash.
	file, hash string
	urls       []string
}

// loadGenesis stores a genesis that it fetches in the data directory. It replaces a stored one with a false predecessor certificate.
func (s genesisSource) loadGenesis(ctx context.Context, logger *slog.Logger) (*protocol.Genesis, *protocol.Chain, error) {
	hash, _ := gateway.ParseGenesisHash(s.hash) // The configuration is validated.
	storedPath := filepath.Join(s.dataDirectory, genesis.FileName)
	path := selectFile(cmp.Or(s.file, storedPath), storedPath)
	file, chain, err := genesis.Load(path)
	hasFalseCertificate := err == nil && path == storedPath && chain.ID == hash && file.Light().CheckPredecessorCertificate() != nil
	if len(s.urls) > 0 && (errors.Is(err, fs.ErrNotExist) || hasFalseCertificate) {
		if path, err = storedPath, s.fetchGenesis(ctx, storedPath, hash, logger); err != nil {
			return nil, nil, err
		}
		file, chain, err = genesis.Load(path)
	}
	if errors.Is(err, fs.ErrNotExist) && s.role == api.RoleChecker {
		return nil, nil, fmt.Errorf("%w; copy the network's genesis there, or start a leaf with --genesis-hash and --seeds", err)
	}
	if err == nil && s.hash != "" && chain.ID != hash {
		return nil, nil, fmt.Errorf("%s holds chain %s, expected %s; use another data directory or correct the genesis hash", path, chain.ID, hash)
	}
	return file, chain, err
}

func (s genesisSource) fetchGenesis(ctx context.Context, path string, hash protocol.Hash, logger *slog.Logger) error {
	directory, err := storage.OpenDirectory(s.dataDirectory, string(s.role))
	if err != nil {
		return err
	}
	defer directory.Close()
	fetched, err := upstream.FetchGenesis(ctx, s.urls, hash, logger)
	if err != nil {
		return err
	}
	return durablefile.Replace(path, durablefile.Public, durablefile.JSON{Value: fetched})
}

// loadAddressBook reads peers_file. A leaf with seeds instead refreshes the copy in its data directory.
func (p *process) loadAddressBook(ctx context.Context) (*config.AddressBook, error) {
	storedPath := p.directory.GetPath(config.PeersFileName)
	if !p.usesSeeds() {
		return config.LoadAddressBook(selectFile(p.config.PeersFile, storedPath), p.Chain)
	}
	stored, err := config.LoadAddressBook(selectFile(storedPath, p.config.PeersFile), p.Chain)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.logger.Warn("ignoring an invalid address book", "error", err)
	}
	book, err := seeds.FetchAddressBook(ctx, seeds.Options{
		URLs: p.config.Leaf.Seeds, Members: membership.ListGenesisMembers(p.Chain), LeafName: p.Directory.GetMember(p.getPeer()).Name, Stored: stored, Logger: p.logger,
	})
	if err != nil {
		return nil, err
	}
	return book, book.Save(storedPath)
}

func (p *process) usesSeeds() bool { return p.role == api.RoleChecker && len(p.config.Leaf.Seeds) > 0 }
