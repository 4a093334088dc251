package protocol_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// churnRun drives a network with random users, producers and configurations, and keeps its own accounts.
type churnRun struct {
	*migratedNetwork
	random *rand.Rand
	supply uint64
	// ownerCount counts the depositors. Each has its own account, from test account 1000 on.
	ownerCount uint64
	// paidAmounts sums the payouts by recipient.
	paidAmounts map[protocol.Address]uint64
	// forfeitedOwners, admittedOwners and refusedOwners record what became of bonds.
	forfeitedOwners, admittedOwners, refusedOwners map[protocol.PublicKey]bool
}

func sumBalances(accounts testchain.Accounts) (total uint64) {
	for _, account := range accounts {
		total += account.Balance
	}
	return total
}

// addTraffic adds a block with fees and deposits, some with a wrong amount, a bad signature or a key that is in use.
func (r *churnRun) addTraffic() {
	amount := r.chain.GetLatestEpoch().Configuration.BondAmount
	transfers := []protocol.Transfer{r.newSponsored(10, testchain.GetAddress(11), 12, 1, 1+r.random.Uint64N(40_000))}
	for funder := range r.random.Uint64N(4) {
		owner := 1000 + r.ownerCount
		r.ownerCount++
		nodeKeys := []protocol.PrivateKey{getNodeKey(r.random.Uint64N(4)), r.genesis.NodeKeys[r.random.IntN(len(r.genesis.NodeKeys))]}
		keys := r.newKeys(owner, nodeKeys[r.random.IntN(2)], r.ownerCount-r.random.Uint64N(8)/7)
		keys.CheckerSignature[50] ^= byte(r.random.IntN(8) / 7)
		transfers = append(transfers, r.newTransfer(funder, testchain.GetAddress(owner), amount+2, 1, nil), r.newDeposit(owner, amount+r.random.Uint64N(8)/7, keys))
	}
	r.addBlock(transfers...)
}

func (r *churnRun) runEpoch(isDraining bool) {
	if !isDraining {
		r.addTraffic()
	}
	update, shares, before := r.newUpdate(), r.getSealShares(), r.state
	treasury := r.getAccount(protocol.GetTreasuryAddress())
	for index, bond := range before.Table.Bonds {
		isDepositor := bond.ID >= uint64(r.chain.GetGenesisEpoch().CheckerCount)
		setBit := func(bitmap protocol.Bitmap, isApplicable bool, permille int) {
			if isApplicable && r.random.IntN(1000) < permille {
				bitmap.Set(uint32(index))
			}
		}
		if setBit(update.Alive, bond.IsSuspected(), 500); isDraining {
			setBit(update.Exiting, isDepositor && bond.CanExit(), 1000)
			continue
		}
		setBit(update.Exiting, bond.CanExit(), 5)
		setBit(update.Guilty, bond.CanForfeit() && bond.CheckerKey != protocol.BLSKey{}, 3)
		setBit(update.Suspected, bond.CanBeSuspected(), 10)
		r.forfeitedOwners[bond.OwnerKey] = r.forfeitedOwners[bond.OwnerKey] || update.Guilty.Has(uint32(index))
	}
	if !isDraining && r.random.IntN(5) == 0 {
		configuration := r.newConfiguration()
		configuration.BondAmount, configuration.ProducerShare = 1+r.random.Uint64N(3000), r.random.Uint64N(10_001)
		// The smaller payload allows only a few payouts.
		configuration.Parameters.MaxPayloadSize, configuration.Parameters.ListAuthorCount = []uint32{8192, 1 << 20}[r.random.IntN(2)], 1
		shares = r.replaceProducer(&configuration)
		update.Configuration = r.signConfiguration(configuration, shares)
	}
	if !isDraining {
		r.addTraffic() // These deposits miss the snapshot.
	}
	r.announceEpoch(copyValue(update), shares)
	if before.Table.Hash() != before.Record.TableHash {
		r.t.Fatal("ComputeNextEpoch modified its table")
	}
	block := r.payPayouts()
	r.checkMoney(treasury, before, block)
	r.checkPool(before)
}

