package table

import (
	"bytes"
	"encoding/binary"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// recentTailBits sizes filterBuilder.recentTails to several times the hashes of a page.
const recentTailBits = 14

// filterBuilder collects the filter of one index page. It aliases the keys that it is given.
type filterBuilder struct {
	delimiter delimiter
	headDepth int
	stems     []stem // longest prefix first; minTail is nil until a tail is added
	hashes    []keyHash
	// recentTails maps bits of a tail's hash to its probable index in hashes. A collision only adds a hash twice.
	recentTails [1 << recentTailBits]uint16
	// headLength is that of the last key, and parentLength that of its head without the last part.
	headLength, parentLength int
	hasIrregularKeys         bool
	ribbon                   ribbonBuilder
}

// addKey adds key, whose first sharedLength bytes equal those of the previous key of this filter.
func (b *filterBuilder) addKey(key []byte, sharedLength int, isIrregular bool) {
	// Only the bytes that differ are searched, so the delimiters before them are counted first.
	position, depth := sharedLength, b.headDepth
	switch {
	case b.headDepth > 0 && (b.headLength == 0 || sharedLength < b.parentLength):
		shared := key[:sharedLength]
		b.headLength, b.parentLength, depth = 0, len(b.delimiter.trimLastPart(shared)), bytes.Count(shared, []byte{byte(b.delimiter)})
	case sharedLength < b.headLength:
		b.headLength, depth = 0, depth-1
	}
	for ; depth < b.headDepth && position < len(key); position++ {
		if key[position] == byte(b.delimiter) {
			b.hashes = append(b.hashes, hashKey(key[:position+1]))
			if depth++; depth == b.headDepth {
				b.headLength = position + 1
			} else {
				b.parentLength = position + 1
			}
		}
	}
	if b.headLength > 0 && b.addTail(key, isIrregular) {
		return
	}
	for {
		partLength := bytes.IndexByte(key[position:], byte(b.delimiter)) + 1
		if position += partLength; partLength == 0 || position == len(key) {
			break
		}
		b.hashes = append(b.hashes, hashKey(key[:position]))
	}
	b.hashes = append(b.hashes, hashKey(key))
}

// addTail returns false if the tail of key has no stem.
func (b *filterBuilder) addTail(key []byte, isIrregular bool) bool {
	tail := key[b.headLength:]
	for i := range b.stems {
		s := &b.stems[i]
		if !bytes.HasPrefix(tail, s.prefix) {
			continue
		}
		switch order := bytes.Compare(tail, s.maxTail); {
		case s.minTail == nil:
			s.minTail, s.maxTail = tail, tail
		case order == 0 && !b.hasIrregularKeys && !isIrregular:
			return true
		case order > 0:
			s.maxTail = tail
		case string(tail) < string(s.minTail):
			s.minTail = tail
		}
		if isIrregular {
			for b.hasIrregularKeys = true; len(key) > b.headLength && b.addTailHash(hashKey(key)); {
				key = b.delimiter.trimLastPart(key[:len(key)-1])
			}
			return true
		}
		// A tail that is already there has all its prefixes there too.
		for b.addTailHash(hashTail(tail)) && len(tail) > 0 {
			tail = b.delimiter.trimLastPart(tail[:len(tail)-1])
		}
		return true
	}
	return false
}

// addTailHash returns false if hash was already added.
func (b *filterBuilder) addTailHash(hash keyHash) bool {
	hashIndex := &b.recentTails[hash>>(64-recentTailBits)]
	if int(*hashIndex) < len(b.hashes) && b.hashes[*hashIndex] == hash {
		return false
	}
	*hashIndex = uint16(len(b.hashes))
	b.hashes = append(b.hashes, hash)
	return true
}

func (b *filterBuilder) estimateSize(isRibbon bool) int {
	if isRibbon {
		return len(b.hashes) * ribbonBitsPerHash / 8
	}
	return len(b.hashes) * bloomBitsPerHash / 8
}

func (b *filterBuilder) appendStems(buffer []byte) []byte {
	for _, s := range b.stems {
		if s.minTail != nil {
			buffer = binary.AppendUvarint(buffer, uint64(len(s.prefix)))
			buffer = codec.AppendBytes(codec.AppendBytes(buffer, s.minTail), s.maxTail)
		}
	}
	return buffer
}

func (b *filterBuilder) appendLines(buffer []byte, isRibbon bool) []byte {
	if isRibbon {
		return b.ribbon.appendFilter(buffer, b.hashes)
	}
	return appendBloomFilter(buffer, b.hashes)
}

// resetPage starts the next filter, with the same head depth and stem prefixes.
func (b *filterBuilder) resetPage() {
	b.hashes, b.headLength, b.hasIrregularKeys = b.hashes[:0], 0, false
	for i := range b.stems {
		b.stems[i].minTail, b.stems[i].maxTail = nil, nil
	}
}
