package runindex

// Each group of groupPageCount full pages is followed by a page with a Bloom filter of each one's keys, which has 2%
// false positives. Lookups of absent keys then need only a sixteenth of the index in the page cache.
const (
	groupPageCount  = 15
	groupEntryCount = groupPageCount * pageEntryCount
	groupSize       = (groupPageCount + 1) * pageSize
	filterBitCount  = 8 * pageEntryCount * entrySize / groupPageCount
)

// listFilterBits returns the bits of a filter page that are set if the page with index page has key.
func listFilterBits(page int, key uint64) (bits [4]int) {
	firstBit := page % groupPageCount * filterBitCount
	for index := range bits {
		// The keys of one page share their leading bits.
		key = (key ^ key>>32) * 0x9e3779b97f4a7c15
		bits[index] = firstBit + int(uint32(key>>40)%filterBitCount)
	}
	return bits
}

// mayContain reports whether the page with index page may have key. buffer has pageSize bytes.
func (r *run) mayContain(page int, key uint64, buffer []byte) (bool, error) {
	groupCount := page/groupPageCount + 1
	if groupCount*groupEntryCount > r.entryCount {
		return true, nil
	}
	if err := r.read(buffer, groupCount*groupSize-pageSize); err != nil {
		return false, err
	}
	filters, err := r.verifyChecksum(buffer)
	for _, bit := range listFilterBits(page, key) {
		if err != nil || filters[bit/8]&(1<<(bit%8)) == 0 {
			return false, err
		}
	}
	return true, nil
}