func (r *churnRun) checkMoney(snapshotTreasury trie.Account, before *protocol.EpochState, block *version3Block) {
	table := &r.state.Table
	debt, paidTotal, queuedTotal := table.ForfeitedTotal, uint64(0), uint64(0)
	for _, bond := range table.Bonds {
		if debt += bond.Balance; bond.IsForfeited && bond.Balance > 0 {
			r.t.Fatalf("the forfeited bond %d has a balance of %d", bond.ID, bond.Balance)
		}
	}
	for index, payout := range r.state.Payouts {
		paidTotal, r.paidAmounts[payout.Recipient] = paidTotal+payout.Amount, r.paidAmounts[payout.Recipient]+payout.Amount
		if block.Results[index] != protocol.ResultExecuted {
			r.t.Fatalf("payout %d is %s", index, block.Results[index])
		}
	}
	for _, deposit := range r.deposits[table.DepositCount:] {
		queuedTotal += deposit.Amount
	}
	balance := r.getAccount(protocol.GetTreasuryAddress()).Balance
	if sumBalances(r.accounts) != r.supply || balance < debt+queuedTotal || table.ForfeitedTotal < before.Table.ForfeitedTotal {
		r.t.Fatalf("epoch %d: supply is %d of %d, and the treasury holds %d for debts of %d", r.state.Record.Index, sumBalances(r.accounts), r.supply, balance, debt+queuedTotal)
	}
	// Unless payouts were cut off, only the remainders of the divisions stay unassigned.
	epoch := r.chain.GetLatestEpoch()
	isCutOff := len(r.state.Payouts) == int(epoch.BucketCount)*epoch.BucketCapacity()
	if remainder := snapshotTreasury.Balance - paidTotal - debt; !isCutOff && remainder >= uint64(epoch.CheckerCount)+uint64(len(epoch.Producers)) {
		r.t.Fatalf("epoch %d leaves %d unassigned", epoch.Index, remainder)
	}
}

func (r *churnRun) checkPool(before *protocol.EpochState) {
	epoch, record := r.chain.GetLatestEpoch(), &r.state.Record
	if churnLimit := (len(r.pools[epoch.Index-1].Keys) + 99) / 100; len(record.Added) > churnLimit || len(record.Removed) > churnLimit {
		r.t.Fatalf("epoch %d adds %d and removes %d checkers, the limit is %d", epoch.Index, len(record.Added), len(record.Removed), churnLimit)
	}
	nodeKeys, checkerKeys := map[protocol.PublicKey]bool{}, map[protocol.BLSKey]bool{}
	for _, host := range epoch.Hosts {
		nodeKeys[host.NodeKey] = true
	}
	for _, bond := range r.state.Table.Bonds {
		r.admittedOwners[bond.OwnerKey] = r.admittedOwners[bond.OwnerKey] || bond.IsInPool()
		r.refusedOwners[bond.OwnerKey] = bond.CheckerKey == protocol.BLSKey{}
		if !r.refusedOwners[bond.OwnerKey] && checkerKeys[bond.CheckerKey] {
			r.t.Fatalf("bond %d repeats a checker key", bond.ID)
		}
		checkerKeys[bond.CheckerKey] = true
		if index := slices.IndexFunc(before.Table.Bonds, func(old protocol.Bond) bool { return old.ID == bond.ID }); index >= 0 && before.Table.Bonds[index].Status > bond.Status {
			r.t.Fatalf("the status of bond %d decreased", bond.ID)
		}
	}
	if len(nodeKeys) != len(epoch.Hosts) || len(r.pools[epoch.Index].Keys) != int(epoch.CheckerCount) {
		r.t.Fatalf("epoch %d has %d hosts with %d node keys, and %d checkers for %d bonds", epoch.Index, len(epoch.Hosts), len(nodeKeys), epoch.CheckerCount, len(r.pools[epoch.Index].Keys))
	}
}

