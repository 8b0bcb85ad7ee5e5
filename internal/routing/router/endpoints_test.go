package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
)

func (f *fixture) compareEndpoints(timeout time.Duration, endpoints ...string) (kv.Status, time.Duration) {
	startTime := time.Now()
	err := New(Options{Scheduler: f.scheduler, Dialer: f, Endpoints: endpoints}).CompareEndpoints(startTime.Add(timeout))
	return kv.GetStatus(err), time.Since(startTime)
}

func TestSlowEndpointOfOtherClusterIsRefused(t *testing.T) {
	for _, aliasCount := range []int{1, maxComparedEndpointCount + 1} {
		runWithFixture(t, func(f *fixture) {
			var endpoints []string
			for index := range aliasCount {
				endpoints = append(endpoints, fmt.Sprint("alias", index))
				f.setHandler(endpoints[index], f.GetHandler(1))
			}
			f.setHandler("far", kvtest.NewCluster(keyspace.ClusterID{2}, "far").GetHandler(1))
			f.setPaused("far", true)
			time.AfterFunc(2*time.Second, func() { f.setPaused("far", false) })
			if status, _ := f.compareEndpoints(time.Minute, append(endpoints, "far")...); status != kv.StatusInvalid {
				t.Errorf("after %d endpoints of one cluster the status is %q, expected %q", aliasCount, status, kv.StatusInvalid)
			}
		})
	}
}

func TestSilentEndpointLeavesTimeForRequests(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.setHandler("alias", f.GetHandler(2))
		for endpoint, maxDuration := range map[string]time.Duration{"n2": comparisonTimeout, "alias": time.Second} {
			f.setPaused(endpoint, true)
			if status, duration := f.compareEndpoints(2*time.Second, "n1", endpoint); status != kv.StatusOK || duration > maxDuration {
				t.Errorf("with %s paused the status is %q after %s, expected success within %s", endpoint, status, duration, maxDuration)
			}
		}
	})
}

func TestPausedFirstEndpointDoesNotDelayTheFirstRequest(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.setPaused("n3", true)
		r := New(Options{Scheduler: f.scheduler, Dialer: f, Endpoints: []string{"n3", "n2", "n1"}})
		// The deadline precedes the detection of the stall.
		deadline := time.Now().Add(3 * comparisonTimeout)
		if err := r.CompareEndpoints(deadline); err != nil {
			t.Fatal(err)
		}
		if response := r.Execute(kv.Request{Kind: kv.KindGet, Key: []byte("a")}, deadline); response.Status != kv.StatusNotFound {
			t.Errorf("the response is %v, expected %q", response.GetError(), kv.StatusNotFound)
		}
	})
}
