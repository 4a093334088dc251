package model

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"testing"
)

const (
	splitVote       = "honest hosts sign two headers at one height" // precedes every fork and double vote
	shortAbstention = "abstention ends below a forgotten vote"
	synchronizing   = 255 // the abstainHeight of a producer that waits for heartbeats
)

func TestPipelineRules(t *testing.T) {
	// The fields are producerCount, dishonestCount, heightCount, lostDiskCount, oldRecordCount, isBroadcastAtomic and variant.
	checkHealingCases(t, []testCase[*pipelineModel]{
		{"3 heights", "", false, newPipelineModel(pipelineConfig{8, 2, 3, 0, 0, false, currentRules})},
		{"4 heights", "", true, newPipelineModel(pipelineConfig{8, 2, 4, 0, 0, false, currentRules})},
		{"3 heights, 1 old record", "", true, newPipelineModel(pipelineConfig{8, 2, 3, 0, 1, false, currentRules})},
		{"3 heights, 1 lost disk", "", true, newPipelineModel(pipelineConfig{8, 2, 3, 1, 0, false, currentRules})},
		{"2 heights, 2 lost disks, atomic broadcast", "", true, newPipelineModel(pipelineConfig{8, 2, 2, 2, 0, true, currentRules})},
		// This is a limit, not a mutation.
		{"2 lost disks", doubleSeal, false, newPipelineModel(pipelineConfig{8, 2, 2, 2, 0, false, currentRules})},

		{"certificate not synced", deadlock, false, newPipelineModel(pipelineConfig{8, 2, 3, 0, 0, false, certificateNotSynced})},
		{"highest header answer", doubleSeal, false, newPipelineModel(pipelineConfig{8, 2, 2, 2, 0, true, highestHeaderAnswer})},
		{"abstains at two heights", shortAbstention, false, newPipelineModel(pipelineConfig{8, 2, 2, 1, 0, false, abstainsAtTwoHeights})},
		{"log keeps latest height", deadlock, false, newPipelineModel(pipelineConfig{8, 2, 3, 0, 0, false, logKeepsLatestHeight})},
		{"producer counts by height", deadlock, false, newPipelineModel(pipelineConfig{8, 2, 2, 1, 0, false, producerCountsByHeight})},
		{"host counts by height", deadlock, false, newPipelineModel(pipelineConfig{8, 2, 3, 0, 0, false, hostCountsByHeight})},
		{"records before certificate", deadlock, false, newPipelineModel(pipelineConfig{8, 2, 3, 0, 0, false, recordsBeforeCertificate})},
		{"signs before certificate", splitVote, false, newPipelineModel(pipelineConfig{8, 2, 3, 0, 0, false, recordsBeforeCertificate})},
	})
}

type pipelineVariant int

const (
	currentRules             pipelineVariant = iota
	certificateNotSynced                     // a host records a header without the certificate that let it sign
	highestHeaderAnswer                      // a host answers a seal query with its highest header only
	abstainsAtTwoHeights                     // currentRules abstains at three
	logKeepsLatestHeight                     // a restarted producer has no records, and no vote, below its log's last height
	producerCountsByHeight                   // the seal query counts headers of any parent
	hostCountsByHeight                       // a host that trusts its record counts headers of any parent
	recordsBeforeCertificate                 // a host records and signs a header whose parent is only sealed
)

// pipelineConfig has 3 honest hosts, which restart any number of times and always apply the rule for trusted records,
// and 1 dishonest host. Ordering is one step, with the contract that instanceModel checks: a second header needs a
// quorum without the producers whose log has the first. Heights 1 and 2 may get an invalid header X, which producers
// seal and extend like a valid header A.
type pipelineConfig struct {
	producerCount, dishonestCount, heightCount int
	lostDiskCount, oldRecordCount              uint8 // of producers and of hosts
	isBroadcastAtomic                          bool  // a seal reaches every host in the step that creates it, and no host restarts
	variant                                    pipelineVariant
}

type pipelineModel struct {
	pipelineConfig
	headers   []header // index 0 is the genesis
	instances []instance
}

// header has the indexes of its own instance, its child's, and the one that its certificate or void certificate opens.
type header struct {
	name                               string
	height, instance, child, successor uint8
}

// instance is a height and a parent. headers and ancestors are bit sets; ancestors includes voided headers.
type instance struct {
	name               string
	height             uint8
	headers, ancestors uint32
	isDiscarded        bool // the parent is invalid
}

