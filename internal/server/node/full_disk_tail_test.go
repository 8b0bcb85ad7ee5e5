package node_test

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/storage/ballast"
)

func TestStartOnFullDiskMovesNoTailIntoBallast(t *testing.T) {
	const capacity, ballastBytes, rangeCount = 64 * mebibyte, 2 * mebibyte, 6
	// Without applied bytes, the WAL seems freeable only until the start has counted the tails.
	for _, appliedBytes := range []int{0, 5 * mebibyte} {
		t.Run(fmt.Sprint(appliedBytes), func(t *testing.T) {
			options := nodetest.Options{LogLevel: slog.LevelError + 1, Settings: []string{"auto_split=false"}}
			nodetest.Run(t, options, func(c *nodetest.Cluster) {
				for index := range rangeCount {
					c.SplitAt(keyspace.Key(fmt.Sprint("tail", index)))
				}
				// No WAL record holds the commit index of a range's last write, so a start finds it in the tail.
				for index := range rangeCount {
					c.PutValue(drawRandomValue(c, mebibyte/2), fmt.Sprint("tail", index))
				}
				putRandomValues(c, "applied", appliedBytes)
				for _, member := range c.Nodes {
					c.KillNode(member)
				}
				for _, member := range c.Nodes {
					// The file system becomes small only now, so that one WAL segment holds all tails.
					file, err := member.Disk.Open(ballast.FileName)
					c.RequireNoError(err)
					c.RequireNoError(errors.Join(file.Truncate(ballastBytes), file.Close()))
					allocateFreeSpace(c, member, capacity)
					c.StartNode(member)
					c.Sleep(2 * time.Second)
				}
				for _, member := range c.Nodes {
					if size := measureBallast(c, member); size < ballastBytes/2 {
						t.Fatalf("the ballast of %s has %d bytes, expected at least %d", member.Address, size, ballastBytes/2)
					}
				}
				c.RequireContents()
			})
		})
	}
}

func measureBallast(c *nodetest.Cluster, member *nodetest.Member) int64 {
	file, err := member.Disk.Open(ballast.FileName)
	c.RequireNoError(err)
	defer file.Close()
	size, err := file.GetSize()
	c.RequireNoError(err)
	return size
}
