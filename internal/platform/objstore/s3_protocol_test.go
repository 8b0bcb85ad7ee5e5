package objstore_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

func requireRejection(t *testing.T, err error, expectedText string) {
	t.Helper()
	if !objstore.IsRejection(err) || objstore.IsDamage(err) || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected a rejection with %q", err, expectedText)
	}
}

func TestExpiredTokenAndDisabledKeyAreRejections(t *testing.T) {
	for expectedText, faults := range map[string]objstore.ProtocolFaults{
		"token has expired": {IsTokenExpired: true}, "KMS key is disabled": {IsKMSKeyDisabled: true},
	} {
		server, config := startS3sim(t)
		config.SessionToken, config.KMSKey = "token", "key"
		store := newS3Store(t, config)
		requireNoError(t, store.Put("object", []byte("data"), getDeadline()))
		server.SetFaults(objstore.Faults{ProtocolFaults: faults})
		requireRejection(t, store.Put("other", nil, getDeadline()), expectedText)
		for _, length := range []int64{1, -1} {
			_, err := store.Get("object", 0, length, getDeadline())
			requireRejection(t, err, expectedText)
		}
		_, headErr := store.GetAttributes("object", getDeadline())
		for _, err := range []error{headErr, store.CheckBucket(getDeadline())} {
			if objstore.IsDenial(err) != faults.IsTokenExpired {
				t.Errorf("with %+v, IsDenial is wrong for error %v", faults, err)
			}
		}
		server.SetFaults(objstore.Faults{})
		_, err := store.Get("object", 0, 1, getDeadline())
		requireNoError(t, err)
	}
}

func TestEveryPutNamesKMSKey(t *testing.T) {
	server, config := startS3sim(t)
	server.SetFaults(objstore.Faults{ProtocolFaults: objstore.ProtocolFaults{RequiredKMSKey: "key"}})
	requireRejection(t, newS3Store(t, config).Put("object", nil, getDeadline()), "requires KMS key")
	config.KMSKey = "key"
	runContract(t, newS3Store(t, config))
}

func TestPutFailsIfServerIgnoresKMSKey(t *testing.T) {
	config := startHTTPServer(t, http.HandlerFunc(serveStrictBucket))
	config.KMSKey = "key"
	requireRejection(t, newS3Store(t, config).Put("object", nil, getDeadline()), "ignored --s3-kms-key")
}

func TestDirectoryBucketListsPartialNames(t *testing.T) {
	server, _ := startS3sim(t)
	server.SetFaults(objstore.Faults{ProtocolFaults: objstore.ProtocolFaults{IsDirectoryBucket: true}})
	store := newS3Store(t, startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("list-type") {
			request.URL.RawQuery += "&max-keys=2"
		}
		server.ServeHTTP(writer, request)
	})))
	for _, prefix := range []string{"nodes/10/boot-", "nodes/claim-", "nodes/fence-"} {
		for index := range 3 {
			requireNoError(t, store.Put(fmt.Sprint(prefix, index), nil, getDeadline()))
		}
	}
	client := objstore.NewClient(store, newRealScheduler(t), nil, objstore.ClientOptions{AuthorizeDelete: allowDeletion})
	for range 2 {
		var names []string
		addName := func(object objstore.ObjectInfo) { names = append(names, object.Name) }
		requireNoError(t, client.VisitObjects(objstore.PriorityRead, "nodes/fence-", getDeadline, addName))
		if expected := []string{"nodes/fence-0", "nodes/fence-1", "nodes/fence-2"}; !slices.Equal(names, expected) {
			t.Errorf("the listing is %q, expected %q", names, expected)
		}
	}
	if objects, _, err := store.List("nodes/1", "", getDeadline()); err == nil {
		t.Errorf("a prefix of a subdirectory gave %v, expected an error", objects)
	}
}

func TestBulkDeleteReportsEachRefusedObject(t *testing.T) {
	server, config := startS3sim(t)
	server.SetFaults(objstore.Faults{ProtocolFaults: objstore.ProtocolFaults{UndeletableNamePart: "locked"}})
	store, names := newS3Store(t, config), []string{"first", "locked", "third"}
	for _, name := range names {
		requireNoError(t, store.Put(name, nil, getDeadline()))
	}
	failures := objstore.ListDeleteFailures(names, store.Delete(names, getDeadline()))
	objects, _, err := store.List("", "", getDeadline())
	if len(failures) != 1 || failures[0].Name != "locked" || !slices.Equal(objects, []objstore.ObjectInfo{{Name: "locked"}}) {
		t.Errorf("the failures are %v, and the objects %v with error %v; expected only the locked one", failures, objects, err)
	}
}

func TestS3simFailsOnlySelectedConnectionsAndNames(t *testing.T) {
	server, config := startS3sim(t)
	store := newS3Store(t, config)
	requireNoError(t, store.Put("object", nil, getDeadline()))
	server.SetFaults(objstore.Faults{ProtocolFaults: objstore.ProtocolFaults{FailsOpenConnections: true, ThrottledNamePart: "busy"}})
	requireErrorIs(t, store.Put("object", nil, getDeadline()), objstore.ErrThrottled)
	requireNoError(t, store.Put("object", nil, getDeadline()))
	requireErrorIs(t, store.Put("busy", nil, getDeadline()), objstore.ErrThrottled)
}
