package rangeread

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/storage/table"
	"github.com/curlew-grid/tierkv/internal/tiering/cold"
)

// Source is the tier that holds a key's newest entry.
type Source string

// SourceNone means that no tier has an entry. SourceCache and SourceObject both mean a cold block.
const (
	SourceNone   Source = "none"
	SourceMemory Source = "memory"
	SourceDisk   Source = "disk"
	SourceCache  Source = "cache"
	SourceObject Source = "object"
)

// EntryLocation describes the newest entry of a key.
type EntryLocation struct {
	Source Source
	// Presence is table.Absent unless the entry was read.
	Presence  table.Presence
	ValueSize int
	// Block is set for a cold block.
	Block cold.Location
}

// LocateEntry searches the tiers in the order of a get. With an error, Source is the tier that failed.
func (r *Reader) LocateEntry(view nodeapi.View, key keyspace.Key, deadline time.Time) (EntryLocation, error) {
	for _, iterator := range view.OpenMemtables(keyspace.Span{Start: key, End: key + "\x00"}, table.Forward) {
		if iterator.Next() {
			_, value, isTombstone := iterator.GetEntry()
			entry := EntryLocation{Source: SourceMemory, Presence: table.Present, ValueSize: len(value)}
			if isTombstone {
				entry.Presence = table.Deleted
			}
			return entry, nil
		}
	}
	entry := EntryLocation{Source: SourceDisk}
	value, presence, err := view.Hot.Get([]byte(key))
	if presence == table.Absent && err == nil {
		switch value, presence, entry.Block, err = r.Cold.Locate(view.State.Manifest, []byte(key), deadline); {
		case presence == table.Absent && err == nil:
			entry.Source = SourceNone
		case entry.Block.IsCached:
			entry.Source = SourceCache
		default:
			entry.Source = SourceObject
		}
	}
	entry.Presence, entry.ValueSize = presence, len(value)
	return entry, err
}
