// Package config defines a node's TOML configuration and the network's address book.
package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strconv"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/checker"
	"github.com/sitarapay/bucketchain/internal/gateway"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/platform/iprange"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/serving/httpserver"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
)

// Default file names in a node's directory.
const (
	FileName          = "config.toml"
	KeysFileName      = "keys.json"
	PeersFileName     = "peers.toml"
	DataDirectoryName = "data"
)

// Default ports.
const (
	DefaultMeshPort = 7400
	DefaultAPIPort  = 7480
)

const version = 1

// Config is a node's configuration. Only the section of the node's role is used.
type Config struct {
	Common
	Producer producer.Settings `toml:"producer"`
	Checker  checker.Settings  `toml:"checker"`
	Leaf     LeafSettings      `toml:"leaf"`
	Gateway  gateway.Settings  `toml:"gateway"`
}

// Common is the part that every role has. A gateway uses neither the files, MeshAddress nor PublicAddress.
type Common struct {
	Version       int    `toml:"version" comment:"Version of this file's format. Relative paths below start at this file's directory."`
	GenesisFile   string `toml:"genesis_file" comment:"The network's genesis."`
	AccountsFile  string `toml:"accounts_file" comment:"The genesis accounts, which only producers read. On a test network, an empty value derives them."`
	PeersFile     string `toml:"peers_file" comment:"The address book: each node's mesh address by name."`
	KeysFile      string `toml:"keys_file" comment:"This node's private keys, with mode 0600."`
	DataDirectory string `toml:"data_directory" comment:"Everything that the node stores. One process uses it at a time."`

	MeshAddress            string   `toml:"mesh_address" comment:"The host and port to listen on for other nodes. Only members of the chain pass its mutual TLS handshake. A leaf ignores it."`
	PublicAddress          string   `toml:"public_address" comment:"The host and port at which other nodes reach mesh_address. The node announces it, so no address book needs an entry, and a host becomes a mesh host. Empty announces nothing."`
	AllowedAnnouncedRanges []string `toml:"allowed_announced_ranges" comment:"Private, loopback or link-local IP addresses or CIDR ranges at which this node dials the addresses that others announce. The address book needs none, and a test network allows all."`
	ProfilingAddress       string   `toml:"profiling_address" comment:"Address of /debug/pprof, such as '127.0.0.1:6060'. It has no authentication. Empty turns it off."`

	LogLevel  slog.Level `toml:"log_level" comment:"DEBUG, INFO, WARN or ERROR."`
	LogFormat string     `toml:"log_format" comment:"'text' (key=value) or 'json'. Logs go to standard error."`
	GCPercent int        `toml:"gc_percent" comment:"Mean heap growth between garbage collections, in percent of the live heap, and at least 40 MiB, or 4 MiB on a leaf. The node collects between blocks if it can. The GOGC environment variable overrides both."`

	HTTP      httpserver.Settings `toml:"http"`
	Retention records.Retention   `toml:"retention"`
}

// NewDefault returns the configuration of a node whose files are all in one directory.
func NewDefault(role api.Role) *Config {
	config := &Config{
		Common: Common{
			Version: version, GenesisFile: genesis.FileName, AccountsFile: genesis.AccountsFileName,
			PeersFile: PeersFileName, KeysFile: KeysFileName, DataDirectory: DataDirectoryName,
			MeshAddress: fmt.Sprintf(":%d", DefaultMeshPort), AllowedAnnouncedRanges: []string{},
			LogLevel: slog.LevelInfo, LogFormat: "text", GCPercent: 60,
			HTTP: httpserver.NewDefaultSettings(), Retention: records.NewDefaultRetention(),
		},
		Producer: producer.NewDefaultSettings(), Checker: checker.NewDefaultSettings(), Gateway: gateway.NewDefaultSettings(),
		Leaf: LeafSettings{Seeds: []string{}},
	}
	config.HTTP.Address = fmt.Sprintf("127.0.0.1:%d", DefaultAPIPort)
	switch role {
	case api.RoleGateway:
		config.HTTP.MaxConnections, config.GCPercent = 262_144, 100
	case api.RoleChecker:
		config.HTTP.GatewayMiBPerSecond = 8
	case api.RoleProducer:
		config.GCPercent = 150 // the account state is outside the heap, so this multiplies only blocks and the mempool
	}
	return config
}

