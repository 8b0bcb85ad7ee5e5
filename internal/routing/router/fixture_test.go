package router

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/kvtest"
)

var (
	readMethod  = kv.NewQuery[kv.Empty, keyspace.NodeID]("test.read", kv.ForNodes, kv.MetadataMemory)
	writeMethod = kv.NewCommand[kv.Empty, keyspace.NodeID]("test.write", kv.ForNodes, kv.AuditName,
		kv.NoFence("it only counts attempts"), kv.MetadataMemory)
)

// fixture is a router and a model of the nodes "n1" to "n3", in virtual time. It is the router's Dialer.
type fixture struct {
	*kvtest.Cluster
	t         *testing.T
	scheduler *sched.Real
	router    *Router

	mutex     sync.Mutex
	handlers  map[string]kv.Handler
	streams   map[string][]Stream
	isPaused  map[string]bool
	byteDelay time.Duration
}

func runWithFixture(t *testing.T, run func(*fixture)) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := &fixture{
			Cluster: kvtest.NewCluster(keyspace.ClusterID{1}, "n1", "n2", "n3"), t: t, scheduler: sched.NewReal(),
			streams: map[string][]Stream{}, isPaused: map[string]bool{},
		}
		f.handlers = map[string]kv.Handler{"n1": f.GetHandler(1), "n2": f.GetHandler(2), "n3": f.GetHandler(3)}
		f.router = New(Options{Scheduler: f.scheduler, Dialer: f, Endpoints: []string{"n1"}})
		defer f.scheduler.Stop()
		run(f)
	})
}

func (f *fixture) Dial(address string) (Stream, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.handlers[address] == nil {
		return nil, errors.New("connection refused")
	}
	stream := DialLocal(f.scheduler, f.handlers[address])
	f.streams[address] = append(f.streams[address], stream)
	return &faultyStream{Stream: stream, fixture: f, address: address}, nil
}

// setHandler breaks the streams to address and replaces its node. Nil refuses connections.
func (f *fixture) setHandler(address string, handler kv.Handler) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, stream := range f.streams[address] {
		stream.Close()
	}
	f.handlers[address], f.streams[address] = handler, nil
}

func (f *fixture) setPaused(address string, isPaused bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isPaused[address] = isPaused
}

type faultyStream struct {
	Stream
	fixture *fixture
	address string
}

func (s *faultyStream) Receive() ([]byte, error) {
	frame, err := s.Stream.Receive()
	for {
		s.fixture.mutex.Lock()
		isPaused, byteDelay := s.fixture.isPaused[s.address], s.fixture.byteDelay
		s.fixture.mutex.Unlock()
		if !isPaused {
			// Concurrent timers that are already due crash the race detector inside a synctest bubble (Go 1.26).
			if byteDelay > 0 {
				s.fixture.scheduler.Sleep(byteDelay * time.Duration(len(frame)))
			}
			return frame, err
		}
		s.fixture.scheduler.Sleep(10 * time.Millisecond)
	}
}

func newPut(key, value string) kv.Request {
	return kv.Request{Kind: kv.KindPut, Key: []byte(key), Value: []byte(value)}
}

func newGet(key string) kv.Request { return kv.Request{Kind: kv.KindGet, Key: []byte(key)} }

// requireStatus runs request with a timeout of one minute, and returns its response and its duration in virtual time.
func (f *fixture) requireStatus(request kv.Request, expected kv.Status) (kv.Response, time.Duration) {
	f.t.Helper()
	start := time.Now()
	response := f.router.Execute(request, start.Add(time.Minute))
	if response.Status != expected {
		f.t.Fatalf("status is %q (%s), expected %q", response.Status, response.Message, expected)
	}
	return response, time.Since(start)
}

// scriptAttempts passes the attempts that follow to the given functions, one each, and repeats the last.
func (f *fixture) scriptAttempts(script ...func(call *kv.Call, serve func() kv.Response)) {
	var mutex sync.Mutex
	f.SetInterceptor(func(_ keyspace.NodeID, call *kv.Call, serve func() kv.Response) {
		mutex.Lock()
		defer mutex.Unlock()
		script[0](call, serve)
		if len(script) > 1 {
			script = script[1:]
		}
	})
}

func serveAttempt(call *kv.Call, serve func() kv.Response) { call.Complete(serve()) }

func applyWithoutResponse(_ *kv.Call, serve func() kv.Response) { serve() }

func respondWith(response kv.Response) func(*kv.Call, func() kv.Response) {
	return func(call *kv.Call, _ func() kv.Response) { call.Complete(response) }
}

// handlerFunc answers each call at once.
type handlerFunc func(*kv.Request) kv.Response

func (h handlerFunc) Submit(calls []*kv.Call) {
	for _, call := range calls {
		call.Complete(h(&call.Request))
	}
}
