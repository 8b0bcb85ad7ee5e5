package table

// All probes of a Bloom filter for one hash fall in one cache line.
const (
	filterLineSize   = 64
	bloomBitsPerHash = 12
	filterProbeCount = 7
	filterProbeBits  = 9 // addresses one bit of a line
)

// locateLine returns the line of hash, and the bits from which its probes are taken.
func locateLine(lineCount int, hash keyHash) (lineIndex int, probes uint64) {
	// The multiplication decorrelates the probes from the high bits, which chose the line.
	return int(uint64(hash>>32) * uint64(lineCount) >> 32), uint64(hash) * 0x9e3779b97f4a7c15
}

func selectLine(filter []byte, hash keyHash) (line *[filterLineSize]byte, probes uint64) {
	lineIndex, probes := locateLine(len(filter)/filterLineSize, hash)
	return (*[filterLineSize]byte)(filter[lineIndex*filterLineSize:]), probes
}

func appendBloomFilter(buffer []byte, hashes []keyHash) []byte {
	start := len(buffer)
	lineCount := len(hashes)*bloomBitsPerHash/(8*filterLineSize) + 1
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

func queryBloomFilter(filter []byte, hash keyHash) bool { return queryLine(selectLine(filter, hash)) }

func queryLine(line *[filterLineSize]byte, probes uint64) bool {
	for range filterProbeCount {
		bit := probes >> (64 - filterProbeBits)
		if line[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
		probes <<= filterProbeBits
	}
	return true
}
