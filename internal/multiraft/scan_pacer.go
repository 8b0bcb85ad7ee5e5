package multiraft

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/admission"
)

const (
	// A page that needs no GET and visits fewer than pacedVisitCount keys costs little more than a get, and never waits.
	// One that visits fewer than minSlicedVisitCount waits only once, so that overload refuses it before it has cost much.
	pacedVisitCount     = 256
	minSlicedVisitCount = 1024
	// visitRunTime estimates the CPU time to read and send one entry.
	visitRunTime = 700 * time.Nanosecond
)

// pagePacer keeps one page of a scan within the allowance of admission.Scan.
type pagePacer struct {
	controller *admission.Controller
	// deadline ends the first wait.
	deadline              time.Time
	isAdmitted, isRefused bool
	slices                *admission.Pacer
}

// chargeRunTime reports false if the page is refused.
func (p *pagePacer) chargeRunTime(runTime time.Duration) bool {
	if p.isAdmitted {
		p.controller.ChargeRunTime(admission.Scan, runTime)
	} else {
		p.isAdmitted = p.controller.AwaitAllowanceUntil(admission.Scan, runTime, p.deadline)
		p.isRefused = !p.isAdmitted
	}
	return p.isAdmitted
}

func (p *pagePacer) awaitFetch(requestCount int, byteCount int64) bool {
	return p.chargeRunTime(admission.EstimateTransfers(requestCount, byteCount))
}

// awaitVisits follows each pacedVisitCount visits.
func (p *pagePacer) awaitVisits(visitCount int) bool {
	if visitCount < minSlicedVisitCount {
		return p.chargeRunTime(pacedVisitCount * visitRunTime)
	}
	if p.slices == nil {
		p.slices = p.controller.NewPacer(admission.Scan)
	}
	p.slices.YieldIfDue()
	return true
}
