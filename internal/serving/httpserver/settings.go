package httpserver

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/iprange"
)

// Limits that are part of the API. docs/http-api.md states them.
const (
	maxHeaderSize = 8 << 10
	// maxSubmitBodySize fits api.MaxBatchSize of the largest transfers.
	maxSubmitBodySize = 1 << 20
	// maxInclusionBodySize fits a transfer with a certificate and an account proof.
	maxInclusionBodySize = 512 << 10
	// maxFraudProofBodySize fits the base64 form of the largest fraud proof.
	maxFraudProofBodySize = 11 << 20
	defaultWaitTimeout    = 10 * time.Second
	maxWaitTimeout        = 30 * time.Second
	// writeTimeout is the time that a client has to read a response or an event.
	writeTimeout     = 30 * time.Second
	idleTimeout      = 2 * time.Minute
	shutdownTimeout  = 3 * time.Second
	defaultPageLimit = 100
	maxPageLimit     = 1000
	// maxPageSize is the size of encoded records at which a page ends early. Encoding a page takes several times as much memory.
	maxPageSize = 1 << 20
)

// Settings are the server's tunables.
type Settings struct {
	Address             string   `toml:"address" comment:"The host and port to listen on."`
	TLSCertificateFile  string   `toml:"tls_certificate_file" comment:"A PEM certificate chain. With tls_key_file, the API is served over HTTPS."`
	TLSKeyFile          string   `toml:"tls_key_file" comment:"The PEM private key of tls_certificate_file."`
	CORSOrigins         []string `toml:"cors_origins" comment:"Origins whose web pages may call the API. \"*\" allows all."`
	AllowedClients      []string `toml:"allowed_clients" comment:"The only IP addresses or CIDR ranges that may connect, such as those of gateways and monitoring. Empty allows all."`
	ServePeers          bool     `toml:"serve_peers" comment:"Makes this node a seed for leaves: GET /v1/peers publishes the address book, including the mesh addresses of producers."`
	ReadTimeoutMS       int      `toml:"read_timeout_ms" comment:"The time that a client has to send a request. A body that keeps arriving gets 1 s more for each KiB."`
	MaxConnections      int      `toml:"max_connections" comment:"Open connections. A node lowers it to what its limit on open files leaves."`
	MaxWaiters          int      `toml:"max_waiters" comment:"Requests that wait for a receipt or a list. A batch counts once for every 32 transfers."`
	MaxEventStreams     int      `toml:"max_event_streams" comment:"Open /v1/events streams."`
	MaxGatewayFeeds     int      `toml:"max_gateway_feeds" comment:"Gateways to which each block is pushed."`
	GatewayMiBPerSecond int      `toml:"gateway_mib_per_second" comment:"The old blocks, snapshots and buckets that all gateways together may read."`
	MaxQueuedTransfers  int      `toml:"max_queued_transfers" comment:"Submitted transfers that wait for signature verification."`
	WorkerCount         int      `toml:"worker_count" comment:"Cores that serve look-ups. Up to 2, or half as many if that is more, verify submissions. 0 selects half of the cores, or all on a gateway."`
}

// NewDefaultSettings returns settings that listen on loopback only.
func NewDefaultSettings() Settings {
	return Settings{
		Address:             "127.0.0.1:8480",
		CORSOrigins:         []string{},
		ReadTimeoutMS:       5000,
		MaxConnections:      32_768,
		MaxWaiters:          24_576,
		MaxEventStreams:     1024,
		AllowedClients:      []string{},
		MaxGatewayFeeds:     16,
		GatewayMiBPerSecond: 32,
		MaxQueuedTransfers:  16_384,
	}
}

// Validate checks each setting's range.
func (s *Settings) Validate() error {
	if (s.TLSCertificateFile == "") != (s.TLSKeyFile == "") {
		return errors.New("tls_certificate_file and tls_key_file must be set together")
	}
	for _, setting := range []struct {
		name           string
		value, minimum int
	}{
		{"read_timeout_ms", s.ReadTimeoutMS, 1},
		{"max_connections", s.MaxConnections, 1},
		{"max_waiters", s.MaxWaiters, 1},
		{"max_event_streams", s.MaxEventStreams, 1},
		{"max_gateway_feeds", s.MaxGatewayFeeds, 0},
		{"gateway_mib_per_second", s.GatewayMiBPerSecond, 1},
		{"max_queued_transfers", s.MaxQueuedTransfers, 1},
		{"worker_count", s.WorkerCount, 0},
	} {
		if setting.value < setting.minimum {
			return fmt.Errorf("%s is %d, minimum is %d", setting.name, setting.value, setting.minimum)
		}
	}
	_, originsErr := s.parseOrigins()
	_, clientsErr := s.parseAllowedClients()
	return errors.Join(originsErr, clientsErr)
}

func (s *Settings) parseAllowedClients() (iprange.List, error) {
	return iprange.Parse("allowed_clients", s.AllowedClients)
}

// parseOrigins returns cors_origins in the form in which browsers send an origin: no trailing slash or default port.
func (s *Settings) parseOrigins() ([]string, error) {
	origins := make([]string, len(s.CORSOrigins))
	for index, text := range s.CORSOrigins {
		origin := strings.TrimRight(strings.ToLower(strings.TrimSpace(text)), "/")
		scheme, host, hasScheme := strings.Cut(origin, "://")
		if strings.ContainsAny(host, "/?#@, ") || !hasScheme && origin != "null" && !strings.HasPrefix(origin, "*") {
			return nil, fmt.Errorf(`cors_origins has %q, expected "*" or a scheme and host without a path, such as "https://wallet.example"`, text)
		}
		origins[index] = strings.TrimSuffix(origin, map[string]string{"http": ":80", "https": ":443"}[scheme])
	}
	return origins, nil
}

// getWorkerCounts leaves half of a consensus node's cores to its blocks. A gateway gets two look-up workers for each
// core, because a released slot is idle until its next holder is scheduled (journal/gateways.md).
func (s *Settings) getWorkerCounts(isGateway bool) (workerCount, lookupCount, bulkCount int) {
	if isGateway {
		workerCount = cmp.Or(s.WorkerCount, runtime.GOMAXPROCS(0))
		return workerCount, 2 * workerCount, workerCount
	}
	workerCount = cmp.Or(s.WorkerCount, max(1, runtime.GOMAXPROCS(0)/2))
	return workerCount, max(2, workerCount), max(1, workerCount/2)
}

// FormatURL returns the URL of a server with these settings that clients reach at address.
func (s *Settings) FormatURL(address string) string {
	if s.TLSCertificateFile != "" {
		return "https://" + address
	}
	return "http://" + address
}
