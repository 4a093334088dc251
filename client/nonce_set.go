package client

import (
	"slices"
	"sort"
)

// nonceSet holds ascending ranges that neither overlap nor touch.
type nonceSet []nonceRange

// nonceRange holds the nonces from Start to before End.
type nonceRange struct {
	Start uint64 `json:"start,string"`
	End   uint64 `json:"end,string"`
}

func (s nonceSet) addRange(added nonceRange) nonceSet {
	first := sort.Search(len(s), func(index int) bool { return s[index].End >= added.Start })
	end := sort.Search(len(s), func(index int) bool { return s[index].Start > added.End })
	if first < end {
		added = nonceRange{min(added.Start, s[first].Start), max(added.End, s[end-1].End)}
	}
	return slices.Replace(s, first, end, added)
}

// findMissingNonce returns the lowest nonce from start on that is not in the set.
func (s nonceSet) findMissingNonce(start uint64) uint64 {
	if index := sort.Search(len(s), func(index int) bool { return s[index].End > start }); index < len(s) && s[index].Start <= start {
		return s[index].End
	}
	return start
}
