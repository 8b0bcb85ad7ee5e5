package objstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

func TestS3ConfigValidation(t *testing.T) {
	for expectedText, change := range map[string]func(*objstore.S3Config){
		"bucket name is empty":  func(c *objstore.S3Config) { c.Bucket = "" },
		`"127.0.0.1:1" is not`:  func(c *objstore.S3Config) { c.Endpoint = "127.0.0.1:1" },
		"a secret key":          func(c *objstore.S3Config) { c.SecretKey = "" },
		"exclude each other":    func(c *objstore.S3Config) { c.UseDefaultCredentials = true },
		`"DEEP_ARCHIVE" cannot`: func(c *objstore.S3Config) { c.StorageClass = "DEEP_ARCHIVE" },
	} {
		config := newS3Config("http://127.0.0.1:1")
		change(&config)
		if err := config.Validate(); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected one with %q", err, expectedText)
		}
	}
}

func newScriptedStore(t *testing.T, status int, body string) *objstore.S3 {
	return newS3Store(t, startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	})))
}

func TestS3NeverReportsAnotherFailureAsMissingObject(t *testing.T) {
	for _, test := range []struct {
		status   int
		code     string
		expected error
	}{
		{http.StatusForbidden, "AccessDenied", objstore.ErrMisconfigured},
		{http.StatusNotFound, "NoSuchBucket", objstore.ErrMisconfigured},
		{http.StatusMovedPermanently, "PermanentRedirect", objstore.ErrMisconfigured},
		{http.StatusServiceUnavailable, "SlowDown", objstore.ErrThrottled},
		{http.StatusNotFound, "", nil},
		{http.StatusInternalServerError, "InternalError", nil},
	} {
		store := newScriptedStore(t, test.status, fmt.Sprintf("<Error><Code>%s</Code></Error>", test.code))
		if _, err := store.Get("object", 0, 1, getDeadline()); err == nil || objstore.IsDamage(err) || test.expected != nil && !errors.Is(err, test.expected) {
			t.Errorf("status %d, code %q: error is %v, expected %v", test.status, test.code, err, test.expected)
		}
	}
}

func TestS3RejectsFailuresInsideSuccessfulResponses(t *testing.T) {
	store := newScriptedStore(t, http.StatusOK, "<DeleteResult><Error><Key>kept</Key><Code>InternalError</Code></Error></DeleteResult>")
	if err := store.Delete([]string{"gone", "kept"}, getDeadline()); err == nil || !strings.Contains(err.Error(), `"kept"`) {
		t.Errorf("partial delete gave error %v, expected one that names the object", err)
	}
	store = newScriptedStore(t, http.StatusOK, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>")
	if _, _, err := store.List("", "", getDeadline()); err == nil {
		t.Error("a truncated listing without a token passed as complete")
	}
	if data, err := newScriptedStore(t, http.StatusOK, "whole").Get("object", 2, 5, getDeadline()); err == nil {
		t.Errorf("a server that ignores Range gave %q without an error", data)
	}
}

func TestS3SendsOneAttemptWithConfiguredValues(t *testing.T) {
	headers := make(chan http.Header, 8)
	config := startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		headers <- request.Header
		writer.WriteHeader(http.StatusInternalServerError)
	}))
	config.Region, config.StorageClass = "eu-north-1", "STANDARD_IA"
	if err := newS3Store(t, config).Put("object", []byte("123456789"), getDeadline()); err == nil || len(headers) != 1 {
		t.Fatalf("put made %d requests and gave error %v, expected one failed request", len(headers), err)
	}
	header := <-headers
	if header.Get("X-Amz-Storage-Class") != "STANDARD_IA" || header.Get("X-Amz-Checksum-Crc32c") != "4waSgw==" || !strings.Contains(header.Get("Authorization"), "/eu-north-1/s3/") {
		t.Errorf("headers lack the storage class, checksum or region: %v", header)
	}
}

func TestS3ClassifiesS3simFaults(t *testing.T) {
	server, config := startS3sim(t)
	store := newS3Store(t, config)
	server.SetFaults(objstore.Faults{IsDown: true})
	if err := store.CheckBucket(getDeadline()); err == nil || errors.Is(err, objstore.ErrMisconfigured) {
		t.Errorf("check of a store that is down gave %v, expected an error that lets a node start", err)
	}
	server.SetFaults(objstore.Faults{LatencyP50: time.Hour})
	requireErrorIs(t, store.CheckBucket(time.Now().Add(10*time.Millisecond)), sched.ErrTimeout)
	server.SetFaults(objstore.Faults{Throttle: 1})
	var err error
	for i := 0; i < 100 && err == nil; i++ {
		err = store.CheckBucket(getDeadline())
	}
	requireErrorIs(t, err, objstore.ErrThrottled)
}

