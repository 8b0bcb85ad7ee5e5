package tiering_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
)

// Each case repeats an event that rewrites, copies or replays the hot data, while further writes keep the range busy.
func TestUploadAgeAndLossWindowCountFromOldestWrite(t *testing.T) {
	const uploadAge, uploadDelay = 40 * time.Second, 10 * time.Second
	restartNodes := func(c *nodetest.Cluster) {
		for _, member := range c.Nodes {
			c.KillNode(member)
			c.StartNode(member)
			c.PutValue("value", "new")
		}
	}
	for name, runEvent := range map[string]func(c *nodetest.Cluster){
		"hot compaction": func(c *nodetest.Cluster) {
			for index := range 40 {
				c.PutValue(strings.Repeat(fmt.Sprint(index%10), 20<<10), "new")
				c.Sleep(50 * time.Millisecond)
			}
		},
		"split and merge":          func(c *nodetest.Cluster) { c.SplitAt("m"); c.MergeAt("m") },
		"replay":                   restartNodes,
		"leader change with pairs": func(c *nodetest.Cluster) { c.SplitAt("m"); c.MergeAt("m"); restartNodes(c) },
	} {
		t.Run(name, func(t *testing.T) {
			options := nodetest.Options{Settings: []string{fmt.Sprint("upload_age=", uploadAge)}}
			options.Tuning.Raft.MaxMemtableSize = 16 << 10
			nodetest.Run(t, options, func(c *nodetest.Cluster) {
				c.PutValue("value", "a")
				writtenAt := c.Now()
				c.Sleep(uploadAge / 4)
				for c.Now().Sub(writtenAt) < uploadAge/2 {
					c.Sleep(4 * time.Second)
					runEvent(c)
				}
				c.CollectGarbage()
				point, _ := c.ReadSystemState().Recovery.GetNewestPoint()
				isUploaded := func() bool { return c.GetManifest().Clip(keyspace.NewPrefixSpan("a")).Runs != nil }
				if excess := time.Unix(0, point.CompleteUntil).Sub(writtenAt); isUploaded() || excess > 0 || excess < -time.Second {
					t.Errorf("CompleteUntil is %s after the oldest write (uploaded: %t), expected -1s to 0s without an upload", excess, isUploaded())
				}
				c.Sleep(writtenAt.Add(uploadAge + uploadDelay).Sub(c.Now()))
				if !isUploaded() {
					t.Errorf("a write of age %s is not uploaded with upload_age %s", uploadAge+uploadDelay, uploadAge)
				}
				c.RequireIntact()
			})
		})
	}
}
