package objstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/devtools/s3sim"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

const (
	testAccessKey = "contract-access"
	testSecretKey = "contract-secret"
)

func getDeadline() time.Time { return time.Now().Add(time.Minute) }

var requireNoError = testcheck.RequireNoError

func requireErrorIs(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func newRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func newS3Config(endpoint string) objstore.S3Config {
	return objstore.S3Config{Endpoint: endpoint, Bucket: s3sim.DefaultBucket, UsePathStyle: true, AccessKey: testAccessKey, SecretKey: testSecretKey}
}

func newS3Store(t testing.TB, config objstore.S3Config) *objstore.S3 {
	t.Helper()
	store, err := objstore.NewS3(config)
	requireNoError(t, err)
	return store
}

func startHTTPServer(t testing.TB, handler http.Handler) objstore.S3Config {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return newS3Config(server.URL)
}

func startS3sim(t testing.TB) (*s3sim.Server, objstore.S3Config) {
	server, err := s3sim.NewServer(s3sim.Options{Directory: t.TempDir(), AccessKey: testAccessKey})
	requireNoError(t, err)
	config := startHTTPServer(t, server)
	t.Cleanup(func() { requireNoError(t, server.Close()) })
	return server, config
}

func newRealScheduler(t testing.TB) sched.Scheduler {
	scheduler := sched.NewReal()
	t.Cleanup(scheduler.Stop)
	return scheduler
}

func TestMemoryKeepsContract(t *testing.T) {
	runContract(t, objstore.NewMemory(newRealScheduler(t)))
}

func TestS3simKeepsContract(t *testing.T) {
	_, config := startS3sim(t)
	runContract(t, newS3Store(t, config))
	runBucketCheckContract(t, config)
}

// runContract checks what the rest of the system assumes of every Store. Each case uses its own name prefix.
func runContract(t *testing.T, store objstore.Store) {
	t.Run("extents", func(t *testing.T) { checkExtents(t, store) })
	t.Run("missing object", func(t *testing.T) { checkMissingObject(t, store) })
	t.Run("overwrite and empty object", func(t *testing.T) { checkOverwrite(t, store) })
	t.Run("conditional put", func(t *testing.T) { checkConditionalPut(t, store) })
	t.Run("names", func(t *testing.T) { checkNames(t, store) })
	t.Run("paging and batch delete", func(t *testing.T) { checkPaging(t, store) })
	t.Run("verified put repairs damage", func(t *testing.T) { checkVerifiedPut(t, store) })
}

// chunkedObjectSize exceeds the chunks into which servers cut objects.
const chunkedObjectSize = 9<<20 + 17

func checkExtents(t *testing.T, store objstore.Store) {
	const name, size = "extents/object", chunkedObjectSize
	data := newRandomBytes(size)
	requireNoError(t, store.Put(name, data, getDeadline()))
	for _, extent := range [][2]int64{{0, -1}, {0, size}, {0, 1}, {size - 1, 1}, {8<<20 - 100, 200}, {size - 100, -1}, {5, 0}} {
		expected := data[extent[0]:]
		if extent[1] >= 0 {
			expected = expected[:extent[1]]
		}
		if actual, err := store.Get(name, extent[0], extent[1], getDeadline()); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("offset and length %v: got %d bytes and error %v, expected the %d stored bytes", extent, len(actual), err, len(expected))
		}
	}
	for _, extent := range [][2]int64{{size - 1, 2}, {size + 10, 1}, {0, size + 1}} {
		if _, err := store.Get(name, extent[0], extent[1], getDeadline()); !errors.Is(err, objstore.ErrTruncated) {
			t.Errorf("offset and length %v: error is %v, expected ErrTruncated", extent, err)
		}
	}
	attributes, err := store.GetAttributes(name, getDeadline())
	requireNoError(t, err)
	if attributes.Size != size || attributes.Version == objstore.VersionAbsent || attributes.HasChecksum && attributes.Checksum != codec.ComputeChecksum(data) {
		t.Errorf("attributes %+v do not describe %d bytes with checksum %d", attributes, size, codec.ComputeChecksum(data))
	}
}

func checkMissingObject(t *testing.T, store objstore.Store) {
	_, err := store.Get("missing/object", 0, -1, getDeadline())
	requireErrorIs(t, err, objstore.ErrNotFound)
	_, err = store.Get("missing/object", 10, 10, getDeadline())
	requireErrorIs(t, err, objstore.ErrNotFound)
	_, err = store.GetAttributes("missing/object", getDeadline())
	requireErrorIs(t, err, objstore.ErrNotFound)
	requireNoError(t, store.Delete([]string{"missing/object"}, getDeadline()))
	requireNoError(t, store.Delete(nil, getDeadline()))
	requireNames(t, store, "missing/", nil)
}

func requireContent(t *testing.T, store objstore.Store, name, expected string) {
	t.Helper()
	if actual, err := store.Get(name, 0, -1, getDeadline()); err != nil || string(actual) != expected {
		t.Fatalf("object %q is %.20q with error %v, expected %.20q", name, actual, err, expected)
	}
}

