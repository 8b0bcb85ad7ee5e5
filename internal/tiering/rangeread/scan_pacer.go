package rangeread

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
)

const (
	// A hot page that visits fewer than pacedVisitCount keys costs little more than a get, and never waits.
	// One that visits fewer than minSlicedVisitCount waits only once, so that overload refuses it before it has cost much.
	pacedVisitCount     = 256
	minSlicedVisitCount = 1024
	// visitRunTime estimates the CPU time to read and send one entry.
	visitRunTime = 700 * time.Nanosecond
	// exportRunTime estimates the CPU time to check and send a block without decoding it.
	exportRunTime = 20 * time.Microsecond
)

// pagePacer keeps one page of a scan within the allowance of admission.Scan.
type pagePacer struct {
	controller *admission.Controller
	// deadline ends the first wait.
	deadline              time.Time
	isAdmitted, isRefused bool
	slices                *admission.Pacer
	// isInStep is set until the page first waits, if it began while scans were congested.
	isInStep bool
	// prepaidRunTime is the part of the first charge that the page has not used.
	prepaidRunTime time.Duration
}

func (p *pagePacer) endStep() {
	if p.isInStep {
		p.isInStep = false
		p.controller.EndStep(admission.Scan)
	}
}

// stepEndingMemory keeps a page that waits for memory from delaying the start of others.
type stepEndingMemory struct {
	kv.ResponseMemory
	pacer *pagePacer
}

func (m stepEndingMemory) Reserve(size int, isCold bool) bool {
	m.pacer.endStep()
	return m.ResponseMemory.Reserve(size, isCold)
}

// awaitColdBlocks admits a page that may be long before it decodes cold blocks, so that it holds no buffer while it
// waits. It pays for a whole page, or a burst of pages would all be admitted before the first had computed.
func (p *pagePacer) awaitColdBlocks(limit int) bool {
	if p.isAdmitted || limit > 0 && limit < pacedVisitCount {
		return true
	}
	const runTime = minSlicedVisitCount * visitRunTime
	if p.chargeRunTime(runTime) {
		p.prepaidRunTime = runTime
	}
	return p.isAdmitted
}

// chargeRunTime reports false if the page is refused.
func (p *pagePacer) chargeRunTime(runTime time.Duration) bool {
	if p.endStep(); p.isAdmitted {
		p.controller.ChargeRunTime(admission.Scan, max(runTime-p.prepaidRunTime, 0))
		p.prepaidRunTime = max(p.prepaidRunTime-runTime, 0)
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

// awaitExportedBlock follows each block that the page holds in encoded form.
func (p *pagePacer) awaitExportedBlock() bool {
	if p.prepaidRunTime > 0 || !p.isAdmitted {
		return p.chargeRunTime(exportRunTime)
	}
	return p.awaitVisits(minSlicedVisitCount)
}
