package columnar

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

type reading struct{ Time, Register, Watts, Decivolts int64 }

var readingEncoders = map[string]func(r reading) []byte{
	"JSON": func(r reading) []byte {
		return fmt.Appendf(nil, `{"ts":%q,"wh":%d,"kw":%v,"volts":%v}`,
			time.Unix(r.Time, 0).UTC().Format(time.RFC3339), r.Register, float64(r.Watts)/1000, float64(r.Decivolts)/10)
	},
	"CSV": func(r reading) []byte {
		return fmt.Appendf(nil, "%d,%010d,%d,%d", r.Time, r.Register, r.Watts, r.Decivolts)
	},
	"CBOR": func(r reading) []byte {
		data, _ := cbor.Marshal([]any{r.Time, r.Register, float64(r.Watts) / 1000, float32(r.Decivolts) / 10})
		return data
	},
	"MessagePack": func(r reading) []byte {
		data := binary.BigEndian.AppendUint32([]byte{0x94, 0xce}, uint32(r.Time))
		data = binary.BigEndian.AppendUint32(append(data, 0xce), uint32(r.Register))
		data = binary.BigEndian.AppendUint64(append(data, 0xcb), math.Float64bits(float64(r.Watts)*0.001))
		return binary.BigEndian.AppendUint16(append(data, 0xcd), uint16(r.Decivolts))
	},
	"protobuf": func(r reading) (data []byte) {
		for i, number := range []int64{r.Time, r.Register, r.Watts, r.Decivolts} {
			if number != 0 {
				data = protowire.AppendVarint(protowire.AppendTag(data, protowire.Number(i+1), protowire.VarintType), uint64(number))
			}
		}
		return data
	},
	"Avro": func(r reading) (data []byte) {
		for _, number := range []int64{r.Time * 1000, r.Register, r.Watts + 8000, r.Decivolts} {
			data = binary.AppendVarint(data, number)
		}
		return data
	},
	"struct": func(r reading) []byte {
		data, _ := binary.Append(nil, binary.LittleEndian, r)
		return data
	},
}

// generateReadings returns readings with an entropy of 9 bits each.
func generateReadings(rowCount int, encode func(reading) []byte) *Rows {
	rows, random, r := new(Rows), rand.New(rand.NewPCG(1, 1)), reading{1_803_850_000, 12_345_678, 200, 2300}
	for range rowCount {
		r.Time, r.Watts, r.Decivolts = r.Time+120, r.Watts+random.Int64N(63)-31, r.Decivolts+random.Int64N(7)-3
		r.Register += r.Watts
		rows.AddEntry(time.Unix(r.Time, 0).UTC().AppendFormat([]byte("m/0042/00001337/h/"), "20060102/150405"), encode(r), false)
	}
	return rows
}

// roundTripper reuses its buffers, as a table's writer and readers do.
type roundTripper struct {
	encoder Encoder
	decoder Decoder
	block   Block
	decoded Rows
}

// checkRoundTrip returns false if the encoder declines rows, whose keys must ascend.
func (r *roundTripper) checkRoundTrip(t testing.TB, rows *Rows) bool {
	t.Helper()
	if !r.encoder.EncodeRows(&r.block, rows) {
		return false
	}
	if err := r.decoder.DecodeRows(&r.decoded, r.block); err != nil || !r.decoded.IsEqual(rows) {
		t.Fatalf("decoding gave %q, %q and %v, expected %q and %q", r.decoded.Keys, r.decoded.Values, err, rows.Keys, rows.Values)
	}
	for row := range rows.Entries {
		key, expected, expectsTombstone := rows.GetEntry(row)
		value, isFound, isTombstone, err := r.decoder.FindKey(r.block, key)
		if err != nil || !isFound || isTombstone != expectsTombstone || !bytes.Equal(value, expected) {
			t.Fatalf("FindKey(%q) returned %q, %t, %t and %v, expected %q", key, value, isFound, isTombstone, err, expected)
		}
	}
	return true
}

func TestReadingsTakeLittleMoreThanTheirEntropy(t *testing.T) {
	var r roundTripper
	for name, encode := range readingEncoders {
		const rowCount, maxBytesPerRow = 1000, 2.5
		isEncoded := r.checkRoundTrip(t, generateReadings(rowCount, encode))
		if size := len(r.block.Columns) + len(r.block.Opaque); !isEncoded || size > maxBytesPerRow*rowCount {
			t.Errorf("%s: %d rows take %d bytes (encoded: %t)", name, rowCount, size, isEncoded)
		}
		if _, isFound, _, err := r.decoder.FindKey(r.block, []byte("m/0042/00001337/h/20270301/1")); isFound || err != nil {
			t.Errorf("%s: FindKey of an absent key returned %t and %v", name, isFound, err)
		}
	}
}

