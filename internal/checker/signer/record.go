package signer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// Floors are the lowest height, number and slot that may still be signed.
type Floors struct {
	MinHeight uint64 `json:"min_height,omitzero"`
	MinNumber uint64 `json:"min_number,omitzero"`
	MinSlot   uint64 `json:"min_anchor,omitzero"`
}

// record restricts what a host may sign. merge only adds restrictions, so the same operation applies a change,
// replays the log and imports another record.
type record struct {
	Version int `json:"version"`
	// ChainID is zero until the first change of a record that was created before its genesis.
	ChainID protocol.Hash      `json:"chain_id,omitzero"`
	NodeKey protocol.PublicKey `json:"node_key,omitzero"`
	// Sealed is the header of the highest height with a vote or a void vote.
	Sealed *base64Value[protocol.SealedHeader] `json:"sealed_header,omitempty"`
	// Parent and Void justified Sealed. The host refuses their heights from then on, and this may be their only durable copy.
	Parent *base64Value[protocol.Certificate]     `json:"parent_certificate,omitempty"`
	Void   *base64Value[protocol.VoidCertificate] `json:"void_certificate,omitempty"`
	// VotedNumber is the highest number with a vote.
	VotedNumber uint64 `json:"voted_number,omitzero"`
	Floors
	Acknowledgements []acknowledgement `json:"acknowledgements,omitempty"`
	Confirmed        []requiredList    `json:"confirmed_lists,omitempty"`
	// LastNumber, if not nil, is the highest number that the host's stop statement allows.
	LastNumber *uint64 `json:"last_number,omitempty"`
	// CopiedLastNumber, if not nil, is the lowest last number that a pool quorum has stored in PeerLimits.
	CopiedLastNumber *uint64 `json:"copied_last_number,omitempty"`
	// CopiedPoolNumber names that pool.
	CopiedPoolNumber uint64 `json:"copied_pool_number,omitzero"`
	// PeerLimits holds the lowest limit that each other host has sent, by host index. A later pool's replaces an earlier one's.
	PeerLimits map[int]wire.SigningLimit `json:"peer_limits,omitempty"`
	// RetiredLimits holds, by node key, the lowest limit of each host whose checkers have changed since it signed.
	// Only that host can still verify it.
	RetiredLimits map[protocol.PublicKey]wire.SigningLimit `json:"retired_limits,omitempty"`
	// IsForced reports that ForceCreateRecord made this record and that it has no vote, so it does not bound earlier votes.
	IsForced bool `json:"is_forced,omitzero"`
	// IsPartial reports that the host has lost its record, and that this one has only what it has signed since. It counts as lost.
	IsPartial bool `json:"is_partial,omitzero"`
	// IsMigrated reports that the record has been converted for the chain's migration to version 3.
	IsMigrated bool `json:"is_migrated,omitzero"`
	// Alarm, if not empty, is the reason for which the host never signs again on this chain.
	Alarm string `json:"alarm,omitempty"`
}

// acknowledgement is the one proposal that the host authored or acknowledged for an author and slot.
type acknowledgement struct {
	Slot   uint64 `json:"anchor"`
	Author uint32 `json:"author"`
	// ContentHash is the hash of the proposal with a zero signature.
	ContentHash protocol.Hash `json:"content_hash"`
}

// requiredList is a certified list that list sets must hold from its first anchor on, until it is resolved or its window ends.
type requiredList struct {
	Hash protocol.Hash                       `json:"hash"`
	List base64Value[protocol.CertifiedList] `json:"list"`
	// FirstAnchor is 0 if that is the list's slot.
	FirstAnchor uint64 `json:"first_anchor,omitzero"`
}

// base64Value holds a protocol value whose JSON form is the base64 of its canonical bytes. *T is a protocol.Encodable.
type base64Value[T any] struct{ value T }

