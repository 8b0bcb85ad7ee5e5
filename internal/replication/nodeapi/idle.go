package nodeapi

// ScanPacer lets a periodic scan of the replicas skip rounds while the node is idle. The zero value is ready for use by one task.
type ScanPacer struct{ skippedCount int }

// ShouldSkip reports whether to leave out this round.
func (p *ScanPacer) ShouldSkip(host interface{ CountSkippableScans() int }) bool {
	if p.skippedCount++; p.skippedCount > host.CountSkippableScans() {
		p.skippedCount = 0
	}
	return p.skippedCount > 0
}
