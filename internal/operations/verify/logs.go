package verify

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// logTimeout ends the wait for a node that has failed since the survey.
const logTimeout = time.Minute

var checkLogs = kv.NewQuery[kv.Empty, []string]("verify.check_logs", kv.ForClusterAdmin, kv.MetadataMemory)

// checkNodeLogs has each running node read its WAL and checkpoints. The replicas of the others are already unchecked.
func checkNodeLogs(r *router.Router, deadline time.Time) ([]Problem, error) {
	status, err := admin.GetStatus(r, deadline)
	if err != nil {
		return nil, err
	}
	problems := make([][]Problem, len(status.Nodes))
	err = sched.RunParallel(r.GetScheduler(), len(problems), walkConcurrency, func(index int) error {
		node := &status.Nodes[index]
		if !node.IsLive {
			return nil
		}
		damages, err := router.CallNode(r, checkLogs, node.ID, kv.Empty{}, rangewalk.LimitDeadline(deadline, r.GetScheduler().Now().Add(logTimeout)))
		if err != nil {
			problems[index] = []Problem{{Kind: ProblemUnchecked, NodeID: node.ID, Detail: "read its logs: " + err.Error()}}
		}
		for _, damage := range damages {
			problems[index] = append(problems[index], Problem{Kind: ProblemLog, NodeID: node.ID, Detail: damage})
		}
		return nil
	})
	return slices.Concat(problems...), err
}