func (v base64Value[T]) MarshalJSON() ([]byte, error) {
	return json.Marshal(protocol.Encode(any(&v.value).(protocol.Encodable)))
}

func (v *base64Value[T]) UnmarshalJSON(text []byte) error {
	var data []byte
	if err := json.Unmarshal(text, &data); err != nil {
		return err
	}
	*v = base64Value[T]{}
	return protocol.Decode(data, any(&v.value).(protocol.Encodable))
}

func newRequiredList(list *protocol.CertifiedList) requiredList {
	return requiredList{Hash: list.Proposal.Hash(), List: base64Value[protocol.CertifiedList]{*list}}
}

func (l *requiredList) getSlot() uint64 { return l.List.value.Proposal.Slot }

func (l *requiredList) getFirstAnchor() uint64 { return max(l.getSlot(), l.FirstAnchor) }

// getVersion returns the lowest version of the JSON form that can hold r. The log and exports share that form.
func (r *record) getVersion() int {
	if len(r.RetiredLimits) > 0 {
		return 4
	}
	if r.IsMigrated {
		return 3
	}
	if len(r.PeerLimits) > 0 || r.IsForced || r.IsPartial || r.CopiedLastNumber != nil {
		return 2
	}
	return 1
}

func (r *record) encode() []byte {
	versioned := *r
	versioned.Version = r.getVersion()
	data, err := json.Marshal(&versioned)
	if err != nil {
		panic(fmt.Sprintf("encoding the signing record: %v", err))
	}
	return data
}

func decodeRecord(data []byte) (*record, error) {
	var decoded record
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&decoded); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrFormat, err)
	}
	if trailing := bytes.TrimSpace(data[decoder.InputOffset():]); len(trailing) > 0 {
		return nil, fmt.Errorf("%w: %d bytes follow the JSON object", ErrFormat, len(trailing))
	}
	if decoded.Version != decoded.getVersion() {
		return nil, fmt.Errorf("%w: version is %d, expected %d", ErrFormat, decoded.Version, decoded.getVersion())
	}
	for index := range decoded.Confirmed {
		if confirmed := &decoded.Confirmed[index]; confirmed.Hash != confirmed.List.value.Proposal.Hash() {
			return nil, fmt.Errorf("%w: confirmed list %d does not have the hash %s", ErrFormat, index, confirmed.Hash)
		}
	}
	return &decoded, nil
}

// getHeight returns the highest height with a vote or a void vote, or 0.
func (r *record) getHeight() uint64 {
	if r.Sealed == nil {
		return 0
	}
	return r.Sealed.value.Header.Height
}

// getMinNumber returns the lowest number that may get a vote.
func (r *record) getMinNumber() uint64 { return max(r.MinNumber, r.VotedNumber) }

// isSlotOpen reports whether a list of slot could still get a first anchor within its window.
func (r *record) isSlotOpen(chain *protocol.Chain, slot uint64) bool {
	epoch := chain.GetListEpoch(slot)
	return slot >= r.MinSlot && r.VotedNumber <= slot+epoch.GetListWindow() && r.MinNumber <= epoch.GetLastListVoteNumber(slot)
}

func (r *record) findAcknowledgement(slot uint64, author uint32) *acknowledgement {
	for index := range r.Acknowledgements {
		if entry := &r.Acknowledgements[index]; entry.Slot == slot && entry.Author == author {
			return entry
		}
	}
	return nil
}

func findList(lists []requiredList, hash protocol.Hash) *requiredList {
	if index := slices.IndexFunc(lists, func(entry requiredList) bool { return entry.Hash == hash }); index >= 0 {
		return &lists[index]
	}
	return nil
}