// EnableArchive makes the node keep every block, receipt, certificate and vote.
func (c *Config) EnableArchive() {
	c.Producer.Archive, c.Retention = true, records.NewArchiveRetention()
}

// ListenForPeersAt sets MeshAddress for a node that peers dial at address: its port on every interface, or
// address itself if that is a loopback address.
func (c *Config) ListenForPeersAt(address string) {
	host, port, _ := net.SplitHostPort(address)
	if host != "localhost" && !net.ParseIP(host).IsLoopback() {
		host = ""
	}
	c.MeshAddress = net.JoinHostPort(host, port)
}

// ParseAllowedRanges parses AllowedAnnouncedRanges.
func (c *Config) ParseAllowedRanges() (iprange.List, error) {
	return iprange.Parse("allowed_announced_ranges", c.AllowedAnnouncedRanges)
}

// ResolvePaths makes each relative path start at directory.
func (c *Config) ResolvePaths(directory string) {
	for _, path := range []*string{
		&c.GenesisFile, &c.AccountsFile, &c.PeersFile, &c.KeysFile, &c.DataDirectory, &c.HTTP.TLSCertificateFile, &c.HTTP.TLSKeyFile,
	} {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
}

// Validate returns an error for each key whose value is outside its range.
func (c *Config) Validate() error {
	var faults []error
	check := func(isValid bool, key string, value any, expected string) {
		if !isValid {
			faults = append(faults, fmt.Errorf("%s is %#v, expected %s", key, value, expected))
		}
	}
	isAddress := func(address string) bool {
		_, port, err := net.SplitHostPort(address)
		_, portError := strconv.ParseUint(port, 10, 16)
		return err == nil && portError == nil
	}
	check(c.Version == version, "version", c.Version, fmt.Sprint(version))
	check(c.GenesisFile != "", "genesis_file", c.GenesisFile, "a path")
	check(c.PeersFile != "", "peers_file", c.PeersFile, "a path")
	check(c.KeysFile != "", "keys_file", c.KeysFile, "a path")
	check(c.DataDirectory != "", "data_directory", c.DataDirectory, "a path")
	check(isAddress(c.MeshAddress), "mesh_address", c.MeshAddress, "host:port")
	check(c.PublicAddress == "" || CheckMeshAddress(c.PublicAddress) == nil, "public_address", c.PublicAddress, "host:port or an empty string")
	check(isAddress(c.HTTP.Address), "http.address", c.HTTP.Address, "host:port")
	check(c.ProfilingAddress == "" || isAddress(c.ProfilingAddress), "profiling_address", c.ProfilingAddress, "host:port or an empty string")
	check(c.LogFormat == "text" || c.LogFormat == "json", "log_format", c.LogFormat, `"text" or "json"`)
	check(c.GCPercent > 0, "gc_percent", c.GCPercent, "a positive number")
	if _, err := c.ParseAllowedRanges(); err != nil {
		faults = append(faults, err)
	}
	for _, section := range []struct {
		name     string
		settings interface{ Validate() error }
	}{{"http", &c.HTTP}, {"retention", &c.Retention}, {"producer", &c.Producer}, {"checker", &c.Checker}, {"leaf", &c.Leaf}, {"gateway", &c.Gateway}} {
		if err := section.settings.Validate(); err != nil {
			faults = append(faults, fmt.Errorf("[%s] %w", section.name, err))
		}
	}
	return errors.Join(faults...)
}
