package table

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

// A filter holds the hash of each key and of each of its prefixes that ends in its delimiter, except for factored keys.
//
// A key's head is its first headDepth parts, as in "m/0042/00001337/", and the rest is its tail. A stem is a start
// of a tail that nearly every head has, as "h/" or "state". A key whose tail starts with a stem is factored: the filter
// holds its head and its tail separately, each with its prefixes. Heads share their tails, so all keys of a head cost
// about one hash. Each stem also has its least and greatest tail, which bound a scan within one head.
// An irregular key has a stem and counts for its bounds, but is hashed whole: see late_keys.go.

type keyHash uint64

func hashKey(key []byte) keyHash { return keyHash(xxh3.Hash(key)) }

// hashTail differs from hashKey, so that a tail does not match a key with the same bytes.
func hashTail(tail []byte) keyHash { return ^hashKey(tail) }

// Probe is a key with its filter hashes. A lookup that consults many tables computes them once.
type Probe struct {
	key  []byte
	hash keyHash
	// The other fields are for the headDepth and the delimiter of the last filter.
	delimiter             delimiter
	headDepth, headLength int
	headHash, tailHash    keyHash
}

// NewProbe returns the Probe of key, which it aliases.
func NewProbe(key []byte) Probe { return Probe{key: key, hash: hashKey(key)} }

func (p *Probe) splitKey(headDepth int, delimiter delimiter) {
	if p.headDepth != headDepth || (headDepth > 0 && p.delimiter != delimiter) {
		p.headDepth, p.delimiter = headDepth, delimiter
		p.headLength = delimiter.findHeadLength(p.key, headDepth)
		p.headHash, p.tailHash = hashKey(p.key[:p.headLength]), hashTail(p.key[p.headLength:])
	}
}

// stem bounds the tails that start with prefix.
type stem struct{ prefix, minTail, maxTail []byte }

func readStem(reader *codec.Reader) stem {
	prefixLength, minTail, maxTail := reader.ReadUvarint(), reader.ReadBytes(), reader.ReadBytes()
	return stem{minTail[:min(prefixLength, uint64(len(minTail)))], minTail, maxTail}
}

// filter is the filter of one index page.
type filter struct {
	lines                   []byte
	isRibbon, omitsPrefixes bool
	hasIrregularKeys        bool
	delimiter               delimiter
	headDepth               int
	stems                   []byte // encoded, longest prefix first
}

func (f *filter) containsHash(hash keyHash) bool {
	if f.isRibbon {
		return queryRibbonFilter(f.lines, hash)
	}
	return queryBloomFilter(f.lines, hash)
}

// mayContainKey returns false only if the probe's key was not added.
func (f *filter) mayContainKey(probe *Probe) bool {
	if probe.splitKey(f.headDepth, f.delimiter); probe.headLength == 0 {
		return f.containsHash(probe.hash)
	}
	if !f.containsHash(probe.headHash) {
		return false
	}
	tail := probe.key[probe.headLength:]
	for reader := codec.NewReader(f.stems); reader.HasMore(); {
		if s := readStem(&reader); bytes.HasPrefix(tail, s.prefix) {
			return string(s.minTail) <= string(tail) && string(tail) <= string(s.maxTail) &&
				(f.containsHash(probe.tailHash) || f.hasIrregularKeys && f.containsHash(probe.hash))
		}
	}
	return f.containsHash(probe.hash)
}

// narrowSpan returns a part of span that holds all its added keys, or false if there are none.
func (f *filter) narrowSpan(span keyspace.Span) (keyspace.Span, bool) {
	common := []byte(span.Start[:countCommonPrefix(span)])
	headLength := f.delimiter.findHeadLength(common, f.headDepth)
	if headLength == 0 {
		return span, f.mayContainPrefix(common, hashKey)
	}
	head, tail := common[:headLength], common[headLength:]
	if !f.containsHash(hashKey(head)) {
		return span, false
	}
	hasFactoredKeys := false
	for reader := codec.NewReader(f.stems); reader.HasMore(); {
		switch s := readStem(&reader); {
		case bytes.HasPrefix(tail, s.prefix):
			start, last := string(head)+string(s.minTail), string(head)+string(s.maxTail)
			span = span.Intersect(keyspace.Span{Start: keyspace.Key(start), End: keyspace.Key(last + "\x00")})
			return span, !span.IsEmpty() && (f.mayContainPrefix(tail, hashTail) || f.hasIrregularKeys && f.mayContainPrefix(common, hashKey))
		case bytes.HasPrefix(s.prefix, tail):
			return span, true
		case bytes.HasPrefix(s.prefix, f.delimiter.trimLastPart(tail)):
			hasFactoredKeys = true
		}
	}
	return span, hasFactoredKeys || f.mayContainPrefix(common, hashKey)
}

// mayContainPrefix tests prefix up to its last delimiter.
func (f *filter) mayContainPrefix(prefix []byte, computeHash func([]byte) keyHash) bool {
	prefix = f.delimiter.trimLastPart(prefix)
	return len(prefix) == 0 || f.omitsPrefixes || f.containsHash(computeHash(prefix))
}

// countCommonPrefix returns the length of a prefix of span.Start that all keys of span have.
func countCommonPrefix(span keyspace.Span) int {
	length := CountSharedPrefix([]byte(span.Start), []byte(span.End))
	// The span ["a/", "a0") has the prefix "a/", although its bounds share only "a".
	if length < len(span.Start) && len(span.End) == length+1 && span.End[length] == span.Start[length]+1 {
		length++
	}
	return length
}
