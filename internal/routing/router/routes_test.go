package router

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
)

func TestRoutesAboveResponseLimitAreLoaded(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		// Each boundary is in two routes.
		const boundaryCount = kv.MaxMethodSize/(2*kv.MaxKeySize) + 1
		for index := range boundaryCount {
			f.SplitRange(fmt.Sprintf("%05d", index)+strings.Repeat("k", kv.MaxKeySize-5), 1)
		}
		if err := f.router.LoadRoutes(keyspace.UserSpan, f.router.GetScheduler().Now().Add(time.Minute)); err != nil {
			t.Fatal(err)
		}
		if routeCount := len(f.router.GetDirectory().List(keyspace.UserSpan)); routeCount != boundaryCount+1 {
			t.Errorf("the router has %d routes, expected %d", routeCount, boundaryCount+1)
		}
	})
}
