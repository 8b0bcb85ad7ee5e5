package table

import "slices"

// FilterLocation locates the Bloom filter in the root of a table with one index page. A lookup that keeps it can
// exclude the table with one line of the root. The zero value means that the root must be searched.
type FilterLocation uint32

// A FilterLocation is the filter's offset in the root, its line count, its index in delimiterRules and its head depth.
const (
	headDepthBits    = 3
	delimiterBits    = 3
	lineCountBits    = 10
	filterOffsetBits = 16
)

// FilterLineSize is the length of the line that SelectLine locates.
const FilterLineSize = filterLineSize

// LocateFilter returns the FilterLocation of a verified root.
func LocateFilter(info *Info, root []byte) FilterLocation {
	var page indexPage
	if info.IsVersion1() || page.parsePage(info, root) != nil ||
		page.isDirectory || page.hasUnfilteredInterval || page.filter.isRibbon {
		return 0
	}
	offset, lineCount := len(root)-len(page.filter.lines), len(page.filter.lines)/filterLineSize
	ruleIndex := slices.IndexFunc(delimiterRules[:], func(rule delimiterRule) bool { return rule.delimiter == page.filter.delimiter })
	if offset >= 1<<filterOffsetBits || lineCount >= 1<<lineCountBits || ruleIndex < 0 || page.filter.headDepth >= 1<<headDepthBits {
		return 0
	}
	return FilterLocation(((offset<<lineCountBits|lineCount)<<delimiterBits|ruleIndex)<<headDepthBits | page.filter.headDepth)
}

// LineQuery is the test of one key against one line of a filter.
type LineQuery uint64

// SelectLine returns the offset in the root of the line that decides about the probe's key. l must not be zero.
func (l FilterLocation) SelectLine(probe *Probe) (offset int, query LineQuery) {
	hash := probe.hash
	headDepth, ruleIndex := l%(1<<headDepthBits), l>>headDepthBits%(1<<delimiterBits)
	if probe.splitKey(int(headDepth), delimiterRules[ruleIndex].delimiter); probe.headLength > 0 {
		hash = probe.headHash
	}
	l >>= headDepthBits + delimiterBits
	lineIndex, probes := locateLine(int(l%(1<<lineCountBits)), hash)
	return int(l>>lineCountBits) + lineIndex*filterLineSize, LineQuery(probes)
}

// MayMatch returns false only if the table has no entry for the key.
func (q LineQuery) MayMatch(line []byte) bool {
	return queryLine((*[filterLineSize]byte)(line), uint64(q))
}
