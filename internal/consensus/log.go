package consensus

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/keyspace"
)

// entryOverheadBytes is the size of an Entry without its data.
const entryOverheadBytes = 48

// entryLog is the retained part of a replica's log. It never overwrites an element, so the slices that it returns stay valid.
type entryLog struct {
	compacted Position
	entries   []Entry
	dataBytes int64
	// garbageBytes is the memory of compacted entries that the backing array of entries may still hold.
	garbageBytes int64
}

func sumDataBytes(entries []Entry) (total int64) {
	for i := range entries {
		total += int64(len(entries[i].Data))
	}
	return total
}

func (l *entryLog) getLastIndex() keyspace.LogIndex {
	return l.compacted.Index + keyspace.LogIndex(len(l.entries))
}

func (l *entryLog) getTerm(index keyspace.LogIndex) (keyspace.Term, bool) {
	switch {
	case index < l.compacted.Index || index > l.getLastIndex():
		return 0, false
	case index == l.compacted.Index:
		return l.compacted.Term, true
	}
	return l.entries[index-l.compacted.Index-1].Term, true
}

// getEntries returns the entries with an index in (after, last].
func (l *entryLog) getEntries(after, last keyspace.LogIndex) []Entry {
	return slices.Clip(l.entries[after-l.compacted.Index : last-l.compacted.Index])
}

// appendEntry replaces the log from entry.Index on.
func (l *entryLog) appendEntry(entry Entry) {
	if keptCount := int(entry.Index - l.compacted.Index - 1); keptCount < len(l.entries) {
		l.dataBytes -= sumDataBytes(l.entries[keptCount:])
		l.entries = slices.Clip(l.entries[:keptCount])
	}
	l.entries = append(l.entries, entry)
	l.dataBytes += int64(len(entry.Data))
}

// compactPrefix drops the entries up to index. It copies the rest only once the garbage outweighs it, so the amortized cost per entry is constant.
func (l *entryLog) compactPrefix(index keyspace.LogIndex) {
	if index <= l.compacted.Index {
		return
	}
	dropped := l.getEntries(l.compacted.Index, index)
	droppedBytes := sumDataBytes(dropped)
	l.compacted = Position{Index: index, Term: dropped[len(dropped)-1].Term}
	l.entries = l.entries[len(dropped):]
	l.dataBytes -= droppedBytes
	l.garbageBytes += droppedBytes + int64(len(dropped))*entryOverheadBytes
	if l.garbageBytes > l.dataBytes+int64(len(l.entries))*entryOverheadBytes {
		l.entries, l.garbageBytes = append([]Entry(nil), l.entries...), 0
	}
}
