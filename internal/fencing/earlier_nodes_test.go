package fencing_test

import (
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/control"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodetest"
)

func TestNoChangeIsSentToNodesOfAnEarlierRelease(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		changeCount := 0
		r := c.NewFilteredRouter(func(request *kv.Request) error {
			if request.Method == control.SetSettings.Name {
				changeCount++
			} else if strings.HasPrefix(request.Method, "fencing.") {
				// These are the words of a node of cluster version 2 that uses TLS.
				return kv.NewError(kv.StatusDenied, "only nodes may call method %q", request.Method)
			}
			return nil
		})
		defer r.Close()
		if err := admin.SetSetting(r, "gc_paused", "true", c.GetDeadline()); kv.GetStatus(err) != kv.StatusInvalid || changeCount > 0 {
			t.Errorf("the error is %v after %d changes, expected an invalid argument and no change", err, changeCount)
		}
	})
}
