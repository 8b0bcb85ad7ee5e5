package bench

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"time"
)

// keyOrder is how a shape's puts choose their keys.
type keyOrder int

const (
	keysRandom keyOrder = iota
	keysSingle
	keysAscending
)

const (
	shapeKeyCount   = 100_000_000
	shapeKeyDigits  = 8
	shapePreloadGap = 100
	// shapePreloadCount keys, shapePreloadGap apart, exist before a shape that reads.
	shapePreloadCount = shapeKeyCount / shapePreloadGap
)

// shape is a kind of traffic that the store was not tuned for. Each caller makes one blocking call at a time.
type shape struct {
	name                                 string
	callerCount, clientCount, rangeCount int
	valueSize                            int
	// isIncompressible makes the whole value random, instead of its second half.
	isIncompressible bool
	keyOrder         keyOrder
	// readPercent of the calls read preloaded keys: a get, or a scan if scanLength is set.
	readPercent, scanLength int
	// period, if set, makes all callers call together whenever the clock reaches a multiple of it. Latency counts from that moment.
	period time.Duration
}

// listShapes returns the uniform shape and its variants, each of which changes one property.
func listShapes() []shape {
	derive := func(name string, change func(*shape)) shape {
		s := shape{name: name, callerCount: 1024, clientCount: 1, rangeCount: 48, valueSize: valueSize}
		change(&s)
		return s
	}
	return []shape{
		derive("uniform", func(*shape) {}),
		derive("sequential", func(s *shape) { s.callerCount = 1 }),
		// A client connects to each of the three nodes.
		derive("connections", func(s *shape) { s.callerCount, s.clientCount = 3334, 3334 }),
		derive("one-range", func(s *shape) { s.rangeCount = 1 }),
		derive("hot-key", func(s *shape) { s.keyOrder = keysSingle }),
		derive("time-first", func(s *shape) { s.keyOrder = keysAscending }),
		derive("bursts", func(s *shape) { s.callerCount, s.period = 50_000, time.Second }),
		derive("small-values", func(s *shape) { s.valueSize = 16 }),
		derive("large-values", func(s *shape) { s.callerCount, s.valueSize = 16, 1<<20 }),
		derive("incompressible", func(s *shape) { s.isIncompressible = true }),
		derive("read-mostly", func(s *shape) { s.readPercent = 95 }),
		derive("long-scans", func(s *shape) { s.callerCount, s.readPercent, s.scanLength = 8, 100, 100_000 }),
	}
}

// ListShapeNames returns the names that RunShapes accepts.
func ListShapeNames() (names []string) {
	for _, s := range listShapes() {
		names = append(names, s.name)
	}
	return names
}

func appendShapeKey(buffer []byte, number uint32) []byte {
	return appendDigits(append(buffer, "shape/"...), number, shapeKeyDigits)
}

// fillValue derives value from key alone, so that every read has one right answer.
func (s *shape) fillValue(value, key []byte) {
	random, offset := rand.NewPCG(uint64(crc32.ChecksumIEEE(key)), 0), len(value)/2
	if s.isIncompressible {
		offset = 0
	}
	for ; offset < len(value); offset += 8 {
		binary.LittleEndian.PutUint64(value[offset:], random.Uint64())
	}
}
