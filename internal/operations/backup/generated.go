package backup

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

// A generated backup holds objects that no cluster wrote. Restoring one loads a benchmark's data far faster than puts.

// generatedClusterID is the source cluster of every generated backup.
var generatedClusterID = keyspace.ClusterID{1}

// WriteGeneratedObject stores one object of a generated backup.
func WriteGeneratedObject(location Location, id manifest.ObjectID, data []byte) error {
	return location.WriteFile(getObjectName(generatedClusterID, &object{copyID: id}), data)
}

// WriteGeneratedCatalog completes a generated backup, which has one range with manifest m.
func WriteGeneratedCatalog(location Location, m manifest.Manifest) error {
	location = newIndexedLocation(location)
	id, err := chooseID(newIndexedLocation(location), generatedClusterID, 0)
	if err != nil {
		return err
	}
	summary := &Summary{ID: id, ClusterID: generatedClusterID, RangeCount: 1}
	return writeContents(location, summary, []Range{{Span: keyspace.UserSpan, Manifest: m}})
}
