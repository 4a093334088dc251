package mempool

// reserveDivisor relates each reserve to the backlog limit.
const reserveDivisor = 16

// usage holds the costs that are charged against the pool's limits.
type usage struct {
	// unfundedCost is the part of waitingCost whose senders had no account on arrival.
	totalCost, waitingCost, unfundedCost int
	costByOrigin                         [originCount]int
}

// charge adds cost, which is negative for a release, to totalCost and costByOrigin.
func (u *usage) charge(origin Origin, cost int) {
	u.totalCost += cost
	u.costByOrigin[origin] += cost
}

// chargeWaiting is charge for waitingCost and unfundedCost.
func (u *usage) chargeWaiting(isUnfunded bool, cost int) {
	u.waitingCost += cost
	if isUnfunded {
		u.unfundedCost += cost
	}
}

// senderUsage is the part of a senderQueue that the limits depend on.
type senderUsage struct {
	hasAccount                  bool
	nextNonce                   uint64
	executableCost, waitingCost int
}

// wouldExecute is also true for a lower nonce, which only Check can encounter, after a duplicate in its batch.
func (s senderUsage) wouldExecute(nonce uint64) bool {
	return s.hasAccount && nonce <= s.nextNonce
}

// backlog bounds the cost of executable and incoming transfers by limit, which is at most Config.MaxBytes.
type backlog struct {
	limit, incomingCost int
}

// SetBacklog makes Check refuse local transfers once limitCount transfers are executable or incoming. incomingCount
// transfers were admitted by other producers and are not verified yet. It does not wait for the pool's lock.
func (p *Pool) SetBacklog(limitCount, incomingCount int) {
	p.backlogLimitCount.Store(int64(limitCount))
	p.incomingCount.Store(int64(incomingCount))
}

func (p *Pool) getBacklog() backlog {
	return backlog{
		limit:        min(int(p.backlogLimitCount.Load())*p.minCost, p.config.MaxBytes),
		incomingCost: int(p.incomingCount.Load()) * p.minCost,
	}
}

// checkCapacity returns the refusal of an entry that does not fit, or nil.
func (p *Pool) checkCapacity(entry *Entry, origin Origin, sender senderUsage, used usage, applied backlog) error {
	cost := p.getCost(entry)
	freeCost, waitingCapacity := p.computeSpace(origin, used, applied)
	if sender.wouldExecute(entry.Transfer.Nonce) {
		// The sender's waiting transfers do not count, so they never prevent it from filling their gap.
		return checkShare(cost, sender.executableCost, freeCost)
	}
	if err := checkShare(cost, sender.executableCost+sender.waitingCost, freeCost); err != nil {
		return err
	}
	// The transfer that creates the account may still be on its way from another producer, so a sender
	// without one can wait too, but such senders get only half of the waiting area.
	if !sender.hasAccount && used.unfundedCost+cost > waitingCapacity/2 && p.recipientCounts[entry.Sender] == 0 {
		return ErrUnknownSender
	}
	return checkShare(cost, sender.waitingCost, waitingCapacity-used.waitingCost)
}

// computeSpace returns the cost that transfers of origin may still add, and the size of their waiting area.
// Forwarded transfers get a quarter more, because producers admit concurrently and should all end up with each transfer.
// Each local origin keeps a reserve beyond that, so that a faulty producer cannot block admission by forwarding.
func (p *Pool) computeSpace(origin Origin, used usage, applied backlog) (freeCost, waitingCapacity int) {
	capacity := p.config.MaxBytes
	forwardedCapacity := capacity + capacity/4
	if origin == Forwarded {
		return forwardedCapacity - used.totalCost, forwardedCapacity / 3
	}
	executableCost := used.totalCost - used.waitingCost
	sharedCost := min(capacity-used.totalCost, applied.limit-executableCost-applied.incomingCost)
	reservedCost := min(applied.limit/reserveDivisor-used.costByOrigin[origin], forwardedCapacity+capacity/reserveDivisor-used.totalCost)
	return max(sharedCost, reservedCost), capacity / 3
}

// checkShare applies a dynamic threshold (Choudhury and Hahne, 1998): a sender may hold twice the free
// space. One sender can take two thirds of an empty pool, and k senders leave 1/(2k+1) of it to the rest.
func checkShare(cost, senderCost, freeCost int) error {
	if cost > freeCost {
		return ErrFull
	}
	if senderCost+cost > 2*(freeCost-cost) && senderCost > 0 {
		return ErrSenderLimit
	}
	return nil
}

func (p *Pool) getCost(entry *Entry) int {
	return max(entry.Transfer.Size(), p.minCost)
}
