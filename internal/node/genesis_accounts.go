package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/gateway/upstream"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/serving/httpserver"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxForwardedProofCount bounds a gateway's running requests for genesis accounts, and so their sockets and cores.
	maxForwardedProofCount = 8
	forwardedProofTimeout  = 2 * time.Second
)

type genesisProver func(context.Context, protocol.Address) ([]byte, error)

// ProveGenesisAccount implements httpserver.GenesisProver.
func (prove genesisProver) ProveGenesisAccount(ctx context.Context, address protocol.Address) ([]byte, error) {
	return prove(ctx, address)
}

// genesisProvingService adds the genesis accounts, which no state machine holds, to the service of a producer or gateway.
type genesisProvingService struct {
	service.Producer
	httpserver.GenesisProver
}

// openGenesisProver returns the source of the proofs of accounts at number 0, or nil if the node has none.
func (p *process) openGenesisProver() genesisProver {
	switch upstreams, isGateway := p.network.(*upstream.Set); {
	case isGateway:
		forwarder := &genesisProofForwarder{chain: p.Chain, listEndpoints: func() (endpoints []*client.Endpoint) {
			for _, node := range upstreams.RankNodes(false) {
				endpoints = append(endpoints, node.Endpoint)
			}
			return endpoints
		}}
		// The archive of a stopped chain has no upstream, so its operator copies the file.
		var err error
		if forwarder.file, err = p.openAccountsFile(filepath.Join(p.config.DataDirectory, genesis.AccountsFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			p.logger.Warn("the genesis accounts in the data directory are unusable, so this gateway asks its upstreams", "error", err)
		}
		return forwarder.requestProof
	case p.role != api.RoleProducer || p.config.AccountsFile == "":
		return nil
	}
	prover, err := p.openAccountsFile(p.config.AccountsFile)
	if err != nil {
		p.logger.Warn("accounts_file is unusable, so this producer proves no account at the genesis", "error", err)
		return nil
	}
	return func(_ context.Context, address protocol.Address) ([]byte, error) {
		return prover.Prove(address.TrieKey())
	}
}

func (p *process) openAccountsFile(path string) (*state.FileProver, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	p.closers = append(p.closers, file)
	prover, err := state.OpenFileProver(file)
	if err == nil && prover.Root != p.Chain.StateRoot {
		return nil, fmt.Errorf("%s has state root %x, expected %s", path, prover.Root, p.Chain.StateRoot)
	}
	return prover, err
}

// genesisProofForwarder asks a gateway's upstreams, since a gateway starts from a later snapshot.
type genesisProofForwarder struct {
	chain         *protocol.Chain
	listEndpoints func() []*client.Endpoint
	// file, if not nil, replaces the upstreams.
	file *state.FileProver

	mutex sync.Mutex
	// pending holds the addresses of the running requests. Refusing a second one ends a cycle of gateways.
	pending map[protocol.Address]bool
}

func (f *genesisProofForwarder) tryAcquire(address protocol.Address) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.pending[address] || len(f.pending) >= maxForwardedProofCount {
		return false
	}
	if f.pending == nil {
		f.pending = map[protocol.Address]bool{}
	}
	f.pending[address] = true
	return true
}

func (f *genesisProofForwarder) release(address protocol.Address) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.pending, address)
}

func (f *genesisProofForwarder) requestProof(ctx context.Context, address protocol.Address) ([]byte, error) {
	if !f.tryAcquire(address) {
		return nil, api.NewError(api.CodeOverloaded, "this gateway is already requesting this or too many genesis accounts")
	}
	defer f.release(address)
	if f.file != nil {
		return f.file.Prove(address.TrieKey())
	}
	for _, endpoint := range f.listEndpoints() {
		requestContext, cancel := context.WithTimeout(ctx, forwardedProofTimeout)
		path, _, err := endpoint.ProveGenesisAccount(requestContext, f.chain, address)
		if cancel(); err == nil {
			return path, nil
		}
	}
	return nil, api.NewError(api.CodeNotReady, "no upstream of this gateway proves account %s at the genesis", address)
}
