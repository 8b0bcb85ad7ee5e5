package snapshotstore

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering/recoverypoint"
)

// FuzzReadSnapshot takes the CBOR of an index and of one range, and gives both valid checksums.
func FuzzReadSnapshot(f *testing.F) {
	stored := manifest.Table{ObjectSize: 100, Info: table.Info{Size: 100, MetadataSize: 10}}
	run := manifest.Run{{Table: stored, Span: keyspace.Span{Start: "a", End: "b"}, Bytes: 20 << 20}, {Table: stored, Span: keyspace.Span{Start: "m/1/a"}, Bytes: 20 << 20}}
	extent := recoverypoint.Extent{Length: 1}
	entries := []Entry{{Span: keyspace.Span{Start: keyspace.MinKey, End: "z"}, Extent: extent, Bytes: 40 << 20}, {Span: keyspace.Span{Start: "z"}, Extent: extent}}
	f.Add(codec.Marshal(Index{Entries: entries}), codec.Marshal(Content{Manifest: manifest.Manifest{Runs: []manifest.Run{run}}}))
	scheduler := sched.NewPermanent()
	f.Fuzz(func(t *testing.T, indexData, contentData []byte) {
		var index Index
		var content Content
		if codec.Unmarshal(indexData, &index) != nil || codec.Unmarshal(contentData, &content) != nil {
			return
		}
		record, bucket, descriptor := recoverypoint.EncodeRecord(content), objstore.NewMemory(scheduler), snapshotmeta.Descriptor{ID: 1}
		for i := range index.Entries {
			index.Entries[i].Extent = recoverypoint.Extent{Length: int64(len(record))}
		}
		for element, data := range map[string][]byte{"0": record, indexElement: recoverypoint.EncodeRecord(index)} {
			if err := bucket.Put(GetLocation(descriptor).getContentName(element), data, time.Time{}); err != nil {
				t.Fatal(err)
			}
		}
		store := Store{Objects: objstore.NewClient(bucket, scheduler, nil, objstore.ClientOptions{}), Scheduler: scheduler}
		loaded, err := store.ReadIndex(descriptor)
		if err != nil {
			return
		}
		loaded.GetObjectName(stored.Object)
		partitions, err := store.ListPartitions(descriptor, loaded, keyspace.UserSpan)
		nextKey := keyspace.MinKey
		for _, partition := range partitions {
			if err == nil && (partition.Span.Start != nextKey || nextKey == "" || partition.Span.IsEmpty()) {
				t.Fatalf("the partitions %+v overlap or have a gap", partitions)
			}
			nextKey = partition.Span.End
		}
		if err == nil && nextKey != "" {
			t.Fatalf("the partitions %+v end early", partitions)
		}
	})
}

func FuzzCatalogName(f *testing.F) {
	f.Add(Location{ClusterID: keyspace.ClusterID{1}, ID: 2}.getPublicationName())
	f.Add(Location{ID: 3}.getPublicationName() + deletionSuffix)
	f.Fuzz(func(t *testing.T, name string) {
		catalog := Catalog{IsDeleted: map[Location]bool{}}
		catalog.addRecord(objstore.ObjectInfo{Name: name})
		for location := range catalog.IsDeleted {
			if location.getPublicationName()+deletionSuffix != name {
				t.Errorf("object %q deletes snapshot %+v", name, location)
			}
		}
		if len(catalog.Live) > 0 && catalog.Live[0].getPublicationName() != name {
			t.Errorf("object %q publishes snapshot %+v", name, catalog.Live[0])
		}
	})
}
