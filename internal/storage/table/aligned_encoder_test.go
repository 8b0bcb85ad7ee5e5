package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

// checkAlignedRoundTrip cuts data into rows of rowLengths, whose low bits also select the shapes.
func checkAlignedRoundTrip(t *testing.T, data, rowLengths []byte) {
	data = data[:min(len(data), maxAlignedBlockSize)]
	var encoder alignedEncoder
	for i, end := 0, 0; end < len(data); i++ {
		length := len(data)
		if i < len(rowLengths) {
			length = 1 + int(rowLengths[i])*int(1+rowLengths[i]/192*8)
		}
		end = min(end+length, len(data))
		encoder.addRow(end, length%3, 0)
	}
	// The spare capacity continues any match, which must still end with the data.
	padded := append(slices.Clone(data), bytes.Repeat(data[max(len(data)-1, 0):], windowSize)...)
	stored := encodeAligned(nil, slices.Grow(padded, windowSize)[:len(data)], encoder.rows)
	if decoded, err := decompressBlock(nil, stored); err != nil || !bytes.Equal(decoded, data) {
		t.Fatalf("%x in rows of %v decodes to %x, %v", data, encoder.rows, decoded, err)
	}
}

func FuzzEncodeAligned(f *testing.F) {
	f.Add(bytes.Repeat([]byte("abcdefgh"), 40), []byte{15, 15, 200})
	f.Add(make([]byte, 5000), []byte{})
	f.Fuzz(checkAlignedRoundTrip)
}

func TestAlignedBlocksDecodeToTheirInput(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		// A row repeats the previous one, except for changes at a rate that varies from none to all.
		rowLength, changeRate := byte(random.Uint32()), random.Float64()*random.Float64()
		period := 1 + int(rowLength)*int(1+rowLength/192*8)
		data, rowLengths := make([]byte, random.IntN(1<<random.IntN(17))), bytes.Repeat([]byte{rowLength}, random.IntN(300))
		for i := range data {
			if random.Float64() < changeRate {
				data[i] = byte(random.Uint32())
			} else if i >= period {
				data[i] = data[i-period]
			}
		}
		for range random.IntN(1 + len(rowLengths)/4) {
			rowLengths[random.IntN(len(rowLengths))] = byte(random.Uint32())
		}
		checkAlignedRoundTrip(t, data, rowLengths)
	}
}

// Each match is as short, and each literal as long, as it takes to cost the most bytes.
func TestAlignedBlockFitsItsBufferInTheWorstCase(t *testing.T) {
	const rowLength = 2296
	for _, literalLength := range []int{1, 61, 257} {
		data := make([]byte, maxAlignedBlockSize)
		for i := range data {
			if i%rowLength%(literalLength+minMatchLength) < literalLength {
				data[i] = byte(i + i/rowLength)
			}
		}
		checkAlignedRoundTrip(t, data, bytes.Repeat([]byte{255}, 30))
	}
}

func TestCompareWindowsFindsEachDifference(t *testing.T) {
	for index := range windowSize {
		for bit := range 8 {
			var a, b [windowSize]byte
			if b[index] = 1 << bit; compareWindows(&a, &b) != ^uint64(1<<index) {
				t.Fatalf("bit %d of byte %d differs, but the result is %x", bit, index, compareWindows(&a, &b))
			}
		}
	}
}

var valueLayouts = map[string]func(random *rand.Rand) []byte{
	"fixed": func(random *rand.Rand) []byte {
		value := append([]byte("a shared header"), make([]byte, 30)...)
		for range 7 {
			value = binary.LittleEndian.AppendUint64(value, random.Uint64())
		}
		return value
	},
	"json": func(random *rand.Rand) []byte {
		return fmt.Appendf(nil, `{"energy_wh":%d,"voltage":%d,"status":%q,"current":%d,"firmware":"4.%d","power":%d}`,
			random.IntN(1<<random.IntN(24)), 225+random.IntN(10), []string{"ok", "tampered"}[random.IntN(2)], random.IntN(30), random.IntN(12), random.IntN(3000))
	},
	"random": func(random *rand.Rand) (value []byte) {
		for range 13 {
			value = binary.LittleEndian.AppendUint64(value, random.Uint64())
		}
		return value
	},
}

func TestAlignedEncodingIsUsedOnlyWhereItIsAsSmall(t *testing.T) {
	// The layouts alternate, so that each table starts with the trial of another.
	random, writer, reference := rand.New(rand.NewPCG(1, 2)), NewWriter(io.Discard, HotOptions), NewWriter(io.Discard, HotOptions)
	reference.encoder.trial.remainingCount = 1 << 30
	for _, layout := range []string{"fixed", "json", "fixed", "random", "json", "fixed"} {
		for i := range 4000 {
			key, value := fmt.Appendf(nil, "key/%08d/state", 100*i+random.IntN(100)), valueLayouts[layout](random)
			writer.Add(key, value, false)
			reference.Add(key, value, false)
		}
		actual, err := writer.Finish()
		expected, referenceErr := reference.Finish()
		if err != nil || referenceErr != nil || actual.Size > expected.Size+expected.Size/maxExcessDivisor {
			t.Errorf("%s: table has %d bytes, expected about %d (errors %v, %v)", layout, actual.Size, expected.Size, err, referenceErr)
		}
		if isPreferred := writer.encoder.trial.isAlignedPreferred; isPreferred != (layout == "fixed") && layout != "random" {
			t.Errorf("%s: isAlignedPreferred is %t", layout, isPreferred)
		}
	}
}