type pipelineProducer struct {
	log             uint32 // bit set of headers with a logged precommit
	queried         uint32 // bit set of instances for which a pool quorum knew no seal
	base            uint8  // lowest instance without a durable certificate or void certificate
	abstainHeight   uint8  // votes up to this height need a seal query; durable
	forgottenHeight uint8  // highest height that was open when the disk was lost
	minHeight       uint8  // for logKeepsLatestHeight
}

type pipelineHost struct {
	known          uint32 // bit set of sealed headers in memory
	record         uint8
	hasCertificate bool // the certificate or void certificate of the height below the record
}

type pipelineState struct {
	producers                     [6]pipelineProducer
	hosts                         [3]pipelineHost
	sealed, signed, decided       uint32 // headers with a seal; an honest host's signature; a certificate or void certificate
	lostDiskCount, oldRecordCount uint8
	hasDoubleSeal, isHealed       bool
}

func newPipelineModel(config pipelineConfig) *pipelineModel {
	m := &pipelineModel{pipelineConfig: config, headers: []header{{name: "G"}}}
	m.addInstance(1, "G", 0, false)
	return m
}

func (m *pipelineModel) addInstance(height uint8, parentName string, ancestors uint32, isDiscarded bool) uint8 {
	index := uint8(len(m.instances))
	m.instances = append(m.instances, instance{fmt.Sprintf("(%d, %s)", height, parentName), height, 0, ancestors, isDiscarded})
	for _, kind := range "AX" {
		if int(height) > m.heightCount || kind == 'X' && (height > 2 || isDiscarded) {
			break
		}
		id, added := len(m.headers), header{name: fmt.Sprintf("%s.%c%d", parentName, kind, height), height: height, instance: index}
		m.headers = append(m.headers, added)
		m.instances[index].headers |= 1 << id
		if !isDiscarded {
			added.child = m.addInstance(height+1, added.name, ancestors|1<<id, kind == 'X')
			if added.successor = added.child; kind == 'X' {
				added.successor = m.addInstance(height+1, parentName, ancestors|1<<id, false)
			}
			m.headers[id] = added
		}
	}
	return index
}

func (*pipelineModel) getInitialState() pipelineState { return pipelineState{} }

func (m *pipelineModel) getHonestCount() int { return m.producerCount - m.dishonestCount }

// getHonestQuorums returns the counts of honest producers and honest hosts that complete a quorum.
func (m *pipelineModel) getHonestQuorums(isHealed bool) (producerQuorum, hostQuorum int) {
	if isHealed {
		return getQuorum(m.producerCount), 3
	}
	return getQuorum(m.producerCount) - m.dishonestCount, 2
}

// selectHeaders returns the members of set with a height from first to last.
func (m *pipelineModel) selectHeaders(set uint32, first, last uint8) (selected uint32) {
	for ; set != 0; set &= set - 1 {
		if height := m.headers[bits.TrailingZeros32(set)].height; first <= height && height <= last {
			selected |= set & -set
		}
	}
	return selected
}

// getUpperInstance returns the instance of the child of base's sealed header, or base if it has no seal.
func (m *pipelineModel) getUpperInstance(state *pipelineState, base uint8) uint8 {
	if sealed := state.sealed & m.instances[base].headers; sealed != 0 {
		return m.headers[bits.TrailingZeros32(sealed)].child
	}
	return base
}

func (m *pipelineModel) emitSteps(state pipelineState, emit stepFunc[pipelineState]) {
	for index, producer := range state.producers[:m.getHonestCount()] {
		if !slices.Contains(state.producers[:index], producer) {
			m.emitProducerSteps(state, index, emit)
		}
	}
	for index := range state.hosts {
		m.emitHostSteps(state, index, emit)
	}
	for id := 1; id < len(m.headers); id++ {
		if m.instances[m.headers[id].instance].ancestors&^state.sealed == 0 {
			m.emitSeals(state, id, emit)
		}
	}
}

