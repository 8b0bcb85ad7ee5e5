//go:build !amd64

package table

import "encoding/binary"

// compareWindows sets bit i of its result if a[i] equals b[i].
func compareWindows(a, b *[windowSize]byte) (equalBits uint64) {
	const lowBits, gatherMultiplier = 0x7f7f7f7f7f7f7f7f, 0x0102040810204080
	for offset := 0; offset < windowSize; offset += 8 {
		difference := binary.LittleEndian.Uint64(a[offset:]) ^ binary.LittleEndian.Uint64(b[offset:])
		// The high bit of each byte is set if the byte of difference is zero.
		highBits := ^(difference&lowBits + lowBits | difference | lowBits)
		equalBits |= highBits >> 7 * gatherMultiplier >> 56 << offset
	}
	return equalBits
}
