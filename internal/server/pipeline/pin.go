package pipeline

// isPinnable reports whether the next step of the key waits for a value that could still be dropped.
func (p *Pipeline) isPinnable(s *Step) bool {
	return p.options.PinBudget != nil && s.next != nil && s.state == stateDone && !s.isFinal
}

// pinValue never waits. A pinned value cannot be dropped for an earlier command, so it must not use memory for which reads wait.
func (p *Pipeline) pinValue(s *Step) bool {
	size := s.getNeededSize()
	if !p.isPinnable(s) || p.pinnedSize+size > p.options.MaxPinnedSize || !p.options.PinBudget.TryAcquire(int64(size)) {
		return false
	}
	s.isPinned = true
	s.command.pinnedSize += size
	p.pinnedSize += size
	return true
}

// pinQueuedValues follows a delivery, which may have released pins.
func (p *Pipeline) pinQueuedValues() {
	for ; len(p.pinQueue) > 0; p.pinQueue = p.pinQueue[1:] {
		if s := p.pinQueue[0]; p.pinValue(s) {
			p.finalizeStep(s)
		} else if p.isPinnable(s) {
			return
		}
	}
}

func (p *Pipeline) releasePins(c *command) {
	if c.pinnedSize > 0 {
		p.options.PinBudget.Release(int64(c.pinnedSize))
		p.pinnedSize, c.pinnedSize = p.pinnedSize-c.pinnedSize, 0
	}
}
