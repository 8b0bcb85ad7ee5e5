package recovery_test

import (
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

func TestDelayedPinDoesNotFollowAbort(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Seed: 1}, func(c *nodetest.Cluster) {
		c.PutValue("old", "a")
		pointID, _ := publishAll(c)
		delayed := system.RecoveryPin{PointID: pointID, Sequence: c.ReadSystemState().Recovery.Pin.Sequence + 1, Nonce: 1}
		if isAborted, err := newClient(c).AbortRecovery(); isAborted || err != nil {
			t.Errorf("AbortRecovery returned %t and %v, expected false and no error", isAborted, err)
		}
		requirePinRefused(t, c, delayed, nodeapi.GetCallerVersion(), "sequence")
	})
}

func TestPinOfEarlierReleaseIsRefused(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Seed: 1}, func(c *nodetest.Cluster) {
		c.PutValue("old", "a")
		pointID, _ := publishAll(c)
		requirePinRefused(t, c, system.RecoveryPin{PointID: pointID, Sequence: 1}, nodeapi.CallerVersion{}, "cluster version")
	})
}

func requirePinRefused(t *testing.T, c *nodetest.Cluster, pin system.RecoveryPin, caller nodeapi.CallerVersion, expectedText string) {
	type request struct {
		system.RecoveryCommand
		Caller nodeapi.CallerVersion `cbor:"100,keyasint,omitzero"`
	}
	method := kv.NewUndeclaredMethod[request, *system.State]("recovery.commit_command")
	_, err := router.CallRange(c.Router, method, keyspace.SystemKey, request{system.RecoveryCommand{SetPin: &pin}, caller}, c.GetDeadline())
	if actual := c.ReadSystemState().Recovery.Pin; actual.IsActive() || err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("the pin is %+v and the error %v, expected a refusal with %q", actual, err, expectedText)
	}
}
