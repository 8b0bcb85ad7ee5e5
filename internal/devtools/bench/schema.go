package bench

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"
)

const (
	regionCount = 1000
	// A meter number has 8 digits, or 9 in a job with over maxShortMeterCount meters.
	maxShortMeterCount, maxMeterCount = 100_000_000, 1_000_000_000
	readingInterval                   = 2 * time.Minute
	readingsPerDay                    = uint32(24 * time.Hour / readingInterval)
	maxKeySize                        = len("m/0000/000000000/h/20060102/150405")
	valueSize                         = 128
	valueHeaderSize                   = 21
	randomValueStart                  = valueSize / 2
)

var (
	// tieredDay is the day of the preloaded history.
	tieredDay = time.Date(2020, time.January, 15, 0, 0, 0, 0, time.UTC)
	// firstReportDay is the day of each meter's first report. Its later reports are readingInterval apart.
	firstReportDay = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)
)

type recordKind uint8

const (
	kindState   recordKind = iota + 1 // A meter's latest state.
	kindHistory                       // A reading that a report adds.
	kindTiered                        // A reading of the preloaded day.
)

// record identifies one key of the job.
type record struct {
	kind  recordKind
	meter uint32
	// readingIndex counts reading intervals from the kind's first day. It is 0 for kindState.
	readingIndex uint32
}

// version counts a run's writes to one key. Version 0 is what the key held when the load started.
type version uint32

// schema maps records to keys and values.
type schema struct {
	meterCount uint32
	// runID tells this run's values from those that an earlier run left, even one with the same seed.
	runID uint64
}

// appendMeterPrefix appends "m/<region>/<meter>/". Regions are equal, contiguous runs of meter numbers.
func (s schema) appendMeterPrefix(buffer []byte, meter uint32) []byte {
	region := uint64(meter) * regionCount / uint64(s.meterCount)
	buffer = append(buffer, "m/"...)
	buffer = append(appendDigits(buffer, uint32(region), 4), '/')
	digitCount := 8
	if s.meterCount > maxShortMeterCount {
		digitCount = 9
	}
	return append(appendDigits(buffer, meter, digitCount), '/')
}

func (s schema) appendKey(buffer []byte, r record) []byte {
	buffer = s.appendMeterPrefix(buffer, r.meter)
	if r.kind == kindState {
		return append(buffer, "state"...)
	}
	firstDay := firstReportDay
	if r.kind == kindTiered {
		firstDay = tieredDay
	}
	timestamp := time.Unix(firstDay.Unix()+int64(r.readingIndex)*int64(readingInterval/time.Second), 0).UTC()
	year, month, day := timestamp.Date()
	hour, minute, second := timestamp.Clock()
	buffer = append(buffer, "h/"...)
	buffer = append(appendDigits(buffer, uint32(year*10000+int(month)*100+day), 8), '/')
	return appendDigits(buffer, uint32(hour*10000+minute*100+second), 6)
}

// getTieredDayBounds returns the span that holds exactly the meter's preloaded day.
func (s schema) getTieredDayBounds(meter uint32) (start, end []byte) {
	return s.appendKey(nil, record{kindTiered, meter, 0}), s.appendKey(nil, record{kindTiered, meter, readingsPerDay})
}

func appendDigits(buffer []byte, number uint32, width int) []byte {
	start := len(buffer)
	buffer = append(buffer, "000000000"[:width]...)
	for index := len(buffer) - 1; index >= start; index-- {
		buffer[index] += byte(number % 10)
		number /= 10
	}
	return buffer
}

// appendValue appends a header that names the run, the record and the version, zeros up to half of the value, and
// pseudo-random bytes derived from the header. A reader can therefore check every byte without storing the value.
func (s schema) appendValue(buffer []byte, r record, v version) []byte {
	var padding [randomValueStart - valueHeaderSize]byte
	buffer = binary.LittleEndian.AppendUint64(buffer, s.runID)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(s.convertVersionOrder(v)))
	buffer = binary.LittleEndian.AppendUint32(buffer, r.meter)
	buffer = binary.LittleEndian.AppendUint32(buffer, r.readingIndex)
	buffer = append(buffer, byte(r.kind))
	buffer = append(buffer, padding[:]...)
	hash := s.hashWrite(r, v)
	for range (valueSize - randomValueStart) / 8 {
		hash = mixBits(hash)
		buffer = binary.LittleEndian.AppendUint64(buffer, hash)
	}
	return buffer
}

// parseValue returns the run and the version that wrote value. It fails unless value is intact and belongs to r.
func (s schema) parseValue(value []byte, r record) (runID uint64, v version, err error) {
	if len(value) != valueSize {
		return 0, 0, fmt.Errorf("value has %d bytes, expected %d", len(value), valueSize)
	}
	s.runID = binary.LittleEndian.Uint64(value)
	v = s.convertVersionOrder(version(binary.LittleEndian.Uint32(value[8:])))
	var expected [valueSize]byte
	if !bytes.Equal(value, s.appendValue(expected[:0], r, v)) {
		return 0, 0, fmt.Errorf("value with header %x is corrupt or belongs to another key", value[:valueHeaderSize])
	}
	return s.runID, v, nil
}

// isDelete reports whether version v of r is a delete. Half of the changes to tiered readings are.
func (s schema) isDelete(r record, v version) bool {
	return r.kind == kindTiered && v > 0 && s.hashWrite(r, v)&1 == 1
}

func (s schema) hashWrite(r record, v version) uint64 {
	hash := mixBits(s.runID ^ (uint64(r.meter)<<32 | uint64(r.readingIndex)))
	return mixBits(hash ^ (uint64(r.kind)<<32 | uint64(v)))
}

// mixBits is one step of the SplitMix64 generator.
func mixBits(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