func TestSupplyBalancesAndEveryDepositIsRepaidOrForfeited(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := &churnRun{
				migratedNetwork: newMigratedNetwork(t, newVersion3Options(210, 5, uint32(seed))), random: rand.New(rand.NewPCG(seed, 39)), paidAmounts: map[protocol.Address]uint64{},
				forfeitedOwners: map[protocol.PublicKey]bool{}, admittedOwners: map[protocol.PublicKey]bool{}, refusedOwners: map[protocol.PublicKey]bool{},
			}
			r.supply = sumBalances(r.accounts)
			for range 20 {
				r.runEpoch(false)
			}
			for int(r.state.Table.DepositCount) < len(r.deposits) || slices.ContainsFunc(r.state.Table.Bonds, func(bond protocol.Bond) bool { return bond.ID >= 210 }) {
				if r.runEpoch(true); r.state.Record.Index > 80 {
					t.Fatal("depositors that exited still have bonds")
				}
			}
			admittedCount, refusedCount := 0, 0
			for _, deposit := range r.deposits {
				paidAmount := r.paidAmounts[deposit.Sender.Address()]
				if r.admittedOwners[deposit.Sender] {
					admittedCount++
				} else if r.refusedOwners[deposit.Sender] {
					refusedCount++
				}
				if !r.forfeitedOwners[deposit.Sender] && (paidAmount < deposit.Amount || paidAmount > deposit.Amount && !r.admittedOwners[deposit.Sender]) {
					t.Errorf("owner %x deposited %d and received %d", deposit.Sender, deposit.Amount, paidAmount)
				}
			}
			if admittedCount == 0 || refusedCount == 0 || r.state.Table.ForfeitedTotal == 0 {
				t.Errorf("the run has %d admitted and %d refused deposits, and forfeits %d", admittedCount, refusedCount, r.state.Table.ForfeitedTotal)
			}
			// The light client derives each pool from the records, and the signers come from the tables.
			light := r.openLightChain(r.proofs...)
			var group errgroup.Group
			for _, index := range r.random.Perm(len(r.proofs))[:8] {
				group.Go(func() error { return light.VerifyCertificate(&r.proofs[index].Certificate) })
			}
			requireNoError(t, group.Wait())
		})
	}
}

func TestBondPassesThroughEachStatus(t *testing.T) {
	t.Parallel()
	n := newMigratedNetwork(t, newVersion3Options(12, 3, 2))
	n.addBlock(n.newDeposit(0, testBondAmount, n.newKeys(0, getNodeKey(0), 0)), n.newDeposit(1, testBondAmount, n.newKeys(1, getNodeKey(1), 1)))
	const liveID, silentID = 12, 13
	var statuses [][2]protocol.BondStatus
	for step := range 7 {
		update := n.newUpdate()
		switch step {
		case 1:
			update.Alive.Set(uint32(n.findBond(liveID)))
			update.Suspected.Set(0)
		case 2:
			update.Exiting.Set(uint32(n.findBond(liveID)))
		}
		n.startEpoch(update)
		statuses = append(statuses, [2]protocol.BondStatus{})
		for position, id := range []uint64{liveID, silentID} {
			if index := n.findBond(id); index >= 0 {
				statuses[step][position] = n.state.Table.Bonds[index].Status
			}
		}
		if isRemoved := n.findBond(0) < 0 || !n.state.Table.Bonds[n.findBond(0)].IsInPool(); isRemoved != (step >= 4) {
			t.Errorf("step %d: the removal of the silent founder is %t", step, isRemoved)
		}
	}
	const waiting, active, unbonding = protocol.BondWaiting, protocol.BondActive, protocol.BondUnbonding
	if expected := [][2]protocol.BondStatus{{waiting, waiting}, {active, waiting}, {unbonding, waiting}, {unbonding, unbonding}, {0, unbonding}, {}, {}}; !slices.Equal(statuses, expected) {
		t.Errorf("statuses are %v, expected %v", statuses, expected)
	}
	for owner := range uint64(2) {
		if balance := n.getAccount(testchain.GetAddress(owner)).Balance; balance != protocol.TestAccountBalance-1 {
			t.Errorf("owner %d has %d, expected to lose only the fee", owner, balance)
		}
	}
}

func TestLastCommitteeCannotLeave(t *testing.T) {
	n := newMigratedNetwork(t, newVersion3Options(8, 1, 2))
	update := n.newUpdate()
	update.Exiting = newBitmap(8, listIndexes(8)...)
	for n.startEpoch(update); n.state.Record.Index < 6; {
		n.startEpoch(n.newUpdate())
	}
	if epoch := n.chain.GetLatestEpoch(); epoch.CheckerCount != 6 {
		t.Errorf("the pool has %d checkers, expected min_committee_size %d", epoch.CheckerCount, epoch.Configuration.MinCommitteeSize)
	}
}

