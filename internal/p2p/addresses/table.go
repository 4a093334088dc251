// Package addresses spreads the addresses that nodes announce, so that a new or moved mesh host needs no edit of an
// address book. Only a node's own key signs its record (table.go), so a peer can withhold one and not forge it
// (gossip.go). journal/address-gossip.md has the alternatives.
package addresses

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// MaxMeshHostCount is the count of mesh hosts from which an announcement adds none.
	MaxMeshHostCount = 1000
	// maxRecordCount leaves room for withdrawals, which must outlast the records that they replace.
	maxRecordCount = 2 * MaxMeshHostCount
	// maxAddressSize fits the longest DNS name with a port.
	maxAddressSize = 253 + len(":65535")
)

// IsDialable reports whether address is a host and a port.
func IsDialable(address string) bool {
	host, portText, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(portText, 10, 16)
	return err == nil && port != 0 && host != "" && len(address) <= maxAddressSize && utf8.ValidString(host) &&
		!strings.ContainsFunc(host, func(r rune) bool { return unicode.IsSpace(r) || !unicode.IsPrint(r) })
}

func buildRecordMessage(chainID protocol.Hash, record *wire.AddressRecord) []byte {
	return protocol.BuildMessage("address", chainID, binary.BigEndian.AppendUint64(nil, record.Sequence), record.Address)
}

func verifyRecord(chainID protocol.Hash, record *wire.AddressRecord) error {
	if len(record.Address) > 0 && !IsDialable(string(record.Address)) || !record.NodeKey.Verify(buildRecordMessage(chainID, record), record.Signature) {
		return fmt.Errorf("%w: address record of node %s is malformed or lacks its signature", protocol.ErrInvalid, record.NodeKey)
	}
	return nil
}

// isNewer orders the records of one node, also if it has signed two with one sequence.
func isNewer(record, other *wire.AddressRecord) bool {
	return other == nil || cmp.Or(cmp.Compare(record.Sequence, other.Sequence), bytes.Compare(record.Address, other.Address)) > 0
}

// Table holds the records in effect. GetAddress is safe for concurrent use.
type Table struct {
	directory *membership.Directory
	isListed  func(wire.Peer) bool
	ownKey    protocol.PublicKey
	records   map[protocol.PublicKey]*wire.AddressRecord
	// sorted holds the elements of records by node ID, and digest is their hash.
	sorted    []wire.AddressRecord
	digest    protocol.Hash
	addresses atomic.Pointer[map[protocol.PublicKey]string]
}

// GetAddress returns the address that a node has announced, or "".
func (t *Table) GetAddress(key protocol.PublicKey) string { return (*t.addresses.Load())[key] }

// findNodeID reports whether the node with key is admitted.
func (t *Table) findNodeID(key protocol.PublicKey) (id uint32, isAdmitted bool) {
	peer, exists := t.directory.FindPeer(key)
	if !exists || !t.directory.IsAdmitted(peer) {
		return 0, false
	}
	return t.directory.GetNodeID(peer)
}

// publish applies records, and reports whether any address has changed. Both limits prefer the oldest members, so all
// nodes agree, and no key can be chosen to displace one. This node's own address always applies.
func (t *Table) publish() bool {
	ids := map[protocol.PublicKey]uint32{}
	t.sorted = nil
	for key, record := range t.records {
		if id, isAdmitted := t.findNodeID(key); isAdmitted {
			ids[key], t.sorted = id, append(t.sorted, *record)
		}
	}
	slices.SortFunc(t.sorted, func(left, right wire.AddressRecord) int { return cmp.Compare(ids[left.NodeKey], ids[right.NodeKey]) })
	t.sorted = t.sorted[:min(len(t.sorted), maxRecordCount)]
	t.digest = sha256.Sum256(wire.Encode(&wire.AddressRecords{Records: t.sorted}))

	meshHostCount := 0
	for _, host := range t.directory.ListHosts() {
		if t.isListed(host) {
			meshHostCount++
		}
	}
	addresses, kept := map[protocol.PublicKey]string{}, map[protocol.PublicKey]*wire.AddressRecord{}
	for _, record := range t.sorted {
		peer, _ := t.directory.FindPeer(record.NodeKey)
		isAdded := !t.directory.IsProducer(peer) && !t.isListed(peer)
		if kept[record.NodeKey] = t.records[record.NodeKey]; len(record.Address) > 0 && (!isAdded || meshHostCount < MaxMeshHostCount) {
			if addresses[record.NodeKey] = string(record.Address); isAdded {
				meshHostCount++
			}
		}
	}
	if own := t.records[t.ownKey]; own != nil {
		if kept[t.ownKey] = own; len(own.Address) > 0 {
			addresses[t.ownKey] = string(own.Address)
		}
	}
	t.records = kept
	previous := t.addresses.Swap(&addresses)
	return previous == nil || !maps.Equal(*previous, addresses)
}
