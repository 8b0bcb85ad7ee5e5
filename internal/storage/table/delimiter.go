package table

import "bytes"

// delimiter is the byte that ends each part of the keys in one batch of index pages. The choice affects only the size of
// the metadata and the number of needless block reads.
type delimiter byte

const defaultDelimiter delimiter = '/'

// findHeadLength returns the length of the first headDepth parts of key, or 0 if it has fewer delimiters.
func (d delimiter) findHeadLength(key []byte, headDepth int) int {
	for i := 0; i < len(key) && headDepth > 0; i++ {
		if key[i] == byte(d) {
			if headDepth--; headDepth == 0 {
				return i + 1
			}
		}
	}
	return 0
}

// trimLastPart returns key up to and including its last delimiter.
func (d delimiter) trimLastPart(key []byte) []byte { return key[:bytes.LastIndexByte(key, byte(d))+1] }

// delimiterRule accepts a delimiter if the filter then has at most maxHashPercent hashes for 100 keys.
type delimiterRule struct {
	delimiter      delimiter
	maxHashPercent int
}

// delimiterRules is in the order of preference. The last three also occur in UUIDs, names and addresses, whose prefixes
// nobody scans, so they may hardly enlarge a filter. The first has no limit.
var delimiterRules = [1 << delimiterBits]delimiterRule{
	{defaultDelimiter, 0}, {':', 300}, {'|', 300}, {'#', 300}, {';', 300}, {'.', 125}, {'_', 125}, {'-', 125},
}

const (
	// delimiterSampleCount keys, evenly spaced, show which delimiters a batch has.
	delimiterSampleCount = 32
	// The first trialKeyCount keys of a batch show the size of its filter.
	trialKeyCount = 128
)

func (b *indexBuilder) mayChooseDelimiter() bool {
	return b.allowsVersion4 && !b.isVersion1 && !b.omitsPrefixes
}

// guessDelimiter takes the first key of a batch. A wrong guess costs the batch its inline entries.
func (b *indexBuilder) guessDelimiter(key []byte) delimiter {
	for _, rule := range delimiterRules {
		if !b.mayChooseDelimiter() || bytes.IndexByte(key, byte(rule.delimiter)) >= 0 {
			return rule.delimiter
		}
	}
	return defaultDelimiter
}

// countSamples returns how many of the sampled keys contain d.
func (b *keyBatch) countSamples(d delimiter) (count int) {
	for i := range delimiterSampleCount {
		if bytes.IndexByte(b.getKey(i*len(b.keys)/delimiterSampleCount), byte(d)) >= 0 {
			count++
		}
	}
	return count
}

// chooseFilterLayout sets the delimiter, the series and the stems of the batch.
func (b *indexBuilder) chooseFilterLayout() {
	// Keys with the default delimiter keep their prefixes, unless they are a small minority.
	if b.mayChooseDelimiter() && b.batch.countSamples(defaultDelimiter) <= delimiterSampleCount/16 {
		for _, rule := range delimiterRules[1:] {
			// Binary keys have any byte now and then.
			if b.batch.countSamples(rule.delimiter) <= delimiterSampleCount/2 {
				continue
			}
			b.applyDelimiter(rule.delimiter)
			if b.measureHashPercent() <= rule.maxHashPercent {
				return
			}
		}
	}
	b.applyDelimiter(defaultDelimiter)
}

func (b *indexBuilder) applyDelimiter(d delimiter) {
	batch, sampling := &b.batch, hotSampling
	if d != batch.delimiter {
		batch.replaceDelimiter(d)
		b.inline.isDisabled = true
	}
	if b.isCompact {
		batch.markSeries()
		sampling = coldSampling
	}
	b.filter.delimiter, b.filter.headDepth, b.filter.stems = d, 0, b.filter.stems[:0]
	if !b.omitsPrefixes {
		b.filter.headDepth, b.filter.stems = batch.chooseStems(b.filter.stems, sampling)
	}
}

// measureHashPercent returns the hashes for 100 keys that the filter would have. It leaves out the prefixes of the first key.
func (b *indexBuilder) measureHashPercent() int {
	defer b.filter.resetPage()
	b.filter.addKey(b.batch.getKey(0), 0, false)
	firstCount, keyCount := len(b.filter.hashes), min(len(b.batch.keys), trialKeyCount)
	for i := 1; i < keyCount; i++ {
		b.filter.addKey(b.batch.getKey(i), int(b.batch.keys[i].sharedLength), false)
	}
	return 100 * (len(b.filter.hashes) - firstCount) / keyCount
}