// newKeylessDeposits returns the first count transfers of account 0, as deposits that an update refuses.
func (n *migratedNetwork) newKeylessDeposits(count int, amount uint64) []protocol.Transfer {
	transfers := make([]protocol.Transfer, count)
	for index := range transfers {
		transfers[index] = n.newTransfer(0, protocol.GetTreasuryAddress(), amount, 1, func(transfer *protocol.Transfer) {
			transfer.Nonce = uint64(index)
			transfer.SetDeposit(protocol.Deposit{})
		})
	}
	return transfers
}

func TestQueuedDepositsAreCollectedInOrderAndNeverDistributed(t *testing.T) {
	t.Parallel()
	n := newMigratedNetwork(t, newVersion3Options(12, 1, 2))
	transfers := n.newKeylessDeposits(2*protocol.MaxCollectedCount+1, testBondAmount)
	n.addBlock(transfers...)
	update, configuration := n.newUpdate(), n.newConfiguration()
	configuration.BondAmount = 1
	update.Configuration = n.signConfiguration(configuration, n.getSealShares())
	for _, expectedCount := range []int{protocol.MaxCollectedCount, 2 * protocol.MaxCollectedCount, len(transfers)} {
		if n.startEpoch(update); int(n.state.Table.DepositCount) != expectedCount {
			t.Fatalf("%d deposits are collected, expected %d", n.state.Table.DepositCount, expectedCount)
		}
		update = n.newUpdate()
	}
	for range 2 {
		n.startEpoch(n.newUpdate())
	}
	if balance, expected := n.getAccount(testchain.GetAddress(0)).Balance, uint64(protocol.TestAccountBalance-len(transfers)); balance != expected {
		t.Errorf("the depositor has %d, expected %d", balance, expected)
	}
}

// replaceTable starts an epoch whose table also has count bonds of status, which have no keys.
func (n *migratedNetwork) replaceTable(count int, status protocol.BondStatus) {
	state := requireValue(protocol.ComputeNextEpoch(n.chain, &n.state.Table, n.newUpdate()))
	for id := range uint64(count) {
		state.Table.Bonds = append(state.Table.Bonds, protocol.Bond{ID: 1<<32 + id, Status: status, StatusEpoch: state.Record.Index, SuspectedEpoch: state.Record.Index})
	}
	state.Record.TableHash, n.head.Number = state.Table.Hash(), state.Record.FirstNumber-1
	n.applyState(state, n.getSealShares())
	n.payPayouts()
}

func TestFullPoolRefundsAndFullTableDelaysDeposits(t *testing.T) {
	t.Parallel()
	n := newMigratedNetwork(t, newVersion3Options(12, 1, 2))
	n.replaceTable(protocol.MaxPoolSize-13, protocol.BondWaiting)
	n.replaceTable(protocol.MaxPoolSize-1, protocol.BondUnbonding)
	for owner := range uint64(3) {
		n.addBlock(n.newDeposit(owner, testBondAmount, n.newKeys(owner, getNodeKey(owner), owner)))
	}
	n.startEpoch(n.newUpdate())
	bonds := n.state.Table.Bonds
	if len(bonds) != protocol.MaxBondCount || bonds[n.findBond(12)].Status != protocol.BondWaiting || bonds[n.findBond(13)].Status != protocol.BondUnbonding || n.findBond(14) >= 0 {
		t.Errorf("the table has %d bonds and ends with %+v, expected one waiting, one refused and one queued deposit", len(bonds), bonds[len(bonds)-2:])
	}
	n.startEpoch(n.newUpdate())
	if n.startEpoch(n.newUpdate()); n.findBond(14) < 0 {
		t.Error("the queued deposit is not collected although unbonding bonds have closed")
	}
}

func TestCopiedKeysDoNotBlockTheirOwner(t *testing.T) {
	n := newMigratedNetwork(t, newVersion3Options(12, 1, 2))
	keys := n.newKeys(1, getNodeKey(0), 0)
	n.addBlock(n.newDeposit(0, testBondAmount, keys), n.newDeposit(1, testBondAmount, keys))
	n.startEpoch(n.newUpdate())
	if copied, own := n.state.Table.Bonds[n.findBond(12)], n.state.Table.Bonds[n.findBond(13)]; copied.Status != protocol.BondUnbonding || own.Status != protocol.BondWaiting {
		t.Errorf("the copy has status %d and the owner's bond %d, expected unbonding and waiting", copied.Status, own.Status)
	}
}

