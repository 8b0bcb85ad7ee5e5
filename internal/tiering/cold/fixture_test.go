package cold

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/directory"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const storeLatency = 30 * time.Millisecond

// testCluster is one range on three readers, in simulated time. Node 1 leads. It is every node's Host and peerCaller.
type testCluster struct {
	nodeapi.Host
	*sched.Process
	t                            *testing.T
	store                        *objstore.Memory
	state                        *rangestate.State
	system                       system.State
	blockLimit, metadataLimit    int64
	readAheadBytes, fetchedBytes int64
	nodes                        map[keyspace.NodeID]*testNode
}

type countingStore struct {
	objstore.Store
	fetchedBytes *int64
}

func (s countingStore) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	data, err := s.Store.Get(name, offset, length, deadline)
	*s.fetchedBytes += int64(len(data))
	return data, err
}

type testNode struct {
	*Reader
	process *sched.Process
	fs      *vfs.Memory
}

var requireNoError = testcheck.RequireNoError

func runCluster(t *testing.T, seed uint64, test func(c *testCluster)) {
	t.Helper()
	requireNoError(t, sched.NewSimulation(seed).Run(func(process *sched.Process) {
		c := &testCluster{
			Process: process, t: t, store: objstore.NewMemory(process), system: system.State{Settings: settings.GetDefaults()},
			blockLimit: 8 << 20, metadataLimit: 1 << 20, nodes: map[keyspace.NodeID]*testNode{},
		}
		c.state = &rangestate.State{Descriptor: keyspace.Descriptor{
			ID: keyspace.FirstUserRangeID, Span: keyspace.UserSpan, Epoch: 1,
			Replicas: []keyspace.Replica{{ID: 1, NodeID: 1}, {ID: 2, NodeID: 2}, {ID: 3, NodeID: 3}},
		}}
		c.store.SetFaults(objstore.Faults{LatencyP50: storeLatency})
		for _, nodeID := range c.state.Descriptor.ListNodes() {
			c.startNode(nodeID, vfs.NewMemory(process))
		}
		test(c)
	}))
}

// startNode kills the node if it is running, and starts it on fs.
func (c *testCluster) startNode(nodeID keyspace.NodeID, fs *vfs.Memory) {
	if old := c.nodes[nodeID]; old != nil {
		old.process.Kill()
	}
	process := c.GetSimulation().NewProcess(fmt.Sprint("node ", nodeID))
	services := &nodeapi.Services{
		NodeID: nodeID, Scheduler: process, FS: fs, Logger: slog.New(slog.DiscardHandler), Directory: directory.New(), Methods: nodeapi.NewRegistry(), Host: c,
		Admission: admission.NewController(process, 1, nil),
		Objects:   objstore.NewClient(countingStore{c.store.WithScheduler(process), &c.fetchedBytes}, process, nil, objstore.ClientOptions{}),
	}
	services.Directory.Update(kv.Route{Descriptor: c.state.Descriptor})
	reader, err := startReader(services, Options{MetadataMemoryBytes: 32 << 10, ReadAheadBytes: c.readAheadBytes}, c)
	requireNoError(c.t, err)
	c.nodes[nodeID] = &testNode{reader, process, fs}
}

func (c *testCluster) ListReplicas() []nodeapi.ReplicaStatus {
	return []nodeapi.ReplicaStatus{{State: c.state, Leader: 1}}
}
func (c *testCluster) CountSkippableScans() int      { return 0 }
func (c *testCluster) GetSystemState() *system.State { return &c.system }
func (c *testCluster) GetCacheLimit() (int64, int64) { return c.blockLimit, c.metadataLimit }
func (c *testCluster) IsNodeAlive(nodeID keyspace.NodeID) bool {
	return c.nodes[nodeID] != nil && !c.nodes[nodeID].process.IsKilled()
}

func (c *testCluster) callMethod(nodeID keyspace.NodeID, name string, request, response any) error {
	if !c.IsNodeAlive(nodeID) {
		return errors.New("node is down")
	}
	handle, _ := c.nodes[nodeID].services.Methods.FindHandler(kv.KindNodeMethod, name)
	data, err := handle(nodeapi.RangeTarget{}, codec.Marshal(request))
	if err != nil {
		return err
	}
	return codec.Unmarshal(data, response)
}

func (c *testCluster) sendAnnouncement(nodeID keyspace.NodeID, request announcement, _ time.Time) error {
	return c.callMethod(nodeID, announceBlocks.Name, request, &kv.Empty{})
}

func (c *testCluster) requestCopy(nodeID keyspace.NodeID, request copyRequest, _ time.Time) (values [][]byte, err error) {
	err = c.callMethod(nodeID, copyCached.Name, request, &values)
	return values, err
}

// entries maps keys to values; nil is a tombstone.
type entries map[string][]byte

func getReadingKey(meter, reading int) string { return fmt.Sprintf("m/%04d/%04d", meter, reading) }

