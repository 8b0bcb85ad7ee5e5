package admin

import (
	"cmp"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/degradation"
)

// mayHaveBucketOutage reports whether object requests fail on a node without evidence that they succeed on its peers.
// With that evidence the node is degraded, and the peers upload its data.
func (s *Status) mayHaveBucketOutage() bool {
	return slices.ContainsFunc(s.Nodes, func(node NodeInfo) bool {
		return node.ObjectStoreFailure != "" && node.Load.Degradation.GetActiveCause() != degradation.CauseBucket
	})
}

// describeBucketFailure does not imply that the other nodes reach the bucket: a node that sends no request reports no failure.
func (s *Status) describeBucketFailure(failingNodes []keyspace.NodeID) string {
	switch {
	case len(failingNodes) == s.CountLiveNodes():
		return "Object requests fail on all live nodes."
	case s.mayHaveBucketOutage():
		return "Object requests fail on " + formatIDs("node", failingNodes) + ", and the whole bucket may be down."
	default:
		return "Object requests fail on " + formatIDs("node", failingNodes) + "."
	}
}

// getExpiration describes or names an object that a lifecycle rule will delete, if any.
func (s *Status) getExpiration() string {
	return cmp.Or(s.announcedExpiration, s.State.BucketDamage.ExpiringObject)
}

func (s *Status) checkBucket(problems *problemList) {
	s.checkRecoveryPoints(problems)
	findings := s.State.BucketFindings
	if findings.LostObjectCount > 0 {
		problems.addFailure("objects_lost",
			"The bucket lacks "+formatCount(findings.LostObjectCount, "referenced object")+" that no replica could rebuild.",
			findings.FirstLostObject,
			"`tierkv verify` and `tierkv snapshot verify` list them with their keys. Copy them from a backup or an object version, then run `tierkv gc run`.")
	}
	if expiration := s.getExpiration(); expiration != "" {
		problems.addFailure("objects_expiring",
			"A lifecycle rule of the bucket will delete objects of the cluster, so eviction has stopped.", expiration,
			"Remove the rule now, or limit it to noncurrent versions or other prefixes. Then run `tierkv verify`.")
	}
	var unrebuiltObject string
	if nodes := s.selectNodes(func(node *NodeInfo) bool {
		unrebuiltObject = cmp.Or(unrebuiltObject, node.Load.UnrebuiltObject)
		return node.Load.UnrebuiltObject != ""
	}); len(nodes) > 0 {
		problems.addProblem("last_copies_kept", SeverityWarning,
			"The damaged object "+unrebuiltObject+" is not rebuilt, and its last hot copies are on "+formatIDs("node", nodes)+". They stay on disk, which can block a move, a decommission or writes.",
			"Restore the object, or delete the span that `tierkv verify` names. To save the copies first, see \"Last copies\" in docs/runbooks.md.")
	}
	if nodes := s.selectNodes(func(node *NodeInfo) bool { return node.IsObjectStoreThrottled }); len(nodes) > 0 {
		problems.addProblem("object_store_throttled", SeverityWarning,
			"The bucket throttles requests of "+formatIDs("node", nodes)+", so some cold reads or uploads are slow.",
			"Lower the rate of uncached cold reads, raise `block_cache_size`, or raise the bucket's request limit.")
	}
	if findings.IsVersioned {
		problems.addProblem("bucket_versioned", SeverityNotice, "The bucket is versioned: deleted objects keep their space and their content.",
			"Suspend versioning, or make sure that a lifecycle rule expires noncurrent versions and delete markers.")
	}
}
