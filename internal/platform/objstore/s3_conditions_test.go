package objstore_test

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func newRealClient(store objstore.Store) *objstore.Client {
	return objstore.NewClient(store, sched.NewReal(), nil, objstore.ClientOptions{MaxBackoff: time.Millisecond})
}

func TestIgnoredConditionStopsConditionalPuts(t *testing.T) {
	for header, faults := range map[string]objstore.ProtocolFaults{
		"If-Match": {IgnoresIfMatch: true}, "If-None-Match": {IgnoresIfNoneMatch: true},
	} {
		server, config := startS3sim(t)
		server.SetFaults(objstore.Faults{ProtocolFaults: faults})
		requireErrorIs(t, newS3Store(t, config).CheckBucket(getDeadline()), objstore.ErrConditionsIgnored)
		store := newS3Store(t, config)
		err := newRealClient(store).PutVerified(objstore.PriorityUpload, "object", []byte("content"), getDeadline())
		if !errors.Is(err, objstore.ErrMisconfigured) || !strings.Contains(err.Error(), "whose "+header+" was") {
			t.Errorf("the upload returned %v, expected an error that names %s", err, header)
		}
		requireErrorIs(t, store.PutIfVersion("object", []byte{0}, objstore.VersionAbsent, getDeadline()), objstore.ErrConditionsIgnored)
		_, err = store.GetAttributes("object", getDeadline())
		requireErrorIs(t, err, objstore.ErrNotFound)
	}
}

func TestEachShardMustEnforceConditions(t *testing.T) {
	_, config := startS3sim(t)
	server, second := startS3sim(t)
	server.SetFaults(objstore.Faults{ProtocolFaults: objstore.ProtocolFaults{IgnoresIfMatch: true}})
	config.Endpoint += "," + second.Endpoint
	bucket, err := objstore.OpenBucket(sched.NewReal(), config)
	requireNoError(t, err)
	requireErrorIs(t, bucket.CheckBucket(getDeadline()), objstore.ErrConditionsIgnored)
}

func TestRetriedUploadRepeatsConditionCheck(t *testing.T) {
	server, _ := startS3sim(t)
	var hasFailed atomic.Bool
	config := startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/retried") && !hasFailed.Swap(true) {
			writer.WriteHeader(http.StatusInternalServerError)
			return
		}
		server.ServeHTTP(writer, request)
	}))
	client := newRealClient(newS3Store(t, config))
	requireNoError(t, client.PutVerified(objstore.PriorityUpload, "first", []byte("content"), getDeadline()))
	server.SetFaults(objstore.Faults{ProtocolFaults: objstore.ProtocolFaults{IgnoresIfNoneMatch: true}})
	// The failed put could now replace the object.
	requireErrorIs(t, client.PutVerified(objstore.PriorityUpload, "retried", []byte("content"), getDeadline()), objstore.ErrConditionsIgnored)
}

func TestPeriodicCheckFollowsServerChanges(t *testing.T) {
	server, config := startS3sim(t)
	store := newS3Store(t, config)
	waitForResult := func(expected error) {
		t.Helper()
		objstore.AgeConditionCheck(store)
		for deadline := getDeadline(); ; time.Sleep(time.Millisecond) {
			err := store.PutIfVersion("absent", []byte{0}, "other", deadline)
			if errors.Is(err, expected) {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("the put returned %v, expected %v", err, expected)
			}
		}
	}
	waitForResult(objstore.ErrConflict)
	server.SetFaults(objstore.Faults{ProtocolFaults: objstore.ProtocolFaults{IgnoresIfNoneMatch: true}})
	waitForResult(objstore.ErrConditionsIgnored)
	server.SetFaults(objstore.Faults{})
	waitForResult(objstore.ErrConflict)
}

func TestConditionCheckIsSharedAndStaysUnderPrefix(t *testing.T) {
	server, config := startS3sim(t)
	store := objstore.SetProbePrefix(newS3Store(t, config), "backups/")
	for _, name := range []string{"backups/a", "backups/b"} {
		requireNoError(t, store.PutIfVersion(name, []byte{0}, objstore.VersionAbsent, getDeadline()))
	}
	objects, _, err := store.List("backups/", "", getDeadline())
	requireNoError(t, err)
	if stats, _ := server.GetStats(); stats.Put != 5 || stats.Objects != 3 || len(objects) != 3 {
		t.Fatalf("the server has %+v, and %v under the prefix; expected 3 probes, 2 other puts and 3 objects", stats, objects)
	}
}

func TestConcurrentRequestConflictIsRetried(t *testing.T) {
	server, config := startS3sim(t)
	store := newS3Store(t, config)
	requireNoError(t, store.CheckBucket(getDeadline()))
	server.SetFaults(objstore.Faults{ProtocolFaults: objstore.ProtocolFaults{ConflictRate: 1}})
	if err := store.PutIfVersion("fence", []byte{0}, objstore.VersionAbsent, getDeadline()); err == nil || errors.Is(err, objstore.ErrConflict) {
		t.Fatalf("a 409 gave %v, expected an error that does not mean that the object exists", err)
	}
	server.SetFaults(objstore.Faults{ProtocolFaults: objstore.ProtocolFaults{ConflictRate: 0.7}})
	client := newRealClient(store)
	for name := range strings.SplitSeq("abcdefgh", "") {
		requireNoError(t, client.PutIfVersion(objstore.PriorityProbe, name, []byte{0}, objstore.VersionAbsent, getDeadline()))
		_, err := store.GetAttributes(name, getDeadline())
		requireNoError(t, err)
	}
}

func TestRequestsAdaptToSkewedServerClock(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		server, config := startS3sim(t)
		server.SetFaults(objstore.Faults{ProtocolFaults: objstore.ProtocolFaults{ClockSkew: skew}})
		store := newS3Store(t, config)
		if err := store.Put("object", []byte{0}, getDeadline()); err == nil || !strings.Contains(err.Error(), "RequestTimeTooSkewed") {
			t.Fatalf("the first put returned %v, expected RequestTimeTooSkewed", err)
		}
		requireNoError(t, newRealClient(store).PutVerified(objstore.PriorityUpload, "object", []byte("content"), time.Now().Add(10*time.Second)))
		_, err := store.Get("object", 1, 2, getDeadline())
		requireNoError(t, err)
		attributes, err := store.GetAttributes("object", getDeadline())
		if requireNoError(t, err); (time.Until(attributes.ServerTime) - skew).Abs() > time.Minute {
			t.Errorf("the server's time is %v, expected a skew of %v", attributes.ServerTime, skew)
		}
	}
}
