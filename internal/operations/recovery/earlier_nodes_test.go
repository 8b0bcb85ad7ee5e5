package recovery_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/backup"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
)

// Nodes of an earlier release refuse the check as invalid or, with TLS, as denied.
func TestRefusedCheckOfSpanRecoveryLeavesNoPin(t *testing.T) {
	for _, status := range []kv.Status{kv.StatusInvalid, kv.StatusDenied} {
		nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
			c.PutValue("value", "a")
			r := c.NewFilteredRouter(func(request *kv.Request) error {
				if request.Method == "recovery.check_entry" {
					return kv.NewError(status, "unknown method")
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

func TestDenialOfUnknownMethodIsInvalidArgument(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		r := c.NewFilteredRouter(func(request *kv.Request) error {
			if request.Method == "recovery.check_entry" || request.Method == "backup.check_version" {
				return kv.NewError(kv.StatusDenied, "only nodes may call method %q", request.Method)
			}
			return nil
		})
		defer r.Close()
		_, backupErr := backup.Create(r, backup.Options{Location: backup.DirectoryLocation(t.TempDir())})
		for _, err := range []error{backupErr, recovery.Client{Router: r}.RecoverSpan(keyspace.UserSpan, publishPoint(c))} {
			if kv.GetStatus(err) != kv.StatusInvalid {
				t.Errorf("the error is %v, expected an invalid argument", err)
			}
		}
	})
}