func (m *pipelineModel) emitSeals(state pipelineState, id int, emit stepFunc[pipelineState]) {
	candidate := &m.headers[id]
	quorum, _ := m.getHonestQuorums(state.isHealed)
	siblings, isSealed, voters := m.instances[candidate.instance].headers, state.sealed>>id&1 == 1, uint(0)
	for index, producer := range state.producers[:m.getHonestCount()] {
		isOpen := candidate.instance == producer.base || candidate.instance == m.getUpperInstance(&state, producer.base)
		mayVote := candidate.height >= producer.minHeight && (candidate.height > producer.abstainHeight || producer.queried>>candidate.instance&1 == 1)
		if lock := producer.log & siblings; isOpen && mayVote && (lock == 0 || lock == 1<<id && !isSealed) {
			voters |= 1 << index
		}
	}
	for signers := voters; signers != 0 && (isSealed || state.sealed&siblings == 0); signers = (signers - 1) & voters {
		if bits.OnesCount(signers) != quorum {
			continue
		}
		next, action := state, "# honest producers seal $"
		if next.sealed |= 1 << id; isSealed {
			next.hasDoubleSeal, action = true, "# honest producers seal a second header in the instance of $"
		}
		for index := range next.producers {
			next.producers[index].log |= uint32(signers>>index&1) << id
		}
		for index := 0; m.isBroadcastAtomic && index < len(next.hosts); index++ {
			next.hosts[index].known |= 1 << id
		}
		emit(next, action, quorum, candidate.name)
	}
}

func (m *pipelineModel) emitProducerSteps(state pipelineState, index int, emit stepFunc[pipelineState]) {
	producer, next := state.producers[index], state
	changed, base, upper := &next.producers[index], &m.instances[producer.base], m.getUpperInstance(&state, producer.base)
	emitChange := func(action, subject string) { emit(next, action, index, subject); next = state }
	producerQuorum, hostQuorum := m.getHonestQuorums(state.isHealed)
	if decided := state.decided & base.headers; decided != 0 {
		outcome := &m.headers[bits.TrailingZeros32(decided)]
		changed.base, changed.log = outcome.successor, producer.log&m.instances[outcome.successor].headers
		if producer.abstainHeight <= outcome.height {
			changed.abstainHeight, changed.queried = 0, 0
		}
		emitChange("p# syncs the certificate or void certificate of $", outcome.name)
	}
	isNotAhead := func(peer pipelineProducer) bool { return m.instances[peer.base].height <= base.height }
	if producer.abstainHeight == synchronizing && countMatches(state.producers[:m.getHonestCount()], isNotAhead) >= producerQuorum {
		if changed.abstainHeight = base.height + 2; m.variant == abstainsAtTwoHeights {
			changed.abstainHeight--
		}
		if changed.abstainHeight >= producer.forgottenHeight {
			changed.forgottenHeight = 0
		}
		emitChange("p# sees a quorum of heartbeats at no later height than $", base.name)
	}
	for _, open := range [2]uint8{producer.base, upper} {
		queried := &m.instances[open]
		knowsNone := func(host pipelineHost) bool {
			answer := host.known & queried.headers
			if m.variant == producerCountsByHeight {
				answer = m.selectHeaders(host.known, queried.height, queried.height)
			} else if m.variant == highestHeaderAnswer && m.selectHeaders(host.known, queried.height+1, 255) != 0 {
				answer = 0
			}
			return answer == 0 && m.headers[host.record].height <= queried.height
		}
		if producer.abstainHeight != synchronizing && queried.height <= producer.abstainHeight && countMatches(state.hosts[:], knowsNone) >= hostQuorum {
			changed.queried |= 1 << open
			emitChange("p# counts a pool quorum that knows no seal of $", queried.name)
		}
	}
	if !state.isHealed && state.lostDiskCount < m.lostDiskCount {
		next.lostDiskCount++
		*changed = pipelineProducer{abstainHeight: synchronizing}
		if m.lostDiskCount == 1 { // Heartbeats bound a forgotten height only while the other disks are intact.
			changed.forgottenHeight = m.instances[upper].height
		}
		emitChange("p# loses its disk while $ is open", m.instances[upper].name)
	}
	if latest := producer.log &^ base.headers; !state.isHealed && latest != 0 && m.variant == logKeepsLatestHeight {
		changed.log, changed.minHeight = latest, base.height+1
		emitChange("p# restarts with the log of $ only", m.instances[upper].name)
	}
}

