package lastcopy

import (
	"fmt"
	"io"
	"path"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

// measureExportHeadroom returns the size of a further export under which the removed copies make no eviction urgent.
func (k *Keeper) measureExportHeadroom() int64 {
	// The limit must count all earlier exports.
	k.Host.RefreshDiskLimit()
	usage := k.Disk.MeasureUsage()
	return k.exports.limits.Load().WithExports - usage.GetLimitToKeep(k.MeasureEvictableBytes())
}

// exportRemovedCopy writes, once, what the copy has of the keys that a damaged reference still makes visible.
// failures is empty if only a named snapshot has the reference.
func (k *Keeper) exportRemovedCopy(
	removed *RemovedCopy, damaged manifest.Reference, failures []nodeapi.RemovedCopyResponse,
) error {
	kind := "object"
	if len(failures) == 0 {
		kind = "snapshot-object"
		failures = []nodeapi.RemovedCopyResponse{{
			UnrebuiltSpans: []keyspace.Span{damaged.Span}, Reason: "no replica could rebuild it for a snapshot",
		}}
	}
	// Two copies can have different writes of one reference.
	checksum := codec.ComputeChecksum([]byte(removed.key + damaged.Span.String()))
	name := path.Join(LostWritesDirectory, fmt.Sprintf("%s-%s-%d-%08x%s",
		kind, path.Base(k.getObjectName(&damaged)), damaged.Table.Offset, checksum, writesSuffix))
	if slices.Contains(removed.exportNames, name) {
		return nil
	}
	k.exports.fileMutex.Lock()
	defer k.exports.fileMutex.Unlock()
	if err := k.FS.CreateDirectory(LostWritesDirectory); err != nil {
		return err
	}
	hot := removed.version.AttachDeletions(removed.record.Hot.Deletions).AttachFloors(damaged.GetOldestGenerations())
	err := k.replaceExportFile(name, temporarySuffix, func(output io.Writer) error {
		limited := k.newLimitedWriter(output)
		limited.remainingBytes = min(limited.remainingBytes, k.measureExportHeadroom())
		addLine := k.newLineWriter(limited)
		for _, failure := range failures {
			for _, span := range failure.UnrebuiltSpans {
				entries := hot.NewIterator(span, table.Forward)
				entries = failure.Deletions.Filter(entries, span, damaged.Table.LastDeletion, table.Forward)
				if err := visitEntries(entries, addLine); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err == nil {
		removed.exportNames = append(removed.exportNames, name)
		k.Logger.Error("exported the last hot copies of a damaged object that cannot be rebuilt",
			"file", name, "reason", failures[0].Reason)
	}
	return err
}
