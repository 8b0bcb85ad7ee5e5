package changefeed_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/version"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
)

// groupFixture checks that each atomic write arrives in one batch, and each key's changes once and in order.
type groupFixture struct {
	*nodetest.Cluster
	t *testing.T
	// sizes has the number of keys of each write, whose values start with its index.
	sizes              []int
	expected, received []string
}

func (f *groupFixture) setRule(componentCount int) {
	f.RequireNoError(grouping.ChangeRule(f.Router, keygroup.Rule{Prefix: "m/", ComponentCount: componentCount}, f.GetDeadline()))
}

func (f *groupFixture) writeAtomically(valueSize int, keys ...string) {
	var mutations []kv.Mutation
	for _, key := range keys {
		mutations = append(mutations, kv.Mutation{Key: []byte(key), Value: fmt.Appendf(nil, "%-*d ", valueSize, len(f.sizes))})
		f.expected = append(f.expected, fmt.Sprintf("%s=%d", key, len(f.sizes)))
	}
	f.sizes = append(f.sizes, len(keys))
	request, err := kv.NewAtomicRequest(nil, mutations)
	f.RequireNoError(err)
	response := f.Router.Execute(request, f.GetDeadline())
	f.RequireNoError(response.GetError())
}

func (f *groupFixture) openConsumer(options feedapi.ReadOptions) *feedapi.Consumer {
	consumer, err := feedapi.NewClient(f.NewRouter(), f.GetDeadline()).OpenFeed("all", options, nil)
	f.RequireNoError(err)
	return consumer
}

// readBatch returns false at the end, or after a second without a change.
func (f *groupFixture) readBatch(consumer *feedapi.Consumer) (hasMore bool) {
	f.t.Helper()
	changes, err := consumer.ReadBatch(f.Now().Add(time.Second))
	if !errors.Is(err, io.EOF) {
		f.RequireNoError(err)
	}
	counts, size := map[int]int{}, 0
	for _, change := range changes {
		index, _ := strconv.Atoi(string(bytes.Fields(change.Value)[0]))
		counts[index]++
		f.received, size = append(f.received, fmt.Sprintf("%s=%d", change.Key, index)), size+len(change.Value)
	}
	for index, count := range counts {
		if count != f.sizes[index] || size > 4<<20 {
			f.t.Fatalf("a batch of %d bytes has %d changes of write %d, expected %d within 4 MiB", size, count, index, f.sizes[index])
		}
	}
	return len(changes) > 0
}

func (f *groupFixture) requireAllChanges(consumer *feedapi.Consumer) {
	f.t.Helper()
	for hasMore := true; hasMore; {
		hasMore = f.readBatch(consumer)
	}
	requireChanges(f.t, f.received, f.expected)
}

func TestConsumerJoinsGroupWhoseBoundaryHasMoved(t *testing.T) {
	for _, clusterVersion := range []int{version.PreviousCluster, version.Cluster} {
		nodetest.Run(t, nodetest.Options{ClusterVersion: clusterVersion}, func(c *nodetest.Cluster) {
			f := &groupFixture{Cluster: c, t: t}
			c.SplitAt("m/7/i")
			c.CreateFeed("all", "")
			consumer := f.openConsumer(feedapi.ReadOptions{ShouldFollow: true})
			f.readBatch(consumer)
			f.setRule(2)
			for range 20 {
				f.writeAtomically(1, "m/7/history", "m/7/state")
			}
			f.requireAllChanges(consumer)
		})
	}
}

func TestGroupInOneRangeIsReadAtOneInstant(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		f := &groupFixture{Cluster: c, t: t}
		c.SplitAt("m/7/i")
		c.CreateFeed("all", "")
		c.PutValue("0", "m/7/state")
		copied := c.NewFeedCopy("all", feedapi.ReadOptions{})
		copied.TakeLog()
		// Each consumer has two shares at different positions of the group.
		var consumers []*feedapi.Consumer
		for range 20 {
			consumers = append(consumers, f.openConsumer(copied.Options))
		}
		f.setRule(2)
		c.Go(func() {
			for range 300 {
				f.writeAtomically(1, "m/7/history", "m/7/state")
			}
		})
		for _, consumer := range consumers {
			f.readBatch(consumer)
		}
		c.WaitUntil("all writes were sent", func() bool { return len(f.sizes) == 300 })
		c.Sleep(time.Second)
	})
}