func (m *pipelineModel) emitHostSteps(state pipelineState, index int, emit stepFunc[pipelineState]) {
	host, next := state.hosts[index], state
	changed, recorded := &next.hosts[index], &m.headers[host.record]
	emitChange := func(action, subject string) { emit(next, action, index, subject); next = state }
	_, hostQuorum := m.getHonestQuorums(state.isHealed)
	for set := m.selectHeaders(state.sealed, recorded.height+1, 255); set != 0; set &= set - 1 {
		id, bit := uint8(bits.TrailingZeros32(set)), set&-set
		candidate := &m.headers[id]
		own := &m.instances[candidate.instance]
		conflicts := own.headers &^ bit
		if m.variant == hostCountsByHeight {
			conflicts = m.selectHeaders(state.sealed, own.height, own.height) &^ bit
		}
		hasNoConflict := func(peer pipelineHost) bool { return peer.known&conflicts == 0 }
		isJustified := !own.isDiscarded && own.ancestors&^state.decided == 0
		if isJustified && hasNoConflict(host) && countMatches(state.hosts[:], hasNoConflict) >= hostQuorum {
			changed.record, changed.hasCertificate, changed.known = id, true, m.selectHeaders(host.known|bit, own.height, 255)
			isCertified := state.signed&bit != 0 // two honest signatures and the dishonest host's
			if state.isHealed {
				isCertified = countMatches(next.hosts[:], func(peer pipelineHost) bool { return peer.record == id }) == hostQuorum
			}
			if next.signed |= bit; isCertified {
				next.decided |= bit
			}
			emitChange("h# records and signs $", candidate.name)
		} else if m.variant == recordsBeforeCertificate && recorded.height+1 == own.height {
			changed.record, changed.hasCertificate, changed.known, next.signed = id, false, host.known|bit, state.signed|bit
			emitChange("h# records and signs $ without the parent's certificate", candidate.name)
		}
		if host.known&bit == 0 && !state.isHealed {
			changed.known |= bit
			emitChange("h# receives $", candidate.name)
		}
	}
	if !state.isHealed && !m.isBroadcastAtomic {
		*changed = pipelineHost{1 << host.record &^ 1, host.record, host.hasCertificate && m.variant != certificateNotSynced}
		emitChange("h# restarts and trusts its record $", recorded.name)
	}
	if !state.isHealed && state.oldRecordCount < m.oldRecordCount {
		*changed, next.oldRecordCount = pipelineHost{}, state.oldRecordCount+1
		emitChange("h# restarts and trusts a record that was rolled back to the genesis", "")
	}
}

func (m *pipelineModel) canonicalizeState(state pipelineState) pipelineState {
	slices.SortFunc(state.producers[:m.getHonestCount()], func(a, b pipelineProducer) int {
		return cmp.Or(int(a.base)-int(b.base), int(a.log)-int(b.log), int(a.abstainHeight)-int(b.abstainHeight), int(a.queried)-int(b.queried))
	})
	for index, host := range state.hosts { // At a decided height, only a recorded header affects an answer.
		state.hosts[index].known = m.selectHeaders(host.known, uint8(bits.OnesCount32(state.decided))+1, 255) | host.known&(1<<host.record)
	}
	slices.SortFunc(state.hosts[:], func(a, b pipelineHost) int {
		return cmp.Or(int(a.record)-int(b.record), int(a.known)-int(b.known))
	})
	return state
}

func (m *pipelineModel) listViolations(state pipelineState) (violations []string) {
	if state.hasDoubleSeal {
		violations = append(violations, doubleSeal)
	}
	for height := range uint8(m.heightCount) {
		if bits.OnesCount32(m.selectHeaders(state.signed, height+1, height+1)) > 1 {
			violations = append(violations, splitVote)
		}
	}
	if slices.ContainsFunc(state.producers[:], func(p pipelineProducer) bool { return p.forgottenHeight > p.abstainHeight }) {
		violations = append(violations, shortAbstention)
	}
	return violations
}

// healState keeps the seals that honest hosts hold, and the certificates that honest nodes hold or can sign again.
// Producers keep only their disks, so every deadlock check includes a restart of all producers with their logs.
func (m *pipelineModel) healState(state pipelineState) pipelineState {
	healed := pipelineState{producers: state.producers, hosts: state.hosts, isHealed: true}
	for _, producer := range state.producers {
		healed.decided |= m.instances[producer.base].ancestors
	}
	for _, host := range state.hosts {
		if healed.sealed |= host.known; host.hasCertificate {
			healed.decided |= m.instances[m.headers[host.record].instance].ancestors
		}
	}
	record := state.hosts[0].record
	if record == state.hosts[1].record && record == state.hosts[2].record && m.instances[m.headers[record].instance].ancestors&^healed.decided == 0 {
		healed.decided |= state.decided & (1 << record)
	}
	healed.sealed |= healed.decided
	return healed
}

func (m *pipelineModel) isComplete(healed pipelineState) bool {
	return m.selectHeaders(healed.decided, uint8(m.heightCount), 255) != 0
}
