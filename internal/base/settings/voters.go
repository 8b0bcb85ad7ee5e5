package settings

// GetRequiredVoterCount returns the number of voters below which a range refuses writes.
// A range on its way from three replicas to five keeps serving.
func (s *Settings) GetRequiredVoterCount() int { return min(s.Replicas, 3) }
