package admin

func (s *Status) checkBucket(problems *problemList) {
	s.checkRecoveryPoints(problems)
	findings := s.State.BucketFindings
	if findings.LostObjectCount > 0 {
		problems.addFailure("objects_lost",
			"The bucket lacks "+formatCount(findings.LostObjectCount, "referenced object")+" that no replica could rebuild.",
			findings.FirstLostObject,
			"`tierkv verify` lists them with their keys. Copy them from a backup or an object version, then run `tierkv gc run`.")
	}
	if findings.IsVersioned {
		problems.addProblem("bucket_versioned", SeverityNotice, "The bucket is versioned: deleted objects keep their space and their content.",
			"Suspend versioning, or make sure that a lifecycle rule expires noncurrent versions and delete markers.")
	}
}
