package multiraft_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/nodetest"
	"github.com/curlew-grid/tierkv/internal/replication/multiraft"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// putStream sends frames of puts to one node, without a router's retries.
type putStream struct {
	*nodetest.Cluster
	t        *testing.T
	stream   router.Stream
	manager  *multiraft.Manager
	sequence uint64
}

// exchangePuts sends each put putCount times in one frame, and counts the responses by status.
func (s *putStream) exchangePuts(putCount int, puts ...kv.Request) map[kv.Status]int {
	var context kv.FrameContext
	stamp, pending := kv.NewDeduplicationTime(s.Now()), map[uint64]bool{}
	frame := kv.BeginFrame(nil, stamp)
	for _, put := range puts {
		for range putCount {
			s.sequence++
			put.Kind, put.ID, put.DeduplicationTime = kv.KindPut, kv.OperationID{Client: 1, Sequence: s.sequence}, stamp
			frame, pending[s.sequence] = context.AppendRequest(frame, s.sequence, &put), true
		}
	}
	s.RequireNoError(s.stream.Send(kv.FinishFrame(frame)))
	counts := map[kv.Status]int{}
	for len(pending) > 0 {
		frame, err := s.stream.Receive()
		s.RequireNoError(err)
		_, reader, err := kv.OpenFrame(frame)
		for s.RequireNoError(err); reader.HasMore(); {
			var response kv.Response
			tag := kv.ReadResponse(&reader, &response)
			if !pending[tag] {
				s.t.Errorf("the response with tag %d has no pending request", tag)
			}
			delete(pending, tag)
			counts[response.Status]++
		}
	}
	if callBytes := s.manager.SumCallBytes(); callBytes != 0 {
		s.t.Errorf("the workers count %d bytes of calls after all responses, expected 0", callBytes)
	}
	return counts
}

func TestEachPutOfAFrameGetsItsOwnResponse(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		c.SetSetting("auto_balance", "false")
		c.SplitAt("b", "c", "d", "e", "f")
		c.PutValue("old", "a", "b", "c", "d", "e", "f")
		member := c.FindSystemLeader()
		s := &putStream{Cluster: c, t: t, stream: router.DialLocal(c.Process, member.Node)}
		defer s.stream.Close()
		s.manager = member.GetHost().(interface{ GetManager() *multiraft.Manager }).GetManager()
		const putCount = 40
		var puts []kv.Request
		for _, status := range s.manager.ListNonFollowers() {
			if descriptor := &status.State.Descriptor; status.IsLeader && descriptor.Span.Start >= "b" {
				put := kv.Request{RangeID: descriptor.ID, Key: []byte(descriptor.Span.Start), Value: fmt.Append(nil, descriptor.ID)}
				puts = append(puts, put, kv.Request{RangeID: descriptor.ID, Key: []byte("a")}, kv.Request{RangeID: 999, Key: put.Key})
			}
		}
		ownedCount := putCount * len(puts) / 3
		requireCounts := func(status kv.Status) {
			t.Helper()
			expected := map[kv.Status]int{status: ownedCount, kv.StatusWrongRange: 2 * ownedCount}
			if status == kv.StatusRetry {
				expected = map[kv.Status]int{status: 2 * ownedCount, kv.StatusWrongRange: ownedCount}
			}
			if counts := s.exchangePuts(putCount, puts...); ownedCount == 0 || !maps.Equal(counts, expected) {
				t.Errorf("the responses are %v, expected %v", counts, expected)
			}
		}
		requireCounts(kv.StatusOK)
		if response := c.GetKey(string(puts[0].Key)); string(response.Value) != string(puts[0].Value) {
			t.Errorf("the get returned %+v, expected value %q", response, puts[0].Value)
		}

		s.manager.AddCallBytes(1 << 40)
		requireCounts(kv.StatusRetry)
		s.manager.AddCallBytes(-1 << 40)

		s.manager.RevokeAnswers = func(calls []*kv.Call) {
			for _, call := range calls {
				if call.Kind.IsWrite() && call.Response.Status == kv.StatusOK {
					call.Response.Status = kv.StatusUnknown
				}
			}
		}
		requireCounts(kv.StatusUnknown)
	})
}

func TestSessionRegainsTheCapacityOfBatchedPuts(t *testing.T) {
	nodetest.Run(t, nodetest.Options{}, func(c *nodetest.Cluster) {
		member := c.FindSystemLeader()
		s := &putStream{Cluster: c, t: t, stream: router.DialLocal(c.Process, member.Node)}
		defer s.stream.Close()
		s.manager = member.GetHost().(interface{ GetManager() *multiraft.Manager }).GetManager()
		s.manager.AddCallBytes(1 << 40)
		// The refused and the redirected puts each exceed the session's 96 MiB.
		const frameCount, putCount = 25, 1000
		value := make([]byte, kv.MaxBatchedPutSize-1)
		refused, redirected := kv.Request{RangeID: c.ListRanges()[0].Descriptor.ID, Key: []byte("k"), Value: value}, kv.Request{Key: []byte("k"), Value: value}
		for range frameCount {
			if counts := s.exchangePuts(putCount, refused, redirected); counts[kv.StatusRetry] != putCount {
				t.Errorf("the responses are %v, expected %d refusals", counts, putCount)
			}
		}
	})
}
