package admin

import "github.com/curlew-grid/tierkv/internal/keyspace"

func (s *Status) checkBucket(problems *problemList) {
	findings := s.State.BucketFindings
	if findings.LostObjectCount > 0 {
		problems.addProblem("objects_lost", SeverityCritical,
			"The bucket lacks "+formatCount(findings.LostObjectCount, "referenced object")+" that no replica could rebuild: "+
				keyspace.AbbreviateText(findings.FirstLostObject, maxErrorTextLength),
			"`tierkv verify` lists them with their keys. Copy them from a backup or an object version, then run `tierkv gc run`.")
	}
}
