package steady

import (
	"math/bits"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/prefetch"
)

// logIndex finds a worker's logs by range ID. A map lookup misses the cache twice, so a direct-mapped array is in
// front of it.
type logIndex struct {
	logs map[keyspace.RangeID]*Log
	// hints has a power-of-two length.
	hints []logHint
	// inverseStride is 1<<32 divided by the distance between the worker's range IDs, rounded up.
	inverseStride uint64
}

// logHint is an element of logIndex.logs. Its log is nil if the range has none.
type logHint struct {
	rangeID keyspace.RangeID
	log     *Log
}

func newLogIndex(stride int) logIndex {
	inverseStride := (1<<32-1)/uint64(stride) + 1
	return logIndex{logs: map[keyspace.RangeID]*Log{}, hints: make([]logHint, 1), inverseStride: inverseStride}
}

func (x *logIndex) getHint(rangeID keyspace.RangeID) *logHint {
	return &x.hints[int(uint64(uint32(rangeID))*x.inverseStride>>32)&(len(x.hints)-1)]
}

func (x *logIndex) findLog(rangeID keyspace.RangeID) *Log {
	hint := x.getHint(rangeID)
	if hint.rangeID != rangeID {
		x.loadHint(rangeID)
	}
	return hint.log
}

func (x *logIndex) loadHint(rangeID keyspace.RangeID) {
	*x.getHint(rangeID) = logHint{rangeID, x.logs[rangeID]}
}

func (x *logIndex) addLog(l *Log) {
	x.logs[l.rangeID] = l
	if len(x.logs) > len(x.hints) {
		x.hints = make([]logHint, 1<<bits.Len(uint(len(x.logs))))
	}
	x.loadHint(l.rangeID)
}

func (x *logIndex) removeLog(l *Log) {
	delete(x.logs, l.rangeID)
	x.loadHint(l.rangeID)
}

// FindLog returns the log of a range, open or not, or nil if it has never had one. It does not read the log.
func (t *Table) FindLog(rangeID keyspace.RangeID) *Log {
	if len(t.logs) == 0 {
		return nil
	}
	return t.index.findLog(rangeID)
}

// Lookup finds the logs for a series of events, and overlaps their cache misses. Its zero value is ready.
type Lookup struct {
	// Logs is parallel to the events. An element may be nil or closed.
	Logs  []*Log
	pages prefetch.PageList
}

// AddRange appends the log of the next event's range.
func (k *Lookup) AddRange(t *Table, rangeID keyspace.RangeID) {
	k.Logs = append(k.Logs, t.FindLog(rangeID))
}

// Reset starts a series.
func (k *Lookup) Reset() { k.Logs = k.Logs[:0] }

// LoadLeaders starts loading what the puts of the series use.
func (k *Lookup) LoadLeaders() { k.loadLogs(leaderLines) }

// LoadFollowers starts loading what the appends of the series use.
func (k *Lookup) LoadFollowers() { k.loadLogs(followerLines) }

func (k *Lookup) loadLogs(lines prefetch.LineSet) {
	for _, l := range k.Logs {
		if l != nil {
			prefetch.LoadLines(l, lines)
		}
	}
	k.pages = k.pages[:0]
	for _, l := range k.Logs {
		if l.IsOpen() {
			k.pages = l.state.Stage.ListPages(k.pages)
		}
	}
	k.pages.LoadAll()
}
