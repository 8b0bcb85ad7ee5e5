package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

type signalCompleter struct{ sched.Signal }

func (s signalCompleter) CompleteCall(*kv.Call) { s.Notify() }

// getOfferedStamp returns the stamp with which the first range's leader answers an expired one.
// The deduplication horizon follows it.
func getOfferedStamp(c *nodetest.Cluster) (offered kv.DeduplicationTime) {
	c.WaitUntil("a leader offers a stamp", func() bool {
		for _, member := range c.Nodes {
			done := signalCompleter{c.NewSignal()}
			request := kv.Request{Kind: kv.KindPut, RangeID: keyspace.FirstUserRangeID, Key: []byte("expired"), DeduplicationTime: 1}
			call := &kv.Call{Request: request, Completer: done}
			member.Submit([]*kv.Call{call})
			if done.Wait(c.GetDeadline()); call.Response.Status == kv.StatusStampExpired {
				offered = call.Response.DeduplicationTime
			}
		}
		return offered != 0
	})
	return offered
}

func TestTimedJobsContinueAfterClocksAreCorrected(t *testing.T) {
	const year = 365 * 24 * time.Hour
	options := nodetest.Options{Settings: []string{"gc_interval=4s", "gc_grace=0s", "upload_age=8s", "hot_retention=8s"}}
	options.Tuning.Raft.IdleFlushAge = time.Second
	for _, test := range []struct {
		wallError     time.Duration
		nodeCount     int
		shouldRestart bool
	}{{year, 3, false}, {year, 3, true}, {year, 1, false}, {-year, 3, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			nodetest.Run(t, options, func(c *nodetest.Cluster) {
				for _, member := range c.Nodes[:test.nodeCount] {
					c.SetWallClockError(member, test.wallError)
				}
				c.PutValue("value", "key")
				c.Sleep(5 * time.Second)
				for _, member := range c.Nodes {
					if c.SetWallClockError(member, 0); test.shouldRestart {
						c.KillNode(member)
						c.StartNode(member)
					}
				}
				firstStamp, firstEpoch := getOfferedStamp(c), c.GetStatus().State.GCEpoch
				c.Sleep(30 * time.Second)
				if advance := getOfferedStamp(c) - firstStamp; advance < 30_000 || advance > 31_000 {
					t.Errorf("in 30 s the range's stamp advanced by %d ms", advance)
				}
				for _, member := range c.Nodes {
					replica, _ := member.GetHost().GetReplica(keyspace.FirstUserRangeID)
					if replica.HotBytes > 0 || replica.State.GCEpoch < firstEpoch+3 {
						t.Errorf("%s has %d hot bytes, of which %d are open, and GC epoch %d, which was %d at the correction",
							member.Address, replica.HotBytes, replica.OpenBytes, replica.State.GCEpoch, firstEpoch)
					}
				}
				c.PutValue("later value", "later key")
				c.RequireIntact()
			})
		})
	}
}
