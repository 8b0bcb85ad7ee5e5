package table

import "github.com/zeebo/xxh3"

// The filter is a Bloom filter whose probes for one hash all fall in one cache line.
const (
	filterLineSize   = 64
	filterBitsPerKey = 12
	filterProbeCount = 7
	filterProbeBits  = 9 // addresses one bit of a line
	prefixDelimiter  = '/'
)

// KeyHash is the filter hash of a key. A lookup that consults many tables computes it once.
type KeyHash uint64

// HashKey returns the filter hash of key.
func HashKey(key []byte) KeyHash { return KeyHash(xxh3.Hash(key)) }

// selectLine returns the line of hash, and the bits from which its probes are taken.
func selectLine(filter []byte, hash KeyHash) (line *[filterLineSize]byte, probes uint64) {
	lineIndex := uint64(hash>>32) * uint64(len(filter)/filterLineSize) >> 32
	// The multiplication decorrelates the probes from the high bits, which chose the line.
	return (*[filterLineSize]byte)(filter[lineIndex*filterLineSize:]), uint64(hash) * 0x9e3779b97f4a7c15
}

func appendFilter(buffer []byte, hashes []KeyHash) []byte {
	start := len(buffer)
	lineCount := len(hashes)*filterBitsPerKey/(8*filterLineSize) + 1
	buffer = append(buffer, make([]byte, lineCount*filterLineSize)...)
	for _, hash := range hashes {
		line, probes := selectLine(buffer[start:], hash)
		for range filterProbeCount {
			bit := probes >> (64 - filterProbeBits)
			line[bit/8] |= 1 << (bit % 8)
			probes <<= filterProbeBits
		}
	}
	return buffer
}

func queryFilter(filter []byte, hash KeyHash) bool {
	line, probes := selectLine(filter, hash)
	for range filterProbeCount {
		bit := probes >> (64 - filterProbeBits)
		if line[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
		probes <<= filterProbeBits
	}
	return true
}
