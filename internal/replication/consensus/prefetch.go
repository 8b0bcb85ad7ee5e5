package consensus

import "github.com/curlew-grid/tierkv/internal/base/prefetch"

// ListFollowerFields returns the memory that a follower's staged append uses.
func (c *Core) ListFollowerFields() []prefetch.Interval {
	return []prefetch.Interval{prefetch.NewInterval(&c.state, &c.log.stagedCount)}
}

// ListMessageFields returns the memory that a follower's other events use, without the entries.
func (c *Core) ListMessageFields() []prefetch.Interval {
	return []prefetch.Interval{prefetch.NewInterval(&c.state, &c.log.pool), prefetch.NewInterval(&c.members, &c.inlineMembers[2])}
}

// ListLeaderFields returns the memory that a leader's events use, without the entries.
func (c *Core) ListLeaderFields() []prefetch.Interval {
	return append(c.ListFollowerFields(), prefetch.NewInterval(&c.leadership, &c.inlineLeadership))
}

var progressLines = func() prefetch.LineSet {
	c := new(Core)
	return prefetch.NewLineSet(c, c.ListLeaderFields())
}()

// PrefetchProgress starts loading what a leader needs to decide on a commit.
func (c *Core) PrefetchProgress() { prefetch.LoadLines(c, progressLines) }

// PrefetchQueues starts loading the end of the log.
func (c *Core) PrefetchQueues() {
	buffer := c.log.buffer
	prefetch.LoadSlice(buffer[max(len(buffer)-1, 0):min(len(buffer)+1, cap(buffer))])
	prefetch.LoadValue(&c.log.pool)
}

// PrefetchReads starts loading a leader's pending reads.
func (c *Core) PrefetchReads() { prefetch.LoadSlice(c.inlineLeadership.reads) }

// PrefetchEntries starts loading what PrefetchCommitted reads.
func (c *Core) PrefetchEntries() { prefetch.LoadSlice(c.log.buffer[c.log.offset:]) }

// PrefetchCommitted starts loading the data of the first entries that are committed but not applied.
func (c *Core) PrefetchCommitted() {
	const maxEntryCount = 16
	if c.log.stagedCount > 0 {
		return
	}
	entries := c.log.buffer[c.log.getBufferIndex(c.applied):]
	for i := range min(c.CountCommitted(), maxEntryCount) {
		prefetch.LoadSlice(entries[i].Data)
	}
}
