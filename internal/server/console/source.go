package console

import (
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/telemetry"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

const (
	statusTimeout   = 10 * time.Second
	activityTimeout = 2 * time.Second
	// routerIdleTimeout exceeds the time of one refresh.
	routerIdleTimeout = time.Minute
)

// Source supplies the page's data. Its methods are called concurrently.
type Source interface {
	GetStatus() (*admin.Status, error)
	GetActivity(nodeID keyspace.NodeID, request telemetry.ActivityRequest) (telemetry.Activity, error)
}

// ClusterSource asks the nodes directly, so it needs no quorum and asks no more of the system leader than of any other node.
// It has a router of its own: its large responses never delay forwarded requests, and its connections to every node close when nobody watches.
type ClusterSource struct {
	// NewRouter returns a router that ClusterSource closes.
	NewRouter func() (*router.Router, error)

	mutex     sync.Mutex
	router    *router.Router
	idleTimer *time.Timer
}

// GetStatus implements Source.
func (s *ClusterSource) GetStatus() (*admin.Status, error) {
	r, err := s.ensureRouter()
	if err != nil {
		return nil, err
	}
	return admin.GetStatus(r, time.Now().Add(statusTimeout))
}

// GetActivity implements Source.
func (s *ClusterSource) GetActivity(nodeID keyspace.NodeID, request telemetry.ActivityRequest) (telemetry.Activity, error) {
	r, err := s.ensureRouter()
	if err != nil {
		return telemetry.Activity{}, err
	}
	return router.CallNode(r, telemetry.GetActivity, nodeID, request, time.Now().Add(activityTimeout))
}

func (s *ClusterSource) ensureRouter() (*router.Router, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.router != nil && s.idleTimer.Stop() {
		s.idleTimer.Reset(routerIdleTimeout)
		return s.router, nil
	}
	r, err := s.NewRouter()
	if err == nil {
		s.router, s.idleTimer = r, time.AfterFunc(routerIdleTimeout, r.Close)
	}
	return r, err
}
