package consensus

import "testing"

// deliverToLimitedMember runs one round trip, in which member 3 drops the entries beyond capacityBytes, as a replica
// without disk space does. It returns the size of the entries that the leader sent to that member.
func (c *testCluster) deliverToLimitedMember(capacityBytes int64) (sentBytes int64) {
	for _, message := range c.takeMessages() {
		entries := message.Entries
		if message.To == 3 {
			message.Entries = nil
			for i := range entries {
				if sentBytes += int64(len(entries[i].Data)); sentBytes <= capacityBytes {
					message.Entries = entries[:i+1]
				}
			}
		}
		if len(entries) == 0 || len(message.Entries) > 0 {
			c.getReplica(message.To).group.Step(&message)
		}
	}
	for _, r := range c.replicas {
		for c.takeOutput(r); len(r.unsynced) > 0; {
			c.syncOldestWrite(r)
		}
	}
	if c.deliverMessages(); len(c.messages) == 0 {
		c.getReplica(1).group.SendHeartbeats()
		c.takeOutput(c.getReplica(1))
	}
	return sentBytes
}

func TestWindowShrinksAfterLossAndGrowsAgain(t *testing.T) {
	const entryBytes, backlogBytes, capacityBytes = 2 << 10, 8 << 20, 400 << 10
	for _, isPacked := range []bool{false, true} {
		c := newTestCluster(t, newCore, 3)
		leader := c.electLeader(1).group.(*Core)
		start := leader.GetProgress(3).Match
		getStoredBytes := func() int64 { return int64(leader.GetProgress(3).Match-start) * entryBytes }
		for range backlogBytes / entryBytes {
			leader.Propose(make([]byte, entryBytes))
		}
		leader.ReportUnreachable(3)
		if c.runUntilIdle(3); isPacked {
			leader.PackLog()
		}
		var sentBytes, burstBytes int64
		for getStoredBytes() < backlogBytes/4 {
			sentBytes += c.deliverToLimitedMember(capacityBytes)
		}
		// The leader learns of the capacity only by losing one full window.
		if maxSentBytes := maxInflightBytes + 2*getStoredBytes(); sentBytes > maxSentBytes {
			t.Errorf("isPacked=%t: the leader sent %d bytes, expected at most %d", isPacked, sentBytes, maxSentBytes)
		}
		for getStoredBytes() < backlogBytes {
			burstBytes = max(burstBytes, c.deliverToLimitedMember(backlogBytes))
		}
		if burstBytes < 2*capacityBytes {
			t.Errorf("isPacked=%t: the window grew to %d bytes, expected %d", isPacked, burstBytes, 2*capacityBytes)
		}
	}
}
