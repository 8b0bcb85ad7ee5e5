package pipeline

import "github.com/curlew-grid/tierkv/internal/base/kv"

// A write waits for the sizes of all earlier replies. A read that follows a write of its key uses an estimate, since
// each such pair would otherwise delay the next by a round of replication.

// setExpectedSize derives the size of the key's value after s from the pipeline's own writes. previous may be nil.
func (s *Step) setExpectedSize(previous *Step) {
	if previous != nil {
		s.expectedSize, s.hasExpectedSize, s.followsWrite = previous.expectedSize, previous.hasExpectedSize, previous.followsWrite
	}
	switch request := &s.Request; {
	case !request.Kind.IsWrite():
	case request.Condition == kv.ConditionNone || request.Condition == kv.ConditionPresent:
		s.expectedSize, s.hasExpectedSize = len(request.Value), true
	default:
		s.expectedSize, s.followsWrite = max(s.expectedSize, len(request.Value)), true
	}
}

func (p *Pipeline) recordUnsizedRead(s *Step) {
	if s.followsWrite && !s.hasExpectedSize && s.command.keepsValues && p.options.Output != nil {
		p.unsizedReads = append(p.unsizedReads, s)
	}
}

// addSizeProbe adds a command without a reply, which reads the keys of unsizedReads concurrently with their conditional writes.
func (p *Pipeline) addSizeProbe() {
	c, firstIndex := p.appendCommand(len(p.unsizedReads), false), len(p.steps)
	c.probedReads, p.unsizedReads = p.unsizedReads, nil
	for index, read := range c.probedReads {
		s := p.appendStep(c, index)
		s.Request, s.keyHash, s.copyCount = read.Request, read.keyHash, 1
		p.markReady(s)
	}
	c.steps, c.pendingCount, c.unattemptedCount = p.steps[firstIndex:], len(c.probedReads), len(c.probedReads)
	p.addedReadCount += len(c.steps)
}

func (c *command) isSizeProbe() bool { return c.probedReads != nil }

// applyProbedSize completes the estimate of a read if s, which has its result, belongs to a size probe.
func (s *Step) applyProbedSize() {
	if s.command.isSizeProbe() {
		read := s.command.probedReads[s.index]
		read.expectedSize, read.hasExpectedSize = max(read.expectedSize, s.ValueSize), true
	}
}
