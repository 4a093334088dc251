package signer

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// recordVersion is the version of the JSON form, which the log and exports share.
const recordVersion = 1

// Floors are the lowest height, number and anchor that may still be signed.
type Floors struct {
	MinHeight uint64 `json:"min_height,omitzero"`
	MinNumber uint64 `json:"min_number,omitzero"`
	MinAnchor uint64 `json:"min_anchor,omitzero"`
}

// record restricts what a host may sign. merge only adds restrictions, so the same operation applies a change,
// replays the log and imports another record.
type record struct {
	Version int `json:"version"`
	// ChainID is zero until the first start of a record that was created before its genesis.
	ChainID protocol.Hash      `json:"chain_id,omitzero"`
	NodeKey protocol.PublicKey `json:"node_key,omitzero"`
	// Sealed is the header of the highest height with a vote or a void vote.
	Sealed *base64Value[protocol.SealedHeader] `json:"sealed_header,omitempty"`
	// Parent and Void justified Sealed. At pipeline depth 2 no header names them yet, so this may be their only durable copy.
	Parent *base64Value[protocol.Certificate]     `json:"parent_certificate,omitempty"`
	Void   *base64Value[protocol.VoidCertificate] `json:"void_certificate,omitempty"`
	// VotedNumber is the highest number with a vote.
	VotedNumber uint64 `json:"voted_number,omitzero"`
	Floors
	Acknowledgements []acknowledgement `json:"acknowledgements,omitempty"`
	Confirmed        []confirmedList   `json:"confirmed_lists,omitempty"`
	// LastNumber, if not nil, is the highest number that the host's stop statement allows.
	LastNumber *uint64 `json:"last_number,omitempty"`
	// Alarm, if not empty, is the reason for which the host never signs again on this chain.
	Alarm string `json:"alarm,omitempty"`
}

// acknowledgement is the one proposal that the host authored or acknowledged for an author and anchor.
type acknowledgement struct {
	Anchor uint64 `json:"anchor"`
	Author uint32 `json:"author"`
	// ContentHash is the hash of the proposal with a zero signature.
	ContentHash protocol.Hash `json:"content_hash"`
}

// confirmedList is a certified list that the votes on its anchor's list set must cover.
type confirmedList struct {
	Hash protocol.Hash                       `json:"hash"`
	List base64Value[protocol.CertifiedList] `json:"list"`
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

func newConfirmedList(list *protocol.CertifiedList) confirmedList {
	return confirmedList{Hash: list.Proposal.Hash(), List: base64Value[protocol.CertifiedList]{*list}}
}

func (c *confirmedList) getAnchor() uint64 { return c.List.value.Proposal.Anchor }

func (r *record) encode() []byte {
	versioned := *r
	versioned.Version = recordVersion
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
	if decoded.Version != recordVersion {
		return nil, fmt.Errorf("%w: version is %d, expected %d", ErrFormat, decoded.Version, recordVersion)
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

// isAnchorOpen reports whether proposals of anchor may still be authored, acknowledged and confirmed.
func (r *record) isAnchorOpen(anchor uint64) bool {
	return anchor >= r.MinAnchor && r.VotedNumber < anchor+protocol.ListCutoffOffset
}

func (r *record) findAcknowledgement(anchor uint64, author uint32) *acknowledgement {
	for index := range r.Acknowledgements {
		if entry := &r.Acknowledgements[index]; entry.Anchor == anchor && entry.Author == author {
			return entry
		}
	}
	return nil
}

func (r *record) hasConfirmed(hash protocol.Hash) bool {
	return slices.ContainsFunc(r.Confirmed, func(entry confirmedList) bool { return entry.Hash == hash })
}

// merge makes r refuse everything that r or other refuses. Where the two name different headers for one height,
// or different proposals for one author and anchor, the result signs neither.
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
	r.VotedNumber = max(r.VotedNumber, other.VotedNumber)
	r.Floors = Floors{max(r.MinHeight, other.MinHeight), max(r.MinNumber, other.MinNumber), max(r.MinAnchor, other.MinAnchor)}
	switch height := other.getHeight(); {
	case height > r.getHeight():
		r.Sealed, r.Parent, r.Void = other.Sealed, other.Parent, other.Void
	case height > 0 && height == r.getHeight() && other.Sealed.value.Header != r.Sealed.value.Header:
		r.MinHeight = max(r.MinHeight, height+1)
	}
	for _, entry := range other.Acknowledgements {
		if existing := r.findAcknowledgement(entry.Anchor, entry.Author); existing == nil {
			r.Acknowledgements = append(r.Acknowledgements, entry)
		} else if *existing != entry {
			r.MinAnchor = max(r.MinAnchor, entry.Anchor+1)
		}
	}
	for _, entry := range other.Confirmed {
		if !r.hasConfirmed(entry.Hash) {
			r.Confirmed = append(r.Confirmed, entry)
		}
	}
	r.prune()
}

// prune drops the entries that the floors have made redundant, which bounds the record's size.
func (r *record) prune() {
	r.Acknowledgements = slices.DeleteFunc(r.Acknowledgements, func(entry acknowledgement) bool { return !r.isAnchorOpen(entry.Anchor) })
	r.Confirmed = slices.DeleteFunc(r.Confirmed, func(entry confirmedList) bool {
		return entry.getAnchor()+protocol.ListVoteOffset < r.getMinNumber()
	})
}