// merge makes r refuse everything that r or other refuses. Where the two name different headers for one height,
// or different proposals for one author and slot, the result signs neither.
func (r *record) merge(other *record) {
	if other.ChainID != (protocol.Hash{}) {
		r.ChainID = other.ChainID
	}
	if other.NodeKey != (protocol.PublicKey{}) {
		r.NodeKey = other.NodeKey
	}
	if r.Alarm == "" {
		r.Alarm = other.Alarm
	}
	if other.LastNumber != nil && r.checkLastNumber(*other.LastNumber) == nil {
		r.LastNumber = other.LastNumber
	}
	if other.CopiedLastNumber != nil && (r.CopiedLastNumber == nil || cmp.Or(cmp.Compare(r.CopiedPoolNumber, other.CopiedPoolNumber), cmp.Compare(*other.CopiedLastNumber, *r.CopiedLastNumber)) < 0) {
		r.CopiedLastNumber, r.CopiedPoolNumber = other.CopiedLastNumber, other.CopiedPoolNumber
	}
	for host, limit := range other.PeerLimits {
		if r.PeerLimits == nil {
			r.PeerLimits = map[int]wire.SigningLimit{}
		}
		if r.isLowerPeerLimit(host, &limit) {
			r.PeerLimits[host] = limit
		}
	}
	for nodeKey, limit := range other.RetiredLimits {
		if r.RetiredLimits == nil {
			r.RetiredLimits = map[protocol.PublicKey]wire.SigningLimit{}
		}
		if stored, isStored := r.RetiredLimits[nodeKey]; !isStored || limit.LastNumber < stored.LastNumber {
			r.RetiredLimits[nodeKey] = limit
		}
	}
	r.VotedNumber = max(r.VotedNumber, other.VotedNumber)
	r.IsForced = (r.IsForced || other.IsForced) && r.VotedNumber == 0
	r.IsPartial, r.IsMigrated = r.IsPartial || other.IsPartial, r.IsMigrated || other.IsMigrated
	r.Floors = Floors{max(r.MinHeight, other.MinHeight), max(r.MinNumber, other.MinNumber), max(r.MinSlot, other.MinSlot)}
	switch height := other.getHeight(); {
	case height > r.getHeight():
		r.Sealed, r.Parent, r.Void = other.Sealed, other.Parent, other.Void
	case height > 0 && height == r.getHeight() && other.Sealed.value.Header != r.Sealed.value.Header:
		r.MinHeight = max(r.MinHeight, height+1)
	}
	for _, entry := range other.Acknowledgements {
		if existing := r.findAcknowledgement(entry.Slot, entry.Author); existing == nil {
			r.Acknowledgements = append(r.Acknowledgements, entry)
		} else if *existing != entry {
			r.MinSlot = max(r.MinSlot, entry.Slot+1)
		}
	}
	for _, entry := range other.Confirmed {
		if existing := findList(r.Confirmed, entry.Hash); existing == nil {
			r.Confirmed = append(r.Confirmed, entry)
		} else {
			existing.FirstAnchor = min(existing.FirstAnchor, entry.FirstAnchor)
		}
	}
}

// prune drops the entries that the floors have made redundant, which bounds the record's size. It keeps an entry unless
// isEpochKnown holds for the number after its slot, because an epoch that chain lacks may have a longer list window.
func (r *record) prune(chain *protocol.Chain, isEpochKnown func(number uint64) bool) {
	r.Acknowledgements = slices.DeleteFunc(r.Acknowledgements, func(entry acknowledgement) bool {
		return entry.Slot < r.MinSlot || !r.isSlotOpen(chain, entry.Slot) && isEpochKnown(entry.Slot+1)
	})
	r.Confirmed = r.pruneLists(chain, isEpochKnown, r.Confirmed)
}

func (r *record) pruneLists(chain *protocol.Chain, isEpochKnown func(number uint64) bool, lists []requiredList) []requiredList {
	return slices.DeleteFunc(lists, func(entry requiredList) bool {
		return chain.GetListEpoch(entry.getSlot()).GetLastListVoteNumber(entry.getSlot()) < r.getMinNumber() && isEpochKnown(entry.getSlot()+1)
	})
}
