package pipeline

import (
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/base/scanpage"
	"github.com/curlew-grid/tierkv/internal/routing/responsebudget"
)

const (
	// yieldTickCount is how long a slow step may keep the values behind it in memory while other reads wait.
	yieldTickCount = 5
	// maxRereadDuration is the most that slow steps give up of a shared deadline, so that dropped values can be read again.
	maxRereadDuration = time.Second
)

// NoMemoryResponse is the result of a step for which there was no memory in time.
var NoMemoryResponse = kv.Response{Status: kv.StatusRetry, Message: responsebudget.RefusalMessage}

func (s *Step) getNeededSize() int { return s.keptSize * s.copyCount }

func (s *Step) needsReservation() bool {
	return !s.isPinned && s.getNeededSize() > responsebudget.MaxUnreservedSize
}

func (s *Step) isReserved() bool { return !s.needsReservation() || s.getNeededSize() <= s.reservedSize }

// recordValueSize counts the step's value, and ends the command before the first step that exceeds MaxValuesSize.
func (p *Pipeline) recordValueSize(s *Step) {
	c := s.command
	if s.index >= c.limitIndex {
		s.Response = p.options.OversizeResponse
	}
	size := len(s.Response.Value)
	if s.Request.Kind == kv.KindScan {
		size = scanpage.GetDecodedSize(s.Response.Value)
	}
	c.valuesSize += (size - s.keptSize) * s.copyCount
	for s.keptSize = size; c.valuesSize > p.options.MaxValuesSize; {
		c.limitIndex--
		excluded := c.steps[c.limitIndex]
		c.valuesSize -= excluded.source.keptSize
		if excluded.source.copyCount--; excluded.state == stateDone {
			excluded.Response = p.options.OversizeResponse
		} else if excluded.state == stateInFlight {
			p.options.Router.Cancel(&excluded.Operation)
		}
	}
}

func (p *Pipeline) getReservation(c *command) *responsebudget.Reservation {
	if c.reservation == nil {
		c.reservation = p.options.Account.NewReservation()
	}
	return c.reservation
}

// reserveValue never waits. Only the first undelivered command may use an overdraft, so MaxValuesSize bounds that.
func (p *Pipeline) reserveValue(s *Step) bool {
	if s.isReserved() {
		return true
	}
	head := p.commands[p.headIndex]
	if p.isWaitingForMemory || head.hasYielded && head.unattemptedCount > 0 ||
		!p.getReservation(s.command).TryAddValue(s.getNeededSize(), s.command == head) {
		return false
	}
	s.reservedSize = s.getNeededSize()
	return true
}

func (p *Pipeline) dropValue(s *Step) {
	s.Response = kv.Response{}
	s.command.pendingCount++
	p.markReady(s)
}

func (p *Pipeline) releaseMemory(c *command) {
	if c.reservation != nil {
		c.reservation.ReleaseValues()
	}
}

// dropValues releases the memory of commands, whose values will be read again.
func (p *Pipeline) dropValues(commands []*command) {
	for _, c := range commands {
		for _, s := range c.steps {
			if s.reservedSize == 0 {
				continue
			}
			p.releaseMemory(c)
			if s.reservedSize = 0; s.state == stateDone && s.needsReservation() {
				p.dropValue(s)
			}
		}
	}
}

// markCold moves the values of a command that starts to wait for the bucket out of the memory for which hot reads wait.
// A short command stays, since it would queue behind the long ones.
func (p *Pipeline) markCold(c *command) {
	if c.isCold || !c.keepsValues || len(c.steps) <= responsebudget.MaxUnreservedKeyCount {
		return
	}
	c.isCold = true
	p.getReservation(c).MarkCold()
	for _, s := range c.steps {
		if s.reservedSize == 0 {
			continue
		}
		if s.reservedSize = 0; s.state == stateDone && !p.reserveValue(s) {
			p.dropValue(s)
		}
	}
}

// yieldMemory keeps values that wait for a slow key from blocking other reads. A cold command keeps them
// while the bucket answers, since reading them again would double its load.
func (p *Pipeline) yieldMemory(head *command) {
	if p.isHeadSlow && !head.hasYielded && head.unattemptedCount > 0 && !p.isRereadDue() &&
		time.Since(head.progressTime) >= stallTimeout && p.options.Account.HasWaiters() {
		head.hasYielded, head.isBackpressured = true, false
		p.dropValues(p.commands[p.headIndex:])
	}
}

func (p *Pipeline) isRereadDue() bool {
	return !p.rereadTime.IsZero() && time.Now().After(p.rereadTime)
}

// isDelayingReads reports whether a value waits to be read again, or holds memory for which other reads wait.
func (p *Pipeline) isDelayingReads() bool {
	hasWaiters := p.options.Account.HasWaiters()
	return slices.ContainsFunc(p.steps, func(s *Step) bool {
		return s.state == stateReady && s.needsReservation() || hasWaiters && s.reservedSize > 0
	})
}

// waitForMemory reserves for all dropped values of the first undelivered command. The later ones must hold nothing
// meanwhile, since they are released only after it.
func (p *Pipeline) waitForMemory(head *command, deadline time.Time) {
	p.dropValues(p.commands[p.headIndex+1:])
	for reservation := p.getReservation(head); !head.hasWaitFailed; {
		for _, s := range head.steps {
			if s.state == stateReady && !s.isReserved() && reservation.AddValue(s.getNeededSize()) {
				s.reservedSize = s.getNeededSize()
			}
		}
		if !reservation.HasRefusals() {
			return
		}
		p.isWaitingForMemory = true
		p.runUnlocked(func() { head.hasWaitFailed = !reservation.WaitForRefused(deadline) })
		if p.isWaitingForMemory = false; head.isBackpressured {
			head.progressTime = time.Now()
		}
		if head.hasWaitFailed && head.isCold && p.options.mayRenewWait() {
			head.hasWaitFailed = false
			return
		}
	}
}
