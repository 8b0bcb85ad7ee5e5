package placement

// widenCountMargins tolerates the differences in replica and leader counts that imminent splits and merges can cause.
// Nodes work through them at different speeds, and they change no node's load, so a move would relieve nothing.
func (p *Planner) widenCountMargins(m *model) {
	replicaCounts, leaderCounts := map[*nodeModel]float64{}, map[*nodeModel]float64{}
	var replicaMargin, leaderMargin float64
	for i := range m.ranges {
		r := &m.ranges[i]
		if r.leader == nil || !p.isBoundaryChangeImminent(m, r) {
			continue
		}
		leaderCounts[r.leader]++
		leaderMargin = max(leaderMargin, leaderCounts[r.leader])
		for _, n := range r.copyset.members {
			replicaCounts[n]++
			replicaMargin = max(replicaMargin, replicaCounts[n])
		}
	}
	m.scales[dimensionReplicas].margin += replicaMargin
	m.scales[dimensionLeaders].margin += leaderMargin
}

func (p *Planner) isBoundaryChangeImminent(m *model, r *rangeModel) bool {
	if since, isMergeable := p.mergeableSince[r.Descriptor.ID]; isMergeable {
		return m.Now.Sub(since) >= m.Settings.MergeDelay-m.Settings.SplitDelay
	}
	return m.Settings.AutoSplit && r.Stats.Load > float64(m.Settings.SplitLoad) && r.Stats.HotSpot == HotSpot{}
}
