package console

import (
	"cmp"
	"strings"

	"github.com/curlew-grid/tierkv/internal/admin"
	"github.com/curlew-grid/tierkv/internal/keyspace"
)

type problemJSON struct {
	admin.Problem
	Cause string `json:"cause,omitempty"`
}

// newProblemsJSON replaces the abbreviated error after a summary's colon by the whole error, which ends with the
// root cause.
func newProblemsJSON(status *admin.Status) []problemJSON {
	var bucketFailure, leaseFailure string
	for i := range status.Nodes {
		bucketFailure = cmp.Or(bucketFailure, status.Nodes[i].ObjectStoreFailure)
		leaseFailure = cmp.Or(leaseFailure, status.Nodes[i].LeaseFailure)
	}
	causes := map[string]string{
		"object_store_failing": bucketFailure,
		"lease_missing":        leaseFailure,
		"objects_lost":         status.State.BucketFindings.FirstLostObject,
	}
	return convertAll(status.ListProblems(), func(problem admin.Problem) problemJSON {
		result := problemJSON{Problem: problem}
		if cause := causes[problem.Code]; cause != "" {
			subject, _, _ := strings.Cut(problem.Summary, ": ")
			result.Summary, result.Cause = subject+".", keyspace.FormatText(cause)
		}
		return result
	})
}
