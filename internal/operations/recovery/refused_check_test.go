package recovery_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
)

func TestRefusedCheckOfSpanRecoveryLeavesNoPin(t *testing.T) {
	for _, status := range []kv.Status{kv.StatusInvalid, kv.StatusDenied} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			c.PutValue("value", "a")
			r := c.NewFilteredRouter(func(request *kv.Request) error {
				if request.Method == "recovery.check_entry" {
					return kv.NewError(status, "the check is refused")
				}
				return nil
			})
			defer r.Close()
			err := recovery.Client{Router: r, Deadline: c.GetDeadline()}.RecoverSpan(keyspace.UserSpan, publishPoint(c))
			if pin := c.ReadSystemState().Recovery.Pin; kv.GetStatus(err) != status || pin.IsActive() {
				t.Errorf("the error is %v and the pin %+v, expected status %v and no pin", err, pin, status)
			}
		})
	}
}
