package multiraft

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/kv"
	"github.com/curlew-grid/tierkv/internal/sched"
)

type changedUsers struct {
	SystemCache
	changedAt time.Time
}

func (u changedUsers) GetUsersChangeTime() (time.Time, bool) { return u.changedAt, true }

func TestQueuedRangeDeletionEndsWithChangeOfUsers(t *testing.T) {
	m, now := new(Manager), time.Now()
	m.Scheduler, m.System = sched.NewReal(), changedUsers{changedAt: now}
	queued := queuedDeletion{&kv.Call{Completer: kv.CompleterFunc(func(*kv.Call) {})}, now.Add(-time.Second)}
	m.deletionQueue.calls = []queuedDeletion{queued}
	if m.deletionQueue.deliverCalls(m, queued); queued.Response.Message != changedUsersResponse.Message {
		t.Errorf("the response is %+v, expected %+v", queued.Response, changedUsersResponse)
	}
	if m.System = (changedUsers{changedAt: now.Add(-time.Minute)}); m.mayHaveLostRights(queued.queuedAt) {
		t.Error("a change long before the wait refuses a write")
	}
}