// newReadings returns incompressible values for the readings [first, end) of each meter.
func newReadings(random *rand.Rand, meterCount, first, end int) entries {
	readings := entries{}
	for meter := range meterCount {
		for reading := first; reading < end; reading++ {
			value := make([]byte, 128)
			for i := range value {
				value[i] = byte(random.Uint32())
			}
			readings[getReadingKey(meter, reading)] = value
		}
	}
	return readings
}

// uploadRun stores content as tableCount tables of one object. With isAdopted, node 1 adopts them as their uploader would.
func (c *testCluster) uploadRun(content entries, tableCount int, isAdopted bool, replaced []manifest.Run) manifest.Run {
	var object bytes.Buffer
	var run manifest.Run
	id, keys := manifest.NewObjectID(1, c.Random()), slices.Sorted(maps.Keys(content))
	writer := table.NewWriter(&object, table.WriterOptions{BlockSize: 4 << 10, Compression: table.CompressionFast, HasCompactIndex: true})
	for tableKeys := range slices.Chunk(keys, (len(keys)+tableCount-1)/tableCount) {
		offset := int64(object.Len())
		for _, key := range tableKeys {
			writer.Add([]byte(key), content[key], content[key] == nil)
		}
		info, err := writer.Finish()
		requireNoError(c.t, err)
		span := keyspace.Span{Start: keyspace.Key(tableKeys[0]), End: keyspace.Key(tableKeys[len(tableKeys)-1] + "\x00")}
		run = append(run, manifest.Reference{Table: manifest.Table{Object: id, Offset: offset, Info: info}, Span: span})
		if isAdopted {
			c.nodes[1].AdoptTable(run[len(run)-1].Table, object.Bytes()[offset:], replaced)
		}
	}
	requireNoError(c.t, c.nodes[1].services.Objects.PutVerified(objstore.PriorityUpload, id.GetName(keyspace.ClusterID{}), object.Bytes(), time.Time{}))
	return run
}

func (c *testCluster) setManifest(m manifest.Manifest) {
	c.state = &rangestate.State{Descriptor: c.state.Descriptor, Manifest: m}
}

// addHistory uploads 3 adopted runs of 30 readings for each of 40 meters, and lets the followers copy their metadata.
func (c *testCluster) addHistory() entries {
	all := entries{}
	for i := range 3 {
		readings := newReadings(c.Random(), 40, 30*i, 30*i+30)
		c.setManifest(c.state.Manifest.AddRun(c.uploadRun(readings, 2, true, nil)))
		maps.Copy(all, readings)
	}
	c.Sleep(2 * time.Second)
	return all
}

func (c *testCluster) getDeadline() time.Time { return c.Now().Add(time.Minute) }

func (c *testCluster) requireValue(nodeID keyspace.NodeID, key string, expected []byte) {
	c.t.Helper()
	value, presence, err := c.nodes[nodeID].Get(c.state.Manifest, []byte(key), c.getDeadline(), nil)
	if err != nil || !bytes.Equal(value, expected) || (presence == table.Present) != (expected != nil) {
		c.t.Fatalf("node %d, key %q: value %x, presence %d, error %v; expected %x", nodeID, key, value, presence, err, expected)
	}
}

func (c *testCluster) requireScan(nodeID keyspace.NodeID, span keyspace.Span, direction table.Direction, content entries) {
	c.t.Helper()
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(content)), func(key string) bool { return !span.ContainsKey(keyspace.Key(key)) })
	if direction == table.Reverse {
		slices.Reverse(keys)
	}
	iterator := c.nodes[nodeID].NewIterator(c.state.Manifest, ScanRequest{Span: span, Direction: direction, Deadline: c.getDeadline()})
	for ; iterator.Next(); keys = keys[1:] {
		key, value, isTombstone := iterator.GetEntry()
		if len(keys) == 0 || string(key) != keys[0] || !bytes.Equal(value, content[keys[0]]) || isTombstone != (content[keys[0]] == nil) {
			c.t.Fatalf("scan of %s in direction %d: unexpected entry %q with %d keys remaining", span, direction, key, len(keys))
		}
	}
	if err := iterator.GetError(); err != nil || len(keys) > 0 {
		c.t.Fatalf("scan of %s in direction %d ended %d keys early with error %v", span, direction, len(keys), err)
	}
}

// requireCost checks the GETs that run causes, and its simulated duration in round trips to the store.
func (c *testCluster) requireCost(getCount int64, roundTripCount int, run func()) {
	c.t.Helper()
	startCount, startTime := c.store.GetStats().Get, c.Now()
	run()
	actualGets, actualRoundTrips := c.store.GetStats().Get-startCount, int(c.Now().Sub(startTime)/storeLatency)
	if actualGets != getCount || actualRoundTrips != roundTripCount {
		c.t.Fatalf("%d GETs in %d round trips, expected %d in %d", actualGets, actualRoundTrips, getCount, roundTripCount)
	}
}
