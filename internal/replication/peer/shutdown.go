package peer

import (
	"errors"
	"fmt"
	"time"
)

// A stop object holds the final position of a boot that shut down cleanly. A resume object says that a boot may have
// been confirmed without its peers, so that no second copy of the disk is. Their names are their whole content.
const (
	stopNameFormat   = "stop-%010d-%016x-%d"
	resumeNameFormat = "resume-%010d-%016x"
)

// shutdownRecords is what the names of a node's objects say about the end of its previous boot.
type shutdownRecords struct {
	// hasObjects distinguishes the cluster's bucket from a wrong or emptied one.
	hasObjects bool
	// stoppedNumber is the last boot of this disk with a stop object, and foreignNumber the last other boot that resumed.
	stoppedNumber, foreignNumber uint32
	// recordedNumber is the last boot of this disk with a boot object, and resumedNumber the last with a resume object.
	recordedNumber, resumedNumber uint32
	// stopCount is the number of boots of this disk with a stop object.
	stopCount uint32
}

// addName fails if the object proves a rollback.
func (r *shutdownRecords) addName(baseName string, history bootHistory) error {
	r.hasObjects = true
	var seen position
	_, err := fmt.Sscanf(baseName, resumeNameFormat, &seen.Boot.Number, &seen.Boot.ID)
	if err == nil && history.containsBoot(seen.Boot) {
		r.resumedNumber = max(r.resumedNumber, seen.Boot.Number)
	} else if err == nil {
		r.foreignNumber = max(r.foreignNumber, seen.Boot.Number)
	}
	_, err = fmt.Sscanf(baseName, bootNameFormat, &seen.Boot.Number, &seen.Boot.ID)
	if err == nil && history.containsBoot(seen.Boot) {
		r.recordedNumber = max(r.recordedNumber, seen.Boot.Number)
	}
	// A copy of the node may have written the object, so it is evidence only about a boot of this disk (I14).
	_, err = fmt.Sscanf(baseName, stopNameFormat, &seen.Boot.Number, &seen.Boot.ID, &seen.Sequence)
	if err != nil || !history.containsBoot(seen.Boot) {
		return nil
	}
	r.stopCount++
	r.stoppedNumber = max(r.stoppedNumber, seen.Boot.Number)
	return history.verifyPosition(seen, fmt.Sprintf("object %q", baseName))
}

// resumeAfterShutdown takes the records of a complete listing. It reports false if the node is retired.
func (m *Manager) resumeAfterShutdown(records shutdownRecords) bool {
	if !records.hasObjects {
		return true
	}
	if records.foreignNumber > records.stoppedNumber {
		m.clearStaleStop()
		return true
	}
	isStopped := records.stoppedNumber > 0 && records.stoppedNumber == m.history.getLastUsedNumber()
	isStopped = isStopped || m.machineState == recordStopped
	// If the boots since the shutdown never reached the bucket, the stop object would confirm a copy, but not this disk.
	isStopValid := records.stoppedNumber > 0 && records.stoppedNumber >= max(records.recordedNumber, records.resumedNumber)
	if (isStopped || isStopValid) && !m.retryBucketOperation("record this boot in the bucket", m.RecordResume) {
		return false
	}
	if m.clearStaleStop(); isStopped {
		m.clearMoveAfterShutdown(records.stopCount)
		m.addEvidence(evidenceOfShutdown)
	}
	return true
}

// RecordResume keeps both a stop object and another machine's record from confirming a second copy of this disk.
func (m *Manager) RecordResume() error {
	return m.putName(fmt.Sprintf(resumeNameFormat, m.boot.Number, m.boot.ID), m.getBucketDeadline())
}

// putName stores one of this node's objects whose name is its content.
func (m *Manager) putName(baseName string, deadline time.Time) error {
	return m.options.ObjectStore.Put(m.formatPrefix(m.options.NodeID)+baseName, []byte{formatVersion}, deadline)
}

// markUnused forbids any confirmation of this boot, unless a replica may have one already. It reports whether it did.
func (m *Manager) markUnused() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isStopping.Store(true)
	m.outcome.IsUnused = !m.isConfirmed.Load() && !m.hasConfirmedRange.Load()
	return m.outcome.IsUnused
}

// RecordShutdown stores the node's final position in the bucket, which confirms its disk after a reboot (I13).
// The node may acknowledge nothing afterwards, even if there is an error, so the process must end.
func (m *Manager) RecordShutdown(deadline time.Time) error {
	if m.markUnused() {
		// Whatever could have confirmed this boot also holds for the next.
		m.saveSignal.Notify()
		m.unusedSignal.Wait(deadline)
	}
	if !m.IsConfirmed(nil) {
		return errors.New("the disk has not been confirmed since the start")
	}
	// After an attempt to store the object, the next boot needs the bucket. In an outage, the machine's record is better.
	objects, _, err := m.options.ObjectStore.List(m.formatPrefix(m.options.NodeID), "", deadline)
	if err != nil {
		return err
	} else if len(objects) == 0 {
		return errors.New("the bucket has no record of this node")
	}
	final, err := m.machine.freezePosition()
	if err != nil {
		return err
	}
	return m.putName(fmt.Sprintf(stopNameFormat, final.Boot.Number, final.Boot.ID, final.Sequence), deadline)
}