var unusualFragments = []string{
	"", "0", "-0", "-0.0", "007", "-007.50", "1.", ".5", "1e-7", "+1", "-", ",", "999999999999999999", "-9223372036854775808",
	"0.30000000000000004", "0.000000001", "123456789012345678901234567890.12345678901234567890", "2024-02-29T23:59:59Z",
	"2023-02-29T00:00:00", "2016-12-31 23:59:60", "19700101000000", "2099/12/31/23/59/59", "2100-01-01T00:00:00",
	"123e4567-e89b-12d3-a456-426614174000", "\x08\x80\x00", "\x08\x01", "\x10\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
	"\x10\xff\xff\xff\xff\xff\xff\xff\xff\xff\x7f", "\x1a\x02\x08\x01", "\x81\x18\x01", "\x81\x3b\xff\xff\xff\xff\xff\xff\xff\xff",
	"\x81\xfb\x80\x00\x00\x00\x00\x00\x00\x00", "\x81\xfb\x7f\xf0\x00\x00\x00\x00\x00\x01", "\x81\xfb\x3f\xf8\x00\x00\x00\x00\x00\x00",
	"\x91\xcc\x01", "\x91\xd0\x80", "\x91\xd3\x80\x00\x00\x00\x00\x00\x00\x00", "\x00", "\xff",
}

// newRows sorts keys, and gives them values in rotation. A nil value is a tombstone.
func newRows(keys, values [][]byte) *Rows {
	rows := new(Rows)
	for i, key := range slices.CompactFunc(slices.SortedFunc(slices.Values(keys), bytes.Compare), bytes.Equal) {
		rows.AddEntry(key, values[i%len(values)], values[i%len(values)] == nil)
	}
	return rows
}

func TestUnusualAndMixedItemsSurviveByteForByte(t *testing.T) {
	var r roundTripper
	for name, encode := range readingEncoders {
		const rowCount, seedCount = 100, 60
		readings, encodedCount := generateReadings(rowCount, encode), 0
		for seed := range uint64(seedCount) {
			random := rand.New(rand.NewPCG(seed, 1))
			mutateItem := func(item []byte) []byte {
				offset, fragment := random.IntN(len(item)), []byte(unusualFragments[random.IntN(len(unusualFragments))])
				variants := [][]byte{nil, fragment, item[:offset], slices.Concat(item[:offset], fragment, item[offset:]),
					slices.Concat(item[:offset], []byte{byte(random.Uint32())}, item[offset+1:]), item}
				return variants[min(random.IntN(10+int(seed)), len(variants)-1)]
			}
			var keys, values [][]byte
			for row := range rowCount {
				key, value, _ := readings.GetEntry(row)
				keys, values = append(keys, mutateItem(key)), append(values, mutateItem(value))
			}
			if r.checkRoundTrip(t, newRows(keys, values)) {
				encodedCount++
			}
		}
		if encodedCount < seedCount/2 {
			t.Errorf("%s: only %d of %d blocks were encoded", name, encodedCount, seedCount)
		}
	}
}

func TestSeriesOfEveryWidthSurvive(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		values, width, sparsity := make([]int64, 1+random.IntN(100)), random.IntN(65), 1+random.IntN(8)
		for i := range values {
			if random.IntN(sparsity) == 0 {
				values[i] = int64(random.Uint64() >> (64 - width) << (random.IntN(2) * 63))
			}
		}
		var series storedSeries
		reader, decoded := codec.NewReader(append(new(seriesEncoder).appendSeries(nil, values), make([]byte, paddingSize)...)), make([]int64, len(values))
		if series.parseSeries(&reader); !series.decodeSeries(decoded, new([]int64)) || !slices.Equal(decoded, values) {
			t.Fatalf("decoding gave %v, expected %v", decoded, values)
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	for _, fragment := range unusualFragments {
		f.Add([]byte(fragment + "~1.5~" + fragment + "2"))
	}
	for _, encode := range readingEncoders {
		f.Add(generateReadings(20, func(r reading) []byte { return append(encode(r), '~') }).Values)
	}
	var r roundTripper
	f.Fuzz(func(t *testing.T, data []byte) {
		items := bytes.Split(data, []byte("~"))
		r.checkRoundTrip(t, newRows(items, append([][]byte{nil}, items...)))
	})
}

func FuzzDecodeRows(f *testing.F) {
	var r roundTripper
	for _, encode := range readingEncoders {
		rows := generateReadings(60, encode)
		rows.AddEntry([]byte("n"), []byte("123e4567-e89b-12d3-a456-426614174000"), false)
		r.checkRoundTrip(f, rows)
		f.Add(bytes.Clone(r.block.Columns), bytes.Clone(r.block.Opaque), []byte("n"))
	}
	f.Fuzz(func(t *testing.T, columns, opaque, key []byte) {
		_, _, _, findErr := r.decoder.FindKey(Block{columns, opaque}, key)
		for _, err := range []error{findErr, r.decoder.DecodeRows(&r.decoded, Block{columns, opaque})} {
			if err != nil && !errors.Is(err, codec.ErrCorrupt) {
				t.Fatalf("error %v does not wrap ErrCorrupt", err)
			}
		}
		if size := len(r.decoded.Keys) + len(r.decoded.Values); size > MaxDecodedSize || cap(r.decoder.numberArena) > 9*maxCellCount {
			t.Fatalf("the decoder returned %d bytes and holds %d numbers", size, cap(r.decoder.numberArena))
		}
		for row := range r.decoded.Entries {
			r.decoded.GetEntry(row)
		}
	})
}
