package audit

import "github.com/sitarapay/bucketchain/protocol"

// checkBonds checks that the bond table of epoch has the pool that the records give, and that its forfeited
// bonds, which it reports, hold nothing.
func (a *auditor) checkBonds(epoch *protocol.Epoch, table *protocol.BondTable) {
	var poolSize, mismatchCount uint32
	for index := range table.Bonds {
		bond := &table.Bonds[index]
		if bond.IsForfeited {
			a.report.update(func() { a.report.ForfeitedBondIDs = append(a.report.ForfeitedBondIDs, bond.ID) })
			a.report.check(PromiseSupply, bond.Balance == 0, "the forfeited bond %d has the balance %d", bond.ID, bond.Balance)
		}
		if !bond.IsInPool() {
			continue
		}
		if poolSize >= epoch.CheckerCount || epoch.GetCheckerKey(poolSize) != bond.CheckerKey {
			mismatchCount++
		}
		poolSize++
	}
	a.report.check(PromiseQuorums, poolSize == epoch.CheckerCount && mismatchCount == 0,
		"epoch %d has %d checkers, but its table has %d bonds in the pool, of which %d have other keys", epoch.Index, epoch.CheckerCount, poolSize, mismatchCount)
}
