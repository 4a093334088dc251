package main

import "slices"

// encodeAddress returns the bech32m form (BIP-350) of address, with the human-readable part "bkt".
func encodeAddress(address Hash) string {
	groups := make([]byte, (8*len(address)+4)/5)
	for index := range 8 * len(address) {
		groups[index/5] |= getKeyBit(&address, index) << (4 - index%5)
	}
	checksum := uint32(1)
	for _, value := range slices.Concat([]byte{'b' >> 5, 'k' >> 5, 't' >> 5, 0, 'b' & 31, 'k' & 31, 't' & 31}, groups, make([]byte, 6)) {
		top := checksum >> 25
		checksum = checksum&0x1ffffff<<5 ^ uint32(value)
		for bit, generator := range []uint32{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3} {
			checksum ^= generator * (top >> bit & 1)
		}
	}
	for index := range 6 {
		groups = append(groups, byte((checksum^0x2bc830a3)>>(25-5*index)&31))
	}
	for index, value := range groups {
		groups[index] = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"[value]
	}
	return "bkt1" + string(groups)
}
