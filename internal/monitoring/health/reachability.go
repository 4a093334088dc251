package health

import (
	"fmt"
	"strings"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// maxNameCount bounds the names of missing nodes in one description.
const maxNameCount = 8

// reachability holds the nodes that this node reaches. A producer weighs 1, and a host its count of checkers.
type reachability struct{ producers, hosts tally }

type tally struct {
	weight, totalWeight int
	missingNames        []string
}

func countReachablePeers(options *Options, epoch *membership.Epoch) (r reachability) {
	add := func(t *tally, peer wire.Peer, name string, weight int) {
		if t.totalWeight += weight; peer == options.Self || options.IsReachable(peer) {
			t.weight += weight
		} else {
			t.missingNames = append(t.missingNames, name)
		}
	}
	for index, peer := range epoch.ProducerPeers {
		add(&r.producers, peer, epoch.Producers[index].Name, 1)
	}
	for index, peer := range epoch.HostPeers {
		add(&r.hosts, peer, epoch.Hosts[index].Name, int(epoch.Hosts[index].CheckerCount))
	}
	return r
}

// describe returns "" if no node is missing.
func (t *tally) describe(unit string, quorum int) string {
	if len(t.missingNames) == 0 {
		return ""
	}
	return fmt.Sprintf("%d of %d %s are reachable and %d are needed (missing: %s)", t.weight, t.totalWeight, unit, quorum, JoinNames(t.missingNames))
}

// JoinNames lists the first maxNameCount of names, and counts the others.
func JoinNames(names []string) string {
	text := strings.Join(names[:min(len(names), maxNameCount)], ", ")
	if len(names) > maxNameCount {
		text += fmt.Sprintf(" and %d more", len(names)-maxNameCount)
	}
	return text
}