func TestRangeWithPartsOfTwoFormerRangesDividesNoWrite(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		f := &groupFixture{Cluster: c, t: t}
		c.SplitAt("m/1/b/")
		c.CreateFeed("all", "")
		f.setRule(3)
		for range 100 {
			f.writeAtomically(2000, append(listKeys("m/1/a/history/", 9), "m/1/a/state/")...)
			f.writeAtomically(1, "m/1/b/state/")
		}
		f.setRule(2)
		f.setRule(4)
		c.SplitAt("m/1/a/state/")
		f.requireAllChanges(f.openConsumer(feedapi.ReadOptions{}))
	})
}

func TestFormerGroupOfManyRangesArrivesFromSlowBucket(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		f := &groupFixture{Cluster: c, t: t}
		c.CreateFeed("all", "")
		f.setRule(2)
		var keys []string
		for _, prefix := range listKeys("m/1/", 60) {
			keys = append(keys, prefix+"/")
		}
		for range 4 {
			f.writeAtomically(1, keys...)
			c.TierAll()
		}
		f.setRule(3)
		for _, key := range keys[1:] {
			c.SplitAt(keyspace.Key(key))
		}
		for range 4 {
			for _, key := range keys {
				f.writeAtomically(1, key)
			}
			c.TierAll()
		}
		c.Bucket.SetFaults(objstore.Faults{LatencyP50: 200 * time.Millisecond})
		consumer := f.openConsumer(feedapi.ReadOptions{})
		for deadline := c.Now().Add(20 * time.Second); len(f.received) < len(f.expected) && c.Now().Before(deadline); {
			f.readBatch(consumer)
		}
		f.requireAllChanges(consumer)
	})
}

func TestReadOfFormerGroupEndsWhileWritesOutpaceIt(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		f := &groupFixture{Cluster: c, t: t}
		c.CreateFeed("all", "")
		f.setRule(2)
		for range 20 {
			f.writeAtomically(50_000, "m/1/a/", "m/1/b/")
		}
		f.setRule(3)
		c.SplitAt("m/1/b/")
		consumer := f.openConsumer(feedapi.ReadOptions{})
		for batchCount := 0; f.readBatch(consumer); batchCount++ {
			if batchCount > 15 {
				t.Fatalf("the read continues after %d changes, of which 40 preceded it", len(f.received))
			}
			for _, key := range slices.Repeat([]string{"m/1/a/", "m/1/b/"}, 6) {
				f.writeAtomically(100_000, key)
			}
		}
		if len(f.received) < 40 {
			t.Errorf("the read has ended after %d changes, expected at least 40", len(f.received))
		}
	})
}

// Each history changes the rule, divides and joins the group, and uploads, with backlogs of several pages in between.
func TestAtomicWritesOfFormerGroupsArriveWhole(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
				f, random, subgroups := &groupFixture{Cluster: c, t: t}, rand.New(rand.NewPCG(seed, 0)), []string{"m/7/a/", "m/7/b/", "m/7/c/"}
				if seed%2 == 0 {
					c.SplitAt("m/7/b/")
				}
				c.CreateFeed("all", "")
				writeBacklog := func(isWide bool) {
					for range random.IntN(150) {
						subgroup := subgroups[random.IntN(3)]
						var keys []string
						for index := range 1 + random.IntN(5) {
							if isWide {
								subgroup = subgroups[random.IntN(3)]
							}
							keys = append(keys, fmt.Sprint(subgroup, index))
						}
						f.writeAtomically(random.IntN(30_000), keys...)
					}
					if random.IntN(3) == 0 {
						c.EvictAll()
					}
				}
				for range 2 {
					f.setRule(2)
					writeBacklog(true)
					f.setRule(3)
					for _, index := range random.Perm(2) {
						c.SplitAt(keyspace.Key(subgroups[1+index]))
						writeBacklog(false)
					}
				}
				options := feedapi.ReadOptions{ShouldFollow: seed%3 == 0}
				consumer := f.openConsumer(options)
				for f.readBatch(consumer) {
					if random.IntN(4) == 0 {
						options.Cursor = consumer.GetCursor()
						consumer.Close()
						consumer = f.openConsumer(options)
					}
				}
				f.requireAllChanges(consumer)
			})
		})
	}
}
