// Package devnet creates a test network in one directory and runs each node as a child process on loopback.
package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sitarapay/bucketchain/api"
)

// ManifestFileName is the file in which a running devnet describes itself.
const ManifestFileName = "devnet.json"

// Manifest is the content of devnet.json. It exists only while the devnet runs. Its paths are absolute.
type Manifest struct {
	// Genesis is the path of the genesis file.
	Genesis string `json:"genesis"`
	// Nodes holds the producers, then the hosts, in genesis order, so that their indexes are wire.Peer values.
	// The gateways follow.
	Nodes []Node `json:"nodes"`
}

// Node describes one process of a devnet.
type Node struct {
	Name string   `json:"name"`
	Role api.Role `json:"role"`
	// IsLeaf marks a host without a mesh address.
	IsLeaf bool `json:"leaf,omitempty"`
	PID    int  `json:"pid"`
	// Command is the argument vector that starts the node again on the same ports.
	Command []string `json:"command"`
	// DataDirectory holds everything but keys and configuration.
	DataDirectory string `json:"data_directory"`
	APIURL        string `json:"api_url"`
	// LogFile receives the standard output and error of the processes that the devnet starts.
	LogFile string `json:"log_file"`
}

// ListPublicURLs returns the API URLs for wallets: those of the mesh hosts, and of the gateways or else the producers.
func (m *Manifest) ListPublicURLs() (urls []string) {
	hasGateway := slices.ContainsFunc(m.Nodes, func(node Node) bool { return node.Role == api.RoleGateway })
	for _, node := range m.Nodes {
		if !node.IsLeaf && (node.Role != api.RoleProducer || !hasGateway) {
			urls = append(urls, node.APIURL)
		}
	}
	return urls
}

// LoadManifest reads the devnet.json in directory.
func LoadManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, ManifestFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no devnet is running in %s (start one with 'bucketchain devnet --dir %[1]s'): %w", directory, err)
	} else if err != nil {
		return nil, err
	}
	var manifest Manifest
	if err := json.Unmarshal(data, &manifest); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &manifest, nil
}
