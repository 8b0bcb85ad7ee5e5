package sim

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/routing/router"
	"github.com/curlew-grid/tierkv/internal/routing/snapshotapi"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/tiering/snapshotstore"
)

// recordedSnapshot is a named snapshot whose creation succeeded.
type recordedSnapshot struct {
	options    snapshotapi.CreateOptions
	start, end history.Instant
	// values is nil until a scan has succeeded.
	values       map[string]history.ValueID
	mayBeDeleted bool
}

func (c *client) runSnapshotOperation() {
	random, w := c.process.Random(), c.workload
	snapshot := &recordedSnapshot{start: c.takeInstant()}
	snapshot.options = snapshotapi.CreateOptions{
		Name: fmt.Sprint("s", snapshot.start.Order), Prefix: drawItem[keyspace.Key](random, "", "", "m/", "m/00"), TTL: snapshotmeta.MaxTTL,
	}
	_, err := snapshotapi.NewClient(c.router, c.getDeadline(drawDuration(random, time.Second, 30*time.Second))).CreateSnapshot(snapshot.options, nil)
	if c.coverage["create snapshot: "+kv.GetStatus(err).String()]++; err != nil {
		return
	}
	snapshot.end, w.snapshots = c.takeInstant(), append(w.snapshots, snapshot)
	if c.readSnapshot(snapshot, 5*time.Second) == nil && random.IntN(3) == 0 {
		snapshot.mayBeDeleted = true
		err := snapshotapi.NewClient(c.router, c.getDeadline(5*time.Second)).DeleteSnapshot(snapshot.options.Name)
		c.coverage["delete snapshot: "+kv.GetStatus(err).String()]++
	}
}

// readSnapshot fails the run if the result differs from that of an earlier call.
func (c *client) readSnapshot(snapshot *recordedSnapshot, timeout time.Duration) error {
	client, values := snapshotapi.NewClient(c.router, c.getDeadline(timeout)), map[string]history.ValueID{}
	handle, err := client.OpenSnapshot(snapshot.options.Name)
	if err != nil {
		return err
	}
	execute := func(request kv.Request) kv.Response { return client.ExecuteRead(handle, request) }
	for entry, err := range router.Scan(router.ScanOptions{Span: keyspace.UserSpan, IsReverse: drawBool(c.process.Random())}, execute) {
		if key := string(entry.Key); err != nil {
			return err
		} else if !isGroupKey(entry.Key) {
			values[key] = c.identifyValue(key, entry.Value)
		}
	}
	if snapshot.values != nil && !maps.Equal(values, snapshot.values) {
		c.failRun("snapshot %s had the values %v, and has %v", snapshot.options.Name, snapshot.values, values)
	}
	snapshot.values = values
	return nil
}

func (c *client) readAllSnapshots() error {
	for _, snapshot := range c.workload.snapshots {
		if snapshot.mayBeDeleted {
			continue
		}
		if err := c.readSnapshot(snapshot, progressTimeout); err != nil {
			return fmt.Errorf("snapshot %s: %w", snapshot.options.Name, err)
		}
	}
	return nil
}

// addSnapshotReads adds each snapshot to the history, as one read of all its keys.
func (w *workload) addSnapshotReads() {
	for _, snapshot := range w.snapshots {
		reads := map[string]history.Operation{}
		for _, key := range slices.Concat(w.keys, slices.Sorted(maps.Keys(snapshot.values))) {
			if snapshot.values == nil || !strings.HasPrefix(key, string(snapshot.options.Prefix)) {
				continue
			}
			read := history.Operation{Client: "snapshot " + snapshot.options.Name, Start: snapshot.start, End: snapshot.end, Value: snapshot.values[key]}
			if operations := w.history[key]; len(operations) > 0 {
				read.Lifetime = operations[0].Lifetime
			}
			reads[key] = read
		}
		w.history.AddAtomicRead(reads)
	}
}

// listSnapshotObjects returns the data objects that the manifests of the live snapshots name.
func (c *client) listSnapshotObjects() (names []string, _ error) {
	if !c.scenario.HasSnapshots {
		return nil, nil
	}
	objects := objstore.NewClient(c.bucket.WithScheduler(c.process), c.process, nil, objstore.ClientOptions{})
	store := snapshotstore.Store{Objects: objects, Scheduler: c.process}
	descriptors, err := store.ListSnapshots(c.clusterID)
	for _, descriptor := range descriptors {
		index, err := store.ReadIndex(descriptor)
		if err != nil {
			return nil, err
		}
		// A snapshot also keeps the objects that its repairs have replaced.
		isNamed := map[manifest.Fingerprint]bool{}
		if len(c.damagedObjects) > 0 {
			if err := store.VisitFingerprints(snapshotstore.GetLocation(descriptor), func(named manifest.Fingerprint) { isNamed[named] = true }); err != nil {
				return nil, err
			}
		}
		for _, object := range c.bucket.ListObjects(manifest.GetObjectPrefix(c.clusterID)) {
			if id, err := manifest.ParseObjectID(path.Base(object.Name)); err == nil && isNamed[id.GetFingerprint()] {
				names = append(names, object.Name)
			}
		}
		for _, entry := range index.Entries {
			content, err := store.ReadContent(snapshotstore.GetLocation(descriptor), entry)
			if err != nil {
				return nil, err
			}
			for reference := range content.Manifest.ListReferences() {
				names = append(names, index.GetObjectName(reference.Table.Object))
			}
		}
	}
	return names, err
}
