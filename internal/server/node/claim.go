package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/replication/lastcopy"
	"github.com/curlew-grid/tierkv/internal/server/retirement"
)

// claimMarker is an empty file that marks a data directory as a node's.
const claimMarker = "TIERKV"

// ClaimDirectory marks a data directory before its first use. It refuses one in which a node would move or delete somebody else's files.
func ClaimDirectory(disk vfs.FS) error {
	names, err := disk.ListDirectory(".")
	if err != nil || slices.Contains(names, claimMarker) {
		return err
	}
	for _, name := range slices.Concat(retiredDirectories, []string{cacheDirectory, lastcopy.LostWritesDirectory}, retirement.EntryNames) {
		// A cleaner of empty files removes the marker, but not the record of the owner.
		if slices.Contains(names, name) && !retirement.HasOwner(disk) {
			return fmt.Errorf("it has the entry %q, which a node would overwrite, and lacks the file %s that marks a node's data; "+
				"choose an empty directory or, if these are a node's files, create that file", name, claimMarker)
		}
	}
	// The record of the owner stands in for the marker while the disk is full.
	if err := vfs.ReplaceFile(disk, claimMarker, nil); !errors.Is(err, vfs.ErrNoSpace) || !retirement.HasOwner(disk) {
		return err
	}
	return nil
}

// IsDirectoryClaimed reports whether ClaimDirectory has marked a data directory.
func IsDirectoryClaimed(disk vfs.FS) bool {
	names, _ := disk.ListDirectory(".") // ClaimDirectory reports the error.
	return slices.Contains(names, claimMarker) || retirement.HasOwner(disk)
}
