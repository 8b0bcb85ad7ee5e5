package multiraft

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/access"
	"github.com/curlew-grid/tierkv/internal/kv"
)

const (
	// maxUncheckedWait is how long a write may wait without a new check of its rights, as on a forwarding node.
	maxUncheckedWait = 50 * time.Millisecond
	// usersLag covers a node that learned of a change later than this one, and the transfer of a write that it forwarded.
	usersLag = access.DistributionTimeout + time.Second
)

var changedUsersResponse = kv.Response{Status: kv.StatusRetry, Message: "the users changed while the write waited"}

// mayHaveLostRights reports whether a write that has waited since startTime must return to its sender, whose retry is
// authorized again. It applies to writes without an Authorization, as nodes of earlier releases forward them.
func (m *Manager) mayHaveLostRights(startTime time.Time) bool {
	changedAt, hasChanged := m.System.GetUsersChangeTime()
	now := m.Scheduler.Now()
	waitTime := now.Sub(startTime).Abs()
	return hasChanged && waitTime > maxUncheckedWait && now.Sub(changedAt).Abs() < waitTime+usersLag
}

func (s *slot) MayHaveLostRights(startTime time.Time) bool {
	return s.worker.manager.mayHaveLostRights(startTime)
}

func (s *slot) ReauthorizeWrite(request *kv.Request) error {
	return s.worker.manager.ReauthorizeWrite(request)
}