func TestClientSurvivesS3simPartialWritesAndErrors(t *testing.T) {
	server, config := startS3sim(t)
	server.SetFaults(objstore.Faults{ErrorRate: 0.1, PartialWriteRate: 0.5})
	scheduler := newRealScheduler(t)
	client := objstore.NewClient(newS3Store(t, config), scheduler, nil, objstore.ClientOptions{MaxBackoff: time.Millisecond})
	requireNoError(t, sched.RunParallel(scheduler, 60, 8, func(i int) error {
		return writeAndReadObject(client, fmt.Sprint("object-", i), newRandomBytes(200_000+i), getDeadline())
	}))
}

func writeAndReadObject(client *objstore.Client, name string, data []byte, deadline time.Time) error {
	if err := client.PutVerified(objstore.PriorityUpload, name, data, deadline); err != nil {
		return err
	}
	actual, err := readExpected(client, name, data, deadline)
	if err == nil && !bytes.Equal(actual, data) {
		return fmt.Errorf("object %q was read with other bytes than were verified", name)
	}
	return err
}

func expectContent(expected []byte) objstore.Verifier {
	return func(actual []byte) error {
		if !bytes.Equal(actual, expected) {
			return errors.New("content differs")
		}
		return nil
	}
}

func newHedgedRequest(name string, expected []byte) objstore.ReadRequest {
	return objstore.ReadRequest{Name: name, Length: int64(len(expected)), IsHedged: true}
}

func readExpected(client *objstore.Client, name string, expected []byte, deadline time.Time) ([]byte, error) {
	return client.Read(newHedgedRequest(name, expected), expectContent(expected), deadline)
}

func acceptAnyBody([]byte) error { return nil }

func readExtent(client *objstore.Client, name string, offset, length int64, deadline time.Time) ([]byte, error) {
	return client.Read(objstore.ReadRequest{Name: name, Offset: offset, Length: length}, acceptAnyBody, deadline)
}

func allowDeletion([]string, time.Time) error { return nil }

// BenchmarkS3sim includes the SDK's cost, since the client runs in the same process.
func BenchmarkS3sim(b *testing.B) {
	_, config := startS3sim(b)
	store, data := newS3Store(b, config), newRandomBytes(16<<20)
	requireNoError(b, store.Put("object", data, getDeadline()))
	runParallel := func(name string, size int64, request func(index int64) error) {
		b.Run(name, func(b *testing.B) {
			var index atomic.Int64
			b.SetBytes(size)
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					if err := request(index.Add(1)); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
	runParallel("put-16MiB", 16<<20, func(index int64) error { return store.Put(fmt.Sprint(index%16), data, getDeadline()) })
	for _, size := range []int64{16 << 10, 8 << 20} {
		runParallel(fmt.Sprintf("get-%dKiB", size>>10), size, func(index int64) error {
			_, err := store.Get("object", index%1024*4096, size, getDeadline())
			return err
		})
	}
}

func TestS3SignsOneRequestPerObjectAndSignsAgainAfterRefusal(t *testing.T) {
	var invocationIDs []string
	var refusedID string
	store := newS3Store(t, startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		id := request.Header.Get("Amz-Sdk-Invocation-Id")
		if invocationIDs = append(invocationIDs, id); id == refusedID {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		http.ServeContent(writer, request, "", time.Time{}, strings.NewReader("0123456789"))
	})))
	for offset := range int64(5) {
		if offset == 2 {
			refusedID = invocationIDs[0]
		}
		if data, err := store.Get("object", offset, 2, getDeadline()); err != nil || string(data) != "0123456789"[offset:offset+2] {
			t.Fatalf("read at offset %d gave %q and error %v", offset, data, err)
		}
	}
	// The first signature serves two reads and is refused in the third, which the SDK repeats. The last two reads share a signature.
	if signatureCount := len(slices.Compact(slices.Clone(invocationIDs))); len(invocationIDs) != 6 || signatureCount != 3 {
		t.Errorf("%d requests had %d signatures, expected 6 and 3", len(invocationIDs), signatureCount)
	}
}
