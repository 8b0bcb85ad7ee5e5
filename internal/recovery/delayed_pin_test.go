package recovery_test

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/keyspace"
	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/nodetest"
	"github.com/curlew-grid/tierkv/internal/router"
	"github.com/curlew-grid/tierkv/internal/system"
)

func TestDelayedPinDoesNotFollowAbort(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Seed: 1}, func(c *nodetest.Cluster) {
		c.PutValue("old", "a")
		pointID, _ := publishAll(c)
		delayed := system.RecoveryPin{PointID: pointID, Sequence: c.ReadSystemState().Recovery.Pin.Sequence + 1, Nonce: 1}
		if isAborted, err := newClient(c).AbortRecovery(); isAborted || err != nil {
			t.Errorf("AbortRecovery returned %t and %v, expected false and no error", isAborted, err)
		}
		method := kv.Method[system.RecoveryCommand, *system.State]{Name: "recovery.commit_command"}
		_, err := router.CallRange(c.Router, method, keyspace.SystemKey, system.RecoveryCommand{SetPin: &delayed}, c.GetDeadline())
		if pin := c.ReadSystemState().Recovery.Pin; pin.IsActive() || err == nil {
			t.Errorf("the pin is %+v and the error %v, expected a refusal", pin, err)
		}
	})
}
