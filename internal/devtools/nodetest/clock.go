package nodetest

import "time"

// SetWallClockError steps a node's wall clock, and not its monotonic clock, until its next start.
func (c *Cluster) SetWallClockError(member *Member, wallError time.Duration) {
	member.process.SetWallClockError(wallError)
}
