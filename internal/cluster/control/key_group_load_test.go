package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
)

// The split at the end of the group m/1/ is the only legal one, and leaves that group above split_load.
func TestBusyKeyGroupIsSeparatedAndReported(t *testing.T) {
	options := nodetest.Options{Settings: []string{"auto_split=true", "split_load=80", "split_delay=2s"}}
	nodetest.Run(t, options, func(c *nodetest.Cluster) {
		c.RequireNoError(grouping.ChangeRule(c.Router, keygroup.Rule{Prefix: "m/", ComponentCount: 2}, c.GetDeadline()))
		readAtRate(c, 30*time.Second, func(int) string {
			return fmt.Sprintf("m/%d/%04d", 1+c.Random().IntN(10)/7, c.Random().IntN(10000))
		})
		status := c.GetStatus()
		if status.RangeCount != 2 || len(status.HotSpots) != 1 {
			t.Fatalf("%d ranges and %d hot spots, expected 2 and 1", status.RangeCount, len(status.HotSpots))
		}
		if hotSpot := status.HotSpots[0].Stats.HotSpot; hotSpot.Key != "m/1/" || hotSpot.IsMoving {
			t.Fatalf("hot spot = %+v, expected the group m/1/", hotSpot)
		}
	})
}
