package client

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// Config configures a Client. GenesisHash and Store are required.
type Config struct {
	// GenesisHash is the only value that the client trusts. If Store holds the state of another chain,
	// this one must be its successor and extend every block that the store has seen final.
	GenesisHash protocol.Hash
	// Genesis, if set, saves the download. It is checked against GenesisHash.
	Genesis *protocol.LightGenesis
	// Predecessors are geneses of earlier chains that Store lacks: those between its chain and the pinned one, and
	// those whose receipts are to be verified. Each is checked against the hash that its successor names.
	Predecessors []*protocol.LightGenesis
	// EpochProofs maps a chain's ID to its encoded epoch proofs, in order. Each is verified and stored. A client without
	// endpoints needs them, and so does a store that has missed a predecessor's last epochs, which no successor serves.
	EpochProofs map[protocol.Hash][][]byte
	// Endpoints are API URLs of producers and checker hosts. Without hosts a censored transfer cannot be listed.
	// Without any endpoint the client only verifies receipts.
	Endpoints []string
	// PreferredEndpoints names those of Endpoints that are asked first while they work, such as the gateways of the
	// user's city. Without any, a client starts at a random endpoint, however distant.
	PreferredEndpoints []string
	Store              Store
	// HTTPClient defaults to NewHTTPClient.
	HTTPClient *http.Client
	// HedgeDelay is the least time that a request may stay unanswered before it also goes to the next endpoint.
	// Above it, the delay follows the measured answer times. Default: an eighth of the block interval, from 50 to 300 ms.
	HedgeDelay time.Duration
	// HaltTimeout is the time without a new final block after which the network counts as halted.
	// Default 5 s plus 5 block intervals.
	HaltTimeout time.Duration
	// OnConflict is called once if the client holds two conflicting certificates. Every later call of the
	// client then fails with the same error, also after a restart.
	OnConflict func(*ConflictError)
	// OnCertificate is the function of the same name in NewVerifier.
	OnCertificate func(*protocol.Certificate)
}

// Client reads verified data from untrusted endpoints. It is safe for concurrent use.
type Client struct {
	*chainView
	endpoints    *endpointSet
	certificates certificateReader
	checkpoints  checkpointStore
}

// chainView is the state that a client shares with its forks.
type chainView struct {
	config   Config
	chain    *protocol.Chain
	verifier *Verifier
	// answerTimer measures small reads and acknowledgements, pageTimer pages of history, and receiptTimer submissions.
	answerTimer, pageTimer, receiptTimer *HedgeTimer
	// alarm ends, with the *ConflictError as its cause, when the client finds a conflict.
	alarm      context.Context
	raiseAlarm context.CancelCauseFunc

	recorder chainRecorder
	geneses  genesisStore
	clock    chainClock

	epochSearches epochSearches
}

func newChainView(config Config) *chainView {
	view := &chainView{config: config, epochSearches: epochSearches{byHash: map[protocol.Hash]*epochSearch{}}}
	view.recorder.view, view.geneses.view, view.clock.view = view, view, view
	return view
}

func newClient(view *chainView, endpoints *endpointSet) *Client {
	c := &Client{chainView: view, endpoints: endpoints}
	c.certificates = certificateReader{client: c, refreshes: newSharedRequest(), polls: newSharedRequest()}
	c.checkpoints.client = c
	return c
}

// Fork returns, without a request, a client with its own connections, endpoint order and polls. It shares the store,
// the verified blocks, the roles and the measured answer times. A load generator makes one for each simulated phone.
func (c *Client) Fork(httpClient *http.Client) *Client {
	return newClient(c.chainView, c.endpoints.fork(httpClient))
}

// Open loads the light genesis from the store, or downloads it once, and restores the latest verified block.
func Open(ctx context.Context, config Config) (*Client, error) {
	if config.GenesisHash == (protocol.Hash{}) || config.Store == nil {
		return nil, errors.New("Config.GenesisHash and Config.Store are required")
	}
	endpoints, err := newEndpointSet(config.Endpoints, config.PreferredEndpoints, config.HTTPClient)
	if err != nil {
		return nil, err
	}
	c := newClient(newChainView(config), endpoints)
	c.alarm, c.raiseAlarm = context.WithCancelCause(context.Background())
	endpoints.discovery.chainID = config.GenesisHash
	endpoints.discoverRoles(ctx, max(config.HedgeDelay, minHedgeDelay), max(config.HedgeDelay, initialHedgeDelay))
	if err := c.openGenesis(ctx); err != nil {
		return nil, err
	}
	epochs, err := c.geneses.loadEpochs(c.chain)
	if err != nil {
		return nil, err
	}
	c.chain = epochs.chain
	c.pageTimer = NewHedgeTimer(time.Second, max(config.HedgeDelay, initialHedgeDelay))
	c.verifier = newVerifier(epochs, config.OnCertificate)
	c.verifier.searchEpoch = c.searchEpoch
	if err := c.restoreLostEpochs(ctx); err != nil {
		return nil, err
	}
	if err := c.recorder.synchronizeChainRecord(ctx, true); err != nil {
		return nil, err
	}
	c.answerTimer, c.receiptTimer = newHedgeTimers(c.getBlockInterval, config.HedgeDelay)
	return c, nil
}

// Chain returns the pinned chain, which gains each epoch that the client verifies.
func (c *Client) Chain() *protocol.Chain { return c.chain }

// GetLatestCertificate returns the highest block that the client has ever verified, without a request.
func (c *Client) GetLatestCertificate() *protocol.Certificate {
	return c.verifier.GetLatestCertificate()
}

func (c *Client) getLatestNumber() uint64 { return c.GetLatestCertificate().Header.Number }

func (c *Client) hasPredecessor() bool { return c.chain.Predecessor.ChainID != protocol.Hash{} }