// Under ZIP-215 anyone can sign for the zero key, which marks the bond of a refused deposit.
func TestDepositWithTheZeroNodeKeyIsRefused(t *testing.T) {
	n := newMigratedNetwork(t, newVersion3Options(12, 1, 2))
	keys, owner := n.newKeys(0, getNodeKey(0), 0), protocol.DeriveTestAccountKey(0).PublicKey()
	keys.NodeKey, keys.NodeSignature = protocol.PublicKey{}, protocol.Ed25519Signature{0: 1}
	keys.CheckerSignature = n.checkerKeys[keys.CheckerKey].Sign(protocol.BuildMessage("deposit", n.chain.ID, owner[:], keys.NodeKey[:], keys.CheckerKey[:]))
	n.addBlock(n.newDeposit(0, testBondAmount, keys))
	if n.startEpoch(n.newUpdate()); !keys.Verify(n.chain.ID, owner) || n.state.Table.Bonds[12].Status != protocol.BondUnbonding {
		t.Errorf("the bond is %+v, expected valid signatures and a refusal", n.state.Table.Bonds[12])
	}
}

func TestInvalidUpdatesAreRefused(t *testing.T) {
	t.Parallel()
	n := newMigratedNetwork(t, newVersion3Options(1100, 2, 2))
	n.startEpoch(n.newUpdate())
	oldSnapshot := n.proofs[1].Certificate
	emptyUpdate := n.newUpdate()
	emptyUpdate.Snapshot = oldSnapshot
	_, err := protocol.ComputeNextEpoch(n.chain, &n.state.Table, emptyUpdate)
	requireError(t, err, protocol.ErrInvalid)
	_, err = protocol.ComputeNextEpoch(n.chain, &protocol.BondTable{}, n.newUpdate())
	requireError(t, err, protocol.ErrUncommitted)

	failed := n.newDeposit(2, 1, n.newKeys(2, getNodeKey(0), 2))
	n.addBlock(n.newDeposit(0, testBondAmount, n.newKeys(0, getNodeKey(0), 0)), n.newDeposit(1, testBondAmount, n.newKeys(1, getNodeKey(0), 1)), failed)
	configure := func(edit func(*protocol.Configuration)) func(*protocol.Update) {
		return func(update *protocol.Update) {
			configuration := n.newConfiguration()
			edit(&configuration)
			update.Configuration = n.signConfiguration(configuration, n.getSealShares())
		}
	}
	for name, edit := range map[string]func(*protocol.Update){
		"early timestamp":               func(u *protocol.Update) { u.TimestampMS-- },
		"timestamp 0":                   func(u *protocol.Update) { u.TimestampMS = 0 },
		"near first number":             func(u *protocol.Update) { u.FirstNumber = n.head.Number + 8 },
		"distant first number":          func(u *protocol.Update) { u.FirstNumber = n.head.Number + 65 },
		"unsigned snapshot":             func(u *protocol.Update) { u.Snapshot.Signature = oldSnapshot.Signature },
		"omitted deposit":               func(u *protocol.Update) { n.setDeposits(u, n.deposits[0]) },
		"reordered deposits":            func(u *protocol.Update) { n.setDeposits(u, n.deposits[1], n.deposits[0]) },
		"repeated deposit":              func(u *protocol.Update) { n.setDeposits(u, n.deposits[0], n.deposits[0]) },
		"failed deposit":                func(u *protocol.Update) { n.setDeposits(u, n.deposits[0], failed) },
		"long bitmap":                   func(u *protocol.Update) { u.Guilty = append(u.Guilty, 0) },
		"bit beyond the table":          func(u *protocol.Update) { u.Exiting.Set(1100) },
		"unsuspected heartbeat":         func(u *protocol.Update) { u.Alive.Set(0) },
		"too many suspects":             func(u *protocol.Update) { u.Suspected = newBitmap(1100, listIndexes(protocol.MaxSuspectedCount+1)...) },
		"repeated sequence":             configure(func(c *protocol.Configuration) { c.Sequence-- }),
		"short epoch":                   configure(func(c *protocol.Configuration) { c.Parameters.BlockIntervalMS, c.EpochDurationMS = 10, 3999 }),
		"one unbonding epoch":           configure(func(c *protocol.Configuration) { c.UnbondingEpochs = 1 }),
		"committee above pool":          configure(func(c *protocol.Configuration) { c.MinCommitteeSize = 1101 }),
		"decimals without a unit":       configure(func(c *protocol.Configuration) { c.Unit = protocol.Unit{Decimals: 2} }),
		"control character in the unit": configure(func(c *protocol.Configuration) { c.Unit.Name = "A\x1b" }),
		"oversized block":               configure(func(c *protocol.Configuration) { c.Parameters.MaxBlockTransactions = 1<<19 + 1 }),
		"payout to treasury":            configure(func(c *protocol.Configuration) { c.Producers[0].PayoutAddress = protocol.GetTreasuryAddress() }),
		"host as producer":              configure(func(c *protocol.Configuration) { c.Producers[0].NodeKey = n.state.Table.Bonds[0].NodeKey }),
		"foreign share key":             configure(func(c *protocol.Configuration) { c.Producers[3].SealShareKey = c.SealKey }),
		"unproven seal key":             configure(func(c *protocol.Configuration) { n.replaceProducer(c) }),
		"majority configures": func(u *protocol.Update) {
			configure(func(*protocol.Configuration) {})(u)
			u.Configuration.Quorum = n.signQuorum(n.chain.GetLatestEpoch(), protocol.BuildConfigurationMessage(n.chain.ID, u.Configuration.Configuration.Hash()), 733)
		},
	} {
		update := n.newUpdate()
		edit(update)
		if _, err := protocol.ComputeNextEpoch(n.chain, &n.state.Table, update); err == nil {
			t.Errorf("%s: the update is valid", name)
		}
	}
	update := n.newUpdate()
	configure(func(c *protocol.Configuration) { c.Parameters.MaxBlockTransactions, c.Parameters.MinFee = 1<<19, 7 })(update)
	n.startEpoch(update)
	transfer := n.newTransfer(5, testchain.GetAddress(6), 1, 6, nil)
	requireError(t, n.chain.GetLatestEpoch().CheckTransferFields(&transfer), protocol.ErrInvalid)
}

