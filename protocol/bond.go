package protocol

const (
	// MaxPoolSize bounds the waiting, active and leaving bonds together, and so the pool of version 3.
	MaxPoolSize = 1 << 15
	// MaxBondCount bounds a bond table.
	MaxBondCount = 2 * MaxPoolSize

	bondSize = 8 + 32 + 32 + 96 + 8 + 1 + 1 + 8 + 8
)

// BondStatus is a stage of a bond. It never decreases.
type BondStatus uint8

const (
	// BondWaiting is outside the pool until a heartbeat and the churn limit admit it.
	BondWaiting BondStatus = iota + 1
	// BondActive is in the pool.
	BondActive
	// BondLeaving is in the pool until the churn limit lets it out.
	BondLeaving
	// BondUnbonding is outside the pool, and can still forfeit its stake.
	BondUnbonding
	// BondClosed awaits the payout of its balance.
	BondClosed
)

// Bond is one checker and its stake.
type Bond struct {
	ID uint64
	// OwnerKey signs the exit, and its account receives the payouts.
	OwnerKey PublicKey
	// NodeKey and CheckerKey are zero in the bond of a refused deposit.
	NodeKey    PublicKey
	CheckerKey BLSKey
	// Balance is the stake and the unpaid rewards. The treasury holds it.
	Balance     uint64
	IsForfeited bool
	Status      BondStatus
	// StatusEpoch is the index of the first epoch with Status.
	StatusEpoch uint64
	// SuspectedEpoch is the index of the epoch since which the bond owes a heartbeat, or 0.
	SuspectedEpoch uint64
}

func (b *Bond) transcode(c *codec) {
	c.codeUint64(&b.ID)
	c.codeFixed(b.OwnerKey[:])
	c.codeFixed(b.NodeKey[:])
	c.codeFixed(b.CheckerKey[:])
	c.codeUint64(&b.Balance)
	c.codeBool(&b.IsForfeited)
	c.codeUint8((*uint8)(&b.Status))
	if b.Status < BondWaiting || b.Status > BondClosed {
		c.fail("bond status is %d, expected 1 to 5", b.Status)
	}
	c.codeUint64(&b.StatusEpoch)
	c.codeUint64(&b.SuspectedEpoch)
}

// IsInPool reports whether the bond's checker votes.
func (b *Bond) IsInPool() bool { return b.Status == BondActive || b.Status == BondLeaving }

// CanExit reports whether an exit would change the bond.
func (b *Bond) CanExit() bool { return b.Status <= BondActive }

// IsSuspected reports whether a heartbeat would change the bond.
func (b *Bond) IsSuspected() bool { return b.SuspectedEpoch != 0 }

// CanForfeit reports whether evidence would change the bond.
func (b *Bond) CanForfeit() bool { return !b.IsForfeited && b.Status != BondClosed }

// CanBeSuspected reports whether an update may suspect the bond.
func (b *Bond) CanBeSuspected() bool { return b.Status == BondActive && !b.IsSuspected() }

// BondTable holds the bonds of one epoch. Its bonds that are in the pool have the order of the pool.
// Waiting, active and leaving bonds with one node key have no such bond of another node key between them.
type BondTable struct {
	Bonds []Bond
	// ForfeitedTotal stays in the treasury for good.
	ForfeitedTotal uint64
	// DepositCount counts the deposits that have become bonds. Later ones are queued.
	DepositCount uint64
	// QueuedAmountLimit is at least the amount of each queued deposit that was executed before this epoch.
	QueuedAmountLimit uint64
}

func (t *BondTable) transcode(c *codec) {
	codeList(c, &t.Bonds, MaxBondCount, bondSize, (*Bond).transcode)
	c.codeUint64(&t.ForfeitedTotal)
	c.codeUint64(&t.DepositCount)
	c.codeUint64(&t.QueuedAmountLimit)
}

// MarshalText implements encoding.TextMarshaler with the base64 of the encoding.
func (t *BondTable) MarshalText() ([]byte, error) { return marshalBase64(t), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *BondTable) UnmarshalText(text []byte) error { return unmarshalBase64(text, t) }

// Hash returns EpochRecord.TableHash.
func (t *BondTable) Hash() Hash {
	c := codec{data: make([]byte, 0, 28+len(t.Bonds)*bondSize)}
	t.transcode(&c)
	return hashTagged(tagBondTable, c.data)
}

// listHosts groups the pool by node key. A host has its name in genesisHosts, or else its node key in hex.
func (t *BondTable) listHosts(genesisHosts []Host) (hosts []Host) {
	names := make(map[PublicKey]string, len(genesisHosts))
	for _, host := range genesisHosts {
		names[host.NodeKey] = host.Name
	}
	for index := range t.Bonds {
		bond := &t.Bonds[index]
		if !bond.IsInPool() {
			continue
		}
		if len(hosts) == 0 || hosts[len(hosts)-1].NodeKey != bond.NodeKey {
			name, isFounder := names[bond.NodeKey]
			if !isFounder {
				name = FormatHostName(bond.NodeKey)
			}
			hosts = append(hosts, Host{Name: name, NodeKey: bond.NodeKey})
		}
		hosts[len(hosts)-1].CheckerCount++
	}
	return hosts
}
