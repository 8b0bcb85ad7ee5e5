// Package meterdata generates household meter readings whose entropy resembles that of real ones: a base load, appliances
// that switch on and off, noisy voltage and a cumulative register.
package meterdata

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/fxamacker/cbor/v2"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// Interval is the time between two readings of a meter.
	Interval = 2 * time.Minute
	// ReadingsPerDay is the number of readings of one meter.
	ReadingsPerDay = int(24 * time.Hour / Interval)

	applianceCount = 3
)

var startTime = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// measurements lists the name and the number of decimals of each element of Reading.Measurements.
var measurements = [...]struct {
	name         string
	decimalCount int
}{{"kw", 3}, {"kvar", 3}, {"volts", 2}, {"amps", 1}, {"sub1", 0}, {"sub2", 0}, {"sub3", 0}}

// Reading is one report of a meter.
type Reading struct {
	MeterID, WattHours int64
	Time               time.Time
	// Measurements are scaled to integers.
	Measurements [len(measurements)]int64
}

// Meter yields the readings of one household in order.
type Meter struct {
	id                 int64
	random             *rand.Rand
	readingCount       int
	wattHours          float64
	baseWatts, volts   float64
	reactiveWatts      float64
	isApplianceRunning [applianceCount]bool
}

// NewMeter returns a meter whose readings depend only on id and seed.
func NewMeter(id int, seed uint64) *Meter {
	random := rand.New(rand.NewPCG(seed, uint64(id)))
	return &Meter{id: int64(id), random: random, wattHours: 3e7 * random.Float64(), baseWatts: 300, volts: 240}
}

// GetTime returns the time of every meter's reading with the given index.
func GetTime(readingIndex int) time.Time {
	return startTime.Add(time.Duration(readingIndex) * Interval)
}

// GenerateReading returns the next reading.
func (m *Meter) GenerateReading() Reading {
	random := m.random
	reading := Reading{MeterID: m.id, Time: GetTime(m.readingCount)}
	m.readingCount++
	if random.IntN(12) == 0 {
		m.baseWatts, m.reactiveWatts = 200+600*random.ExpFloat64(), max(0, 120+140*random.NormFloat64())
	}
	m.volts += 0.03*(240-m.volts) + 0.8*random.NormFloat64()
	watts := m.baseWatts * (1 + 0.03*random.NormFloat64())
	for index := range m.isApplianceRunning {
		isRunning := &m.isApplianceRunning[index]
		if *isRunning && random.IntN(10+15*index) == 0 || !*isRunning && random.IntN(200-60*index) == 0 {
			*isRunning = !*isRunning
		}
		if *isRunning {
			applianceWatts := float64(2200-550*index) * (1 + 0.02*random.NormFloat64())
			watts, reading.Measurements[4+index] = watts+applianceWatts, int64(applianceWatts/60)
		}
	}
	m.wattHours += watts * Interval.Hours()
	reactiveWatts := m.reactiveWatts * (1 + 0.05*random.NormFloat64())
	reading.WattHours = int64(m.wattHours)
	reading.Measurements[0], reading.Measurements[1] = int64(watts/2)*2, int64(reactiveWatts/2)*2
	reading.Measurements[2], reading.Measurements[3] = int64(100*m.volts), int64(5*math.Hypot(watts, reactiveWatts)/m.volts)*2
	return reading
}

// Encoder appends the value of a reading to buffer.
type Encoder func(buffer []byte, reading *Reading) []byte

// Encoders maps the name of an encoding to its Encoder.
var Encoders = map[string]Encoder{
	"json": appendJSON, "cbor": appendCBOR, "protobuf": appendProtobuf, "fixed": appendFixed, "signed": appendSignedJSON,
}

func (r *Reading) getDecimal(index int) float64 {
	return float64(r.Measurements[index]) / math.Pow10(measurements[index].decimalCount)
}

func appendJSON(buffer []byte, r *Reading) []byte {
	buffer = strconv.AppendInt(append(buffer, `{"meter":`...), r.MeterID, 10)
	buffer = r.Time.AppendFormat(append(buffer, `,"ts":"`...), time.RFC3339)
	buffer = strconv.AppendInt(append(buffer, `","wh":`...), r.WattHours, 10)
	for index, measurement := range measurements {
		buffer = append(append(append(buffer, `,"`...), measurement.name...), `":`...)
		buffer = strconv.AppendFloat(buffer, r.getDecimal(index), 'f', -1, 64)
	}
	return append(buffer, '}')
}

// appendSignedJSON adds a digest, which no codec can shrink.
func appendSignedJSON(buffer []byte, r *Reading) []byte {
	start := len(buffer)
	buffer = appendJSON(buffer, r)
	digest := sha256.Sum256(buffer[start:])
	return append(base64.StdEncoding.AppendEncode(append(buffer[:len(buffer)-1], `,"mac":"`...), digest[:]), `"}`...)
}

func appendCBOR(buffer []byte, r *Reading) []byte {
	encoded, err := cbor.Marshal(struct {
		Meter, Time, WattHours int64
		KW, KVAR, Volts, Amps  float64
		Appliances             []int64
	}{r.MeterID, r.Time.Unix(), r.WattHours, r.getDecimal(0), r.getDecimal(1), r.getDecimal(2), r.getDecimal(3), r.Measurements[4:]})
	if err != nil {
		panic(fmt.Sprintf("encode a reading of meter %d: %v", r.MeterID, err))
	}
	return append(buffer, encoded...)
}

func appendProtobuf(buffer []byte, r *Reading) []byte {
	for index, number := range append([]int64{r.MeterID, r.Time.Unix(), r.WattHours}, r.Measurements[:]...) {
		if number != 0 {
			buffer = protowire.AppendTag(buffer, protowire.Number(index+1), protowire.VarintType)
			buffer = protowire.AppendVarint(buffer, uint64(number))
		}
	}
	return buffer
}

func appendFixed(buffer []byte, r *Reading) []byte {
	for _, number := range [...]int64{r.MeterID, r.Time.Unix(), r.WattHours} {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(number))
	}
	for _, number := range r.Measurements {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(number))
	}
	return buffer
}
