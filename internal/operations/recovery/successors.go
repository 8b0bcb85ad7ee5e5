package recovery

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/cluster/ownership"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

// successorList names, in order, the clusters that have recovered a source and have published no point since.
type successorList struct {
	IDs []keyspace.ClusterID `cbor:"1,keyasint,omitempty"`
}

func (s *service) serveCheckSource(source keyspace.ClusterID) (list successorList, _ error) {
	if err := s.checkRecoveryFinished(source); err != nil {
		return list, err
	}
	err := s.followSuccessors(source, func(id keyspace.ClusterID) (keyspace.ClusterID, error) {
		if id != source {
			list.IDs = append(list.IDs, id)
		}
		return ownership.FindSuccessor(s.Objects, id, s.getDeadline())
	})
	return list, err
}

func (s *service) serveFenceSource(caller nodeapi.RangeTarget, source keyspace.ClusterID) (kv.Empty, error) {
	return kv.Empty{}, s.followSuccessors(source, func(id keyspace.ClusterID) (keyspace.ClusterID, error) {
		if err := caller.Reauthorize(); err != nil {
			return keyspace.ClusterID{}, err
		}
		return ownership.FenceCluster(s.Objects, id, s.ClusterID, s.getDeadline())
	})
}

// followSuccessors visits source and the clusters of unfinished recoveries from it, which would collect its objects.
func (s *service) followSuccessors(
	source keyspace.ClusterID, getSuccessor func(keyspace.ClusterID) (keyspace.ClusterID, error),
) error {
	if source == s.ClusterID {
		return kv.NewError(kv.StatusInvalid, "%s is the ID of this cluster; use `tierkv recover span`", source)
	}
	for visited := []keyspace.ClusterID{{}, s.ClusterID, source}; ; {
		successor, err := getSuccessor(visited[len(visited)-1])
		if err != nil || slices.Contains(visited, successor) {
			return err
		}
		if hasAdopted, err := s.hasAdoptedObjects(successor); err != nil {
			return err
		} else if hasAdopted {
			return fmt.Errorf("cluster %s has been recovered as cluster %s; if that is lost too, give its ID to --from",
				source, successor)
		}
		visited = append(visited, successor)
	}
}

// hasAdoptedObjects reports whether a cluster has published a point since it recovered another one.
func (s *service) hasAdoptedObjects(clusterID keyspace.ClusterID) (bool, error) {
	points, err := s.points.ListPoints()
	if points = selectClusterPoints(points, clusterID); len(points) == 0 {
		return false, err
	}
	summary, err := s.points.ReadSummary(points[len(points)-1])
	return err == nil && len(summary.State.Recovery.Ancestors) > 0, err
}

// checkRecoveryFinished fails if source has fenced a cluster, and has published no point since it adopted one.
// Its points are then those of an empty cluster.
func (s *service) checkRecoveryFinished(source keyspace.ClusterID) error {
	points, err := s.points.ListPoints()
	if err != nil {
		return err
	}
	predecessors, isRead := map[keyspace.ClusterID]keyspace.ClusterID{}, map[keyspace.ClusterID]bool{}
	for _, point := range points {
		if isRead[point.ClusterID] {
			continue
		}
		successor, err := ownership.FindSuccessor(s.Objects, point.ClusterID, s.getDeadline())
		if err != nil {
			return err
		}
		if isRead[point.ClusterID] = true; successor != (keyspace.ClusterID{}) {
			predecessors[successor] = point.ClusterID
		}
	}
	origin := source
	for range len(predecessors) {
		predecessor, isSuccessor := predecessors[origin]
		if !isSuccessor {
			break
		}
		if hasAdopted, err := s.hasAdoptedObjects(origin); err != nil {
			return err
		} else if hasAdopted {
			break
		}
		origin = predecessor
	}
	if origin != source {
		return kv.NewError(kv.StatusInvalid, "cluster %s has stored no point since it began to recover cluster %s, "+
			"so its points are empty; run `tierkv recover cluster --from %s` in a new cluster", source, origin, origin)
	}
	return nil
}
