// Package s3sim is an S3-protocol server on a local directory, with injectable faults.
// It serves the path-style subset that tierkv uses and refuses everything else with NotImplemented. It does not verify signatures.
package s3sim

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// DefaultBucket is the bucket of a server whose Options name none.
const DefaultBucket = "tierkv"

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

// Options configures a Server.
type Options struct {
	// Directory holds the objects. It is created if it is missing.
	Directory string
	// Bucket names the server's one bucket.
	Bucket string
	// AccessKey, if set, is the only access key that requests may name.
	AccessKey string
}

// Server is the http.Handler for both the S3 protocol and the control API.
type Server struct {
	options  Options
	bucket   *bucket
	injector objstore.FaultInjector
	protocol protocolInjector
	random   *rand.Rand // used only under the injector's lock
	lockFile *os.File
	closed   chan struct{}
	// activity is held shared by each request and each delayed write, and exclusively from Close on.
	activity sync.RWMutex
}

// NewServer opens or creates the directory, which one server at a time may use.
func NewServer(options Options) (*Server, error) {
	options.Bucket = cmp.Or(options.Bucket, DefaultBucket)
	if !bucketNamePattern.MatchString(options.Bucket) {
		return nil, fmt.Errorf("bucket name %q is not 3 to 63 lower-case letters, digits, dots and hyphens", options.Bucket)
	}
	if err := os.MkdirAll(options.Directory, 0o750); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	lockFile, err := os.Create(filepath.Join(options.Directory, "LOCK"))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lockFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %q is in use by another server: %w", options.Directory, err), lockFile.Close())
	}
	bucket, err := openBucket(options.Directory, options.Bucket)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open bucket %q: %w", options.Bucket, err), lockFile.Close())
	}
	return &Server{options: options, bucket: bucket, lockFile: lockFile, random: rand.New(rand.NewPCG(rand.Uint64(), 0)), closed: make(chan struct{})}, nil
}

// Close waits for the requests in progress, drops the puts that have not landed yet and unlocks the directory. Later requests are dropped.
func (s *Server) Close() error {
	close(s.closed)
	s.activity.Lock()
	s.bucket.index.closeWatcher()
	return s.lockFile.Close()
}

// SetFaults replaces the active faults.
func (s *Server) SetFaults(faults objstore.Faults) {
	s.injector.SetFaults(faults)
	s.protocol.setFaults(faults.ProtocolFaults)
}

// exchange is one S3 request in progress.
type exchange struct {
	writer   http.ResponseWriter
	request  *http.Request
	name     string // of the object; empty for a request on the bucket
	decision objstore.Decision
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !s.activity.TryRLock() {
		panic(http.ErrAbortHandler)
	}
	defer s.activity.RUnlock()
	if strings.HasPrefix(request.URL.Path, controlPrefix) {
		s.serveControl(writer, request)
	} else if err := s.serveS3(writer, request); err != nil {
		writeError(writer, err)
	}
}

func (s *Server) serveS3(writer http.ResponseWriter, request *http.Request) error {
	bucketName, name, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	operation, handle := s.findHandler(request, name)
	if handle == nil {
		return newError(http.StatusNotImplemented, "NotImplemented", "s3sim does not implement %s %q", request.Method, request.URL.RequestURI())
	}
	s.protocol.setDate(writer.Header())
	decision := s.injector.DecideRequest(operation, name, time.Now(), s.random)
	if decision.Latency > 0 && !s.waitUnlessClosed(decision.Latency) {
		decision.Outcome = objstore.OutcomeDown
	}
	switch {
	case decision.Outcome == objstore.OutcomeDown:
		panic(http.ErrAbortHandler) // closes the connection without a response
	case decision.Outcome == objstore.OutcomeThrottled:
		return errSlowDown
	case decision.Outcome == objstore.OutcomeError:
		return errInjected
	case s.options.AccessKey != "" && !strings.Contains(request.Header.Get("Authorization"), "Credential="+s.options.AccessKey+"/"):
		return newError(http.StatusForbidden, "InvalidAccessKeyId", "the request does not name this server's access key")
	case bucketName != s.options.Bucket:
		return newError(http.StatusNotFound, "NoSuchBucket", "bucket %q does not exist; this server has only %q", bucketName, s.options.Bucket)
	case name != "":
		if err := validateName(name); err != nil {
			return err
		}
	}
	if err := s.protocol.checkRequest(request, operation, name); err != nil {
		return err
	}
	if s.protocol.getFaults().IsDirectoryBucket {
		decision.Expiration = "NotImplemented"
	}
	return handle(exchange{writer: writer, request: request, name: name, decision: decision})
}

// waitUnlessClosed reports whether the whole delay passed.
func (s *Server) waitUnlessClosed(delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-s.closed:
		return false
	}
}

// findHandler returns a nil handler for a request outside the implemented subset.
func (s *Server) findHandler(request *http.Request, name string) (objstore.Operation, func(exchange) error) {
	query := request.URL.Query()
	query.Del("x-id") // the SDKs add the operation's name
	isPlain, isObject := len(query) == 0, name != ""
	switch method := request.Method; {
	case isObject && isPlain && method == http.MethodPut && isPlainUpload(request):
		return objstore.OperationPut, s.putObject
	case isObject && isPlain && method == http.MethodGet:
		return objstore.OperationGet, s.getObject
	case isObject && isPlain && method == http.MethodHead:
		return objstore.OperationHead, s.getObject
	case isObject && isPlain && method == http.MethodDelete:
		return objstore.OperationDelete, s.deleteObject
	case !isObject && isPlain && method == http.MethodHead:
		return objstore.OperationHead, func(exchange) error { return nil }
	case !isObject && method == http.MethodGet && query.Get("list-type") == "2" && cmp.Or(query.Get("delimiter"), "/") == "/":
		return objstore.OperationList, s.listObjects
	case !isObject && method == http.MethodPost && query.Has("delete"):
		return objstore.OperationDelete, s.deleteObjects
	}
	return 0, nil
}

// isPlainUpload excludes the puts whose body is not the object's content.
func isPlainUpload(request *http.Request) bool {
	return request.Header.Get("X-Amz-Copy-Source") == "" && !strings.HasPrefix(request.Header.Get("X-Amz-Content-Sha256"), "STREAMING-")
}

func validateName(name string) error {
	if name == "" {
		return newError(http.StatusBadRequest, "InvalidArgument", "the object name is empty")
	}
	if length := len(escapeName(name)); length > maxFileNameLength {
		return newError(http.StatusBadRequest, "KeyTooLongError", "the percent-encoded object name has %d bytes; the limit is %d", length, maxFileNameLength)
	}
	return nil
}
