package node_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/vfs"
	"github.com/curlew-grid/tierkv/internal/server/node"
)

func TestOnlyAClaimedDirectoryMayHaveANodesEntries(t *testing.T) {
	for _, isClaimed := range []bool{false, true} {
		disk, err := vfs.OpenOS(t.TempDir())
		if err == nil && isClaimed {
			err = node.ClaimDirectory(disk)
		}
		if err == nil {
			err = disk.CreateDirectory("retired")
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := node.ClaimDirectory(disk); (err == nil) != isClaimed {
			t.Errorf("a directory with the entry \"retired\" and isClaimed=%t gave error %v", isClaimed, err)
		}
		disk.Close()
	}
}
