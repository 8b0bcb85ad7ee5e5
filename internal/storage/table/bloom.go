package table

import "encoding/binary"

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
	filter := buffer[start:]
	for _, hash := range hashes {
		line, probes := selectLine(filter, hash)
		setProbe(line, probes, 0)
		setProbe(line, probes, 1)
		setProbe(line, probes, 2)
		setProbe(line, probes, 3)
		setProbe(line, probes, 4)
		setProbe(line, probes, 5)
		setProbe(line, probes, filterProbeCount-1)
	}
	return buffer
}

// setProbe is inlined, which makes its shifts constant.
func setProbe(line *[filterLineSize]byte, probes uint64, probeIndex int) {
	bit := probes >> (64 - filterProbeBits*(probeIndex+1))
	word := line[bit/64%8*8:][:8]
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|1<<(bit%64))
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