// BenchmarkBoundary times the largest pool's update with 1% exits, and each step that follows it.
func BenchmarkBoundary(b *testing.B) {
	options := newVersion3Options(protocol.MaxPoolSize-protocol.MaxCollectedCount, 100, 2)
	options.HostCount, options.AccountCount = 1600, protocol.MaxCollectedCount
	n := newMigratedNetwork(b, options)
	var transfers []protocol.Transfer
	for owner := range uint64(protocol.MaxCollectedCount) {
		transfers = append(transfers, n.newDeposit(owner, testBondAmount, n.newKeys(owner, getNodeKey(owner), owner)))
	}
	n.addBlock(transfers...)
	run := func(name string, step func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				requireNoError(b, step())
			}
		})
	}
	update := n.newUpdate()
	computeNextEpoch := func() error { _, err := protocol.ComputeNextEpoch(n.chain, &n.state.Table, update); return err }
	run("ComputeNextEpoch/deposits=400", computeNextEpoch)
	n.startEpoch(update)
	n.addBlock(n.newTransfer(0, testchain.GetAddress(1), 1, 100_000_000, nil))
	update = n.newUpdate()
	for index, bond := range n.state.Table.Bonds {
		if bond.IsSuspected() {
			update.Alive.Set(uint32(index))
		} else if index%100 == 0 {
			update.Exiting.Set(uint32(index))
		}
	}
	run("ComputeNextEpoch/deposits=0", computeNextEpoch)
	previous, light := n.chain, n.openLightChain(n.proofs...)
	n.startEpoch(update)
	b.Logf("%d bonds, %d payouts, a proof of %d bytes", len(n.state.Table.Bonds), len(n.state.Payouts), len(protocol.Encode(n.proofs[2])))
	run("ApplyEpochState", func() error { _, err := protocol.ApplyEpochState(previous, n.state); return err })
	certificate := n.certify(n.head)
	run("ApplyEpochProof+VerifyCertificate", func() error {
		return requireValue(protocol.ApplyEpochProof(light, n.proofs[2])).VerifyCertificate(certificate)
	})
}