func checkOverwrite(t *testing.T, store objstore.Store) {
	for _, content := range []string{"first content", "second", ""} {
		buffer := []byte(content)
		requireNoError(t, store.Put("overwrite/object", buffer, getDeadline()))
		clear(buffer)
		requireContent(t, store, "overwrite/object", content)
	}
}

func checkConditionalPut(t *testing.T, store objstore.Store) {
	const name = "conditional/object"
	requireNoError(t, store.PutIfVersion(name, []byte("first"), objstore.VersionAbsent, getDeadline()))
	requireErrorIs(t, store.PutIfVersion(name, []byte("late"), objstore.VersionAbsent, getDeadline()), objstore.ErrConflict)
	first, err := store.GetAttributes(name, getDeadline())
	requireNoError(t, err)
	requireNoError(t, store.PutIfVersion(name, []byte("second"), first.Version, getDeadline()))
	requireErrorIs(t, store.PutIfVersion(name, []byte("late"), first.Version, getDeadline()), objstore.ErrConflict)
	requireContent(t, store, name, "second")
	requireErrorIs(t, store.PutIfVersion("conditional/missing", []byte("late"), first.Version, getDeadline()), objstore.ErrConflict)
}

func requireNames(t *testing.T, store objstore.Store, prefix string, expected []string) (pageCount int) {
	t.Helper()
	var names []string
	for token := ""; pageCount == 0 || token != ""; pageCount++ {
		objects, nextToken, err := store.List(prefix, token, getDeadline())
		requireNoError(t, err)
		for _, object := range objects {
			if names = append(names, object.Name); object.Size != int64(len(object.Name)) {
				t.Fatalf("object %q is listed with size %d, expected the length of its name", object.Name, object.Size)
			}
		}
		token = nextToken
	}
	if slices.Sort(names); !slices.Equal(names, expected) {
		t.Fatalf("prefix %q lists %d names starting %.200s, expected %d", prefix, len(names), strings.Join(names, ", "), len(expected))
	}
	return pageCount
}

func checkNames(t *testing.T, store objstore.Store) {
	names := []string{"names/.hidden", "names/a b", "names/a%2Fb", "names/a&<b>", "names/a+b", "names/a/b", "names/a?b", "names/é"}
	for _, name := range append([]string{"names-sibling"}, names...) {
		requireNoError(t, store.Put(name, []byte(name), getDeadline()))
	}
	for _, name := range names {
		requireContent(t, store, name, name)
	}
	requireNames(t, store, "names/", names)
	requireNames(t, store, "names/a", names[1:7])
	requireNoError(t, store.Delete(names, getDeadline()))
	requireNames(t, store, "names", []string{"names-sibling"})
}

func checkPaging(t *testing.T, store objstore.Store) {
	scheduler := newRealScheduler(t)
	names := make([]string, objstore.MaxDeleteCount+5)
	requireNoError(t, sched.RunParallel(scheduler, len(names), 32, func(i int) error {
		names[i] = fmt.Sprintf("paging/%04d", i)
		return store.Put(names[i], []byte(names[i]), getDeadline())
	}))
	if pageCount := requireNames(t, store, "paging/", names); pageCount < 2 {
		t.Errorf("%d objects came in %d page, expected several", len(names), pageCount)
	}
	client := objstore.NewClient(store, scheduler, nil, objstore.ClientOptions{AttemptTimeout: time.Minute, AuthorizeDelete: allowDeletion})
	requireNoError(t, client.Delete(objstore.PriorityCollection, names[1:], getDeadline()))
	requireNames(t, store, "paging/", names[:1])
}

func checkVerifiedPut(t *testing.T, store objstore.Store) {
	client := objstore.NewClient(store, newRealScheduler(t), nil, objstore.ClientOptions{AttemptTimeout: time.Minute})
	for _, damaged := range []string{"", "cont", "contenT", "content"} {
		requireNoError(t, store.Put("verified/object", []byte(damaged), getDeadline()))
		requireNoError(t, client.PutVerified(objstore.PriorityUpload, "verified/object", []byte("content"), getDeadline()))
		requireContent(t, store, "verified/object", "content")
	}
}

// runBucketCheckContract checks that a server's refusals reach the operator as the setting to fix.
func runBucketCheckContract(t *testing.T, config objstore.S3Config) {
	requireNoError(t, newS3Store(t, config).CheckBucket(getDeadline()))
	wrongBucket, wrongKey := config, config
	wrongBucket.Bucket, wrongKey.AccessKey = "no-such-bucket", "unknown"
	requireMisconfigured(t, wrongBucket, "the bucket does not exist")
	requireMisconfigured(t, wrongKey, "the access key is unknown")
}

func requireMisconfigured(t *testing.T, config objstore.S3Config, expectedText string) {
	t.Helper()
	err := newS3Store(t, config).CheckBucket(getDeadline())
	if !errors.Is(err, objstore.ErrMisconfigured) || !strings.Contains(err.Error(), expectedText) || !strings.Contains(err.Error(), config.Bucket) {
		t.Errorf("error is %v, expected ErrMisconfigured with the bucket's name and %q", err, expectedText)
	}
}
