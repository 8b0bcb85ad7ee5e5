package recovery_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/consensus"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// A replicated bucket can lose its newest objects in the disaster that takes the nodes.
func TestObjectThatWasLostAfterThePointRevivesNothing(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		loseMajorityAndNewestObject(c, c.TierAll)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireIntact()
	})
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		loseMajorityAndNewestObject(c, c.EvictAll)
		if err := newClient(c).RecoverRanges(nil); !errors.Is(err, recovery.ErrMissingObjects) {
			t.Fatalf("the recovery gave error %v, expected ErrMissingObjects", err)
		}
		client := newClient(c)
		client.AcceptsMissingObjects = true
		c.RequireNoError(client.RecoverRanges(nil))
		for _, key := range []string{"a", "b"} {
			if response := c.GetKey(key); response.Status != kv.StatusFailed {
				t.Errorf("key %q has status %v and value %q, expected StatusFailed", key, response.Status, response.Value)
			}
		}
	})
}

func loseMajorityAndNewestObject(c *nodetest.Cluster, uploadAll func()) {
	c.PutValue("old", "a", "b", "m")
	c.EvictAll()
	publishPoint(c)
	kept := c.ListDataObjects()
	c.PutValue("new", "a")
	c.DeleteKeys("b")
	c.DeleteRange(keyspace.Span{Start: "c", End: "x"})
	uploadAll()
	c.Sleep(time.Second)
	killNodes(c, c.Nodes[:2]...)
	for _, object := range c.ListDataObjects() {
		if !slices.ContainsFunc(kept, func(other objstore.ObjectInfo) bool { return other.Name == object.Name }) {
			c.RequireNoError(c.Bucket.Delete([]string{object.Name}, c.GetDeadline()))
		}
	}
}

func hasCommand(message nodetest.RaftMessage, isSelected func(*rangestate.Command) bool) bool {
	return hasCommandEntry(message.Message.Entries, isSelected)
}

func hasCommandEntry(entries []consensus.Entry, isSelected func(*rangestate.Command) bool) bool {
	for _, entry := range entries {
		if command, err := rangestate.DecodeCommand(entry.Data); err == nil && isSelected(command) {
			return true
		}
	}
	return false
}

// The survivor holds the point's log entry and a range deletion after it, and knows of the commit of neither.
func TestUnappliedDeletionHidesKeysOfThePoint(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		rangeID, survivor := moveRange(c, "a", c.Nodes...), c.Nodes[2]
		c.PutValue("cold", "a", "m")
		c.EvictAll()
		var hasEpoch, hasDeletion, isPublished bool
		c.AddFilter(func(message nodetest.RaftMessage) bool {
			switch {
			case message.RangeID != rangeID:
				return false
			case hasDeletion:
				return message.To == survivor
			case message.To == survivor:
				hasEpoch = hasEpoch || hasCommand(message, func(c *rangestate.Command) bool { return c.AdvanceGCEpoch != nil })
				hasDeletion = hasCommand(message, func(c *rangestate.Command) bool { return c.DeleteRange != nil })
			}
			return hasEpoch && message.To == c.Nodes[0]
		})
		c.Go(func() { isPublished = publishPoint(c) != 0 })
		c.WaitUntil("the survivor has the point's entry", func() bool { return hasEpoch })
		c.DeleteRange(keyspace.Span{Start: "c", End: "x"})
		c.WaitUntil("the point is published", func() bool { return isPublished })
		killNodes(c, c.Nodes[:2]...)
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireIntact()
	})
}

// damageObject returns a function that restores the object.
func damageObject(c *nodetest.Cluster, name string, isDeletion bool) (restore func()) {
	intact, err := c.Bucket.Get(name, 0, -1, c.GetDeadline())
	c.RequireNoError(err)
	if c.RequireNoError(c.Bucket.Delete([]string{name}, c.GetDeadline())); !isDeletion {
		corrupt := slices.Clone(intact)
		corrupt[0] ^= 1
		c.RequireNoError(c.Bucket.Put(name, corrupt, c.GetDeadline()))
	}
	return func() { c.RequireNoError(c.Bucket.Put(name, intact, c.GetDeadline())) }
}

func TestHotCopiesReplaceDamagedObjectOfThePoint(t *testing.T) {
	for _, isDeletion := range []bool{false, true} {
		for _, hasPointEntry := range []bool{false, true} {
			nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
				c.PutValue("value", "a", "b")
				c.TierAll()
				if c.Sleep(time.Second); !hasPointEntry {
					c.KillNode(c.Nodes[2])
				}
				publishPoint(c)
				c.Sleep(time.Second)
				if killNodes(c, c.Nodes[:2]...); !hasPointEntry {
					c.StartNode(c.Nodes[2])
				}
				damageObject(c, c.ListDataObjects()[0].Name, isDeletion)
				c.RequireNoError(newClient(c).RecoverRanges(nil))
				c.RequireIntact()
			})
		}
	}
}

func TestStaleSurvivorIsKeptWhileThePointIsDamaged(t *testing.T) {
	nodetest.Run(t, newRangeOptions(3), func(c *nodetest.Cluster) {
		c.PutValue("old", "a", "b")
		c.Sleep(time.Second)
		c.KillNode(c.Nodes[2])
		c.PutValue("new", "b")
		publishAll(c)
		killNodes(c, c.Nodes[:2]...)
		c.StartNode(c.Nodes[2])
		name := c.ListDataObjects()[0].Name
		restoreObject := damageObject(c, name, false)
		if err := newClient(c).RecoverRanges(nil); !strings.Contains(fmt.Sprint(err), name) {
			t.Fatalf("the error is %v, expected one that names %s", err, name)
		}
		restoreObject()
		c.RequireNoError(newClient(c).RecoverRanges(nil))
		c.RequireIntact()
	})
}
