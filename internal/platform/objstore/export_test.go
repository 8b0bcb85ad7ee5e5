package objstore

import "time"

// AgeConditionCheck has the effect of a wait that outlasts conditionCheckInterval.
func AgeConditionCheck(s *S3) {
	state := s.conditions
	state.mutex.Lock()
	defer state.mutex.Unlock()
	for _, timestamp := range []*time.Time{&state.refusalTimes[0], &state.refusalTimes[1], &state.failureTime, &state.refreshTime} {
		if !timestamp.IsZero() {
			*timestamp = timestamp.Add(-2 * conditionCheckInterval)
		}
	}
}
