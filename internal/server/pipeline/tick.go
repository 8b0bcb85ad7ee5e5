package pipeline

// A node can have a million waiting steps, so a tick visits them only when something has changed (journal/bugs/waiting-pipelines-consume-cpu.md).
type tickState struct {
	tickCount int32
	// sampledSteps has a recent read and a recent write, or nil if none has been in flight since the last visit of all steps.
	// Until rightsVersion changes, a denial of any step is also one of these.
	sampledSteps  [2]*Step
	rightsVersion uint64
}

func getSampleIndex(s *Step) int {
	if s.Request.Kind.IsWrite() {
		return 1
	}
	return 0
}

// runTick has its own goroutine, since Run may be blocked by the caller's connection.
func (p *Pipeline) runTick() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isRunning {
		return
	}
	p.tickCount++
	if p.markOverdueReads(); p.lanes[laneBucket].inFlightCount > 0 {
		p.updateBacklogTime()
	}
	p.yieldKeyMemory()
	p.isHeadSlow, p.needsFlush = p.hasSlowHead(), true
	mustEndSlowSteps := p.isRereadDue() && p.isDelayingReads()
	if mustEndSlowSteps {
		p.endLaterLanes()
	} else if p.isRereadDue() && !p.hasRetriedQueue {
		p.retryQueuedReads()
	}
	if p.writeCount >= maxWriteCount || p.isRestarting || p.lanes[laneRetry].isEnded || p.lanes[laneBucket].isEnded {
		p.endSlowSteps(mustEndSlowSteps)
	}
	if p.options.Authorize != nil && (p.updateRightsVersion() || p.isSampleDenied()) {
		p.interruptDeniedSteps()
	}
	p.notifyRun()
	p.timer.Reset(tickInterval)
}

func (p *Pipeline) hasSlowHead() bool {
	if p.headIndex < len(p.commands) {
		for _, s := range p.commands[p.headIndex].steps {
			if s.state == stateInFlight && !s.hasResult && p.tickCount-s.startTick >= yieldTickCount {
				return true
			}
		}
	}
	return false
}

// endSlowSteps takes slow writes out of the window, and cancels the steps that must end.
func (p *Pipeline) endSlowSteps(mustEndSlowSteps bool) {
	for _, s := range p.steps {
		if s.state != stateInFlight {
			continue
		}
		isSlow := p.tickCount-s.startTick >= slowTickCount
		if isSlow {
			p.leaveWriteWindow(s)
		}
		if mustEnd := mustEndSlowSteps && isSlow || p.lanes[s.lane].isEnded; mustEnd && !s.hasResult || p.isRestarting {
			p.options.Router.Cancel(&s.Operation)
		}
	}
}

// updateRightsVersion reports whether the version has changed.
func (p *Pipeline) updateRightsVersion() bool {
	previous := p.rightsVersion
	if p.options.GetRightsVersion != nil {
		p.rightsVersion = p.options.GetRightsVersion()
	}
	return p.rightsVersion != previous
}

func (p *Pipeline) isSampleDenied() bool {
	isEnded := func(s *Step) bool { return s != nil && s.state != stateInFlight }
	if isEnded(p.sampledSteps[0]) || isEnded(p.sampledSteps[1]) {
		p.sampledSteps = [2]*Step{}
		for _, s := range p.steps {
			if s.state == stateInFlight {
				p.sampledSteps[getSampleIndex(s)] = s
			}
		}
	}
	for _, s := range p.sampledSteps {
		if s != nil && p.findDenial(s) != nil {
			return true
		}
	}
	return false
}

func (p *Pipeline) interruptDeniedSteps() {
	for _, s := range p.steps {
		if s.state == stateInFlight && p.findDenial(s) != nil {
			p.options.Router.InterruptOperation(&s.Operation)
		}
	}
}
