package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/platform/vfs"
)

// recordState says what a machineRecord proves about a disk that matches it.
type recordState uint8

const (
	// recordUnconfirmed proves nothing, or a restored disk would be confirmed by a restart.
	recordUnconfirmed recordState = iota
	// recordCurrent proves that the disk is current.
	recordCurrent
	// recordStopped proves that only with the bucket, whose stop object may have confirmed another copy of the disk.
	recordStopped
)

// machineRecord is the last position of a node on this machine.
type machineRecord struct {
	position position
	// nextBootID covers a crash between the addition of that boot to the history and the update of position.
	nextBootID uint64
	state      recordState
}

func encodeMachineRecord(buffer []byte, record machineRecord) []byte {
	data := appendPosition(append(buffer[:0], make([]byte, envelopeSize)...), record.position)
	return sealEnvelope(append(binary.LittleEndian.AppendUint64(data, record.nextBootID), byte(record.state)), nil)
}

func decodeMachineRecord(data []byte) (record machineRecord, _ error) {
	body, err := openEnvelope(data)
	if err != nil {
		return record, err
	}
	reader := codec.NewReader(body)
	record.position, record.nextBootID = readPosition(&reader), reader.ReadUint64()
	record.state = recordState(reader.ReadUint8())
	return record, reader.GetError()
}

// machineWitness keeps a machineRecord in the kernel's memory. Unlike a peer's record it is exact, because it is
// written after every WAL sync and before anyone relies on that sync. It compares contents and not the identity of
// files, so it also exposes a copy that overwrote them, and a remounted snapshot.
type machineWitness struct {
	mutex *sched.Mutex
	// file is nil on a machine that keeps no record.
	file   vfs.File
	record machineRecord
	// isReadOnly keeps a stored record that contradicts the disk.
	isReadOnly bool
	buffer     []byte
	// isRevoked is set if a copy of the disk has resumed elsewhere. It is nil until the bucket has answered.
	isRevoked atomic.Pointer[bool]
}

// openFile returns the stored record, which is zero if there is none.
func (w *machineWitness) openFile(directory vfs.FS, name string) (machineRecord, error) {
	data, err := vfs.ReadFile(directory, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return machineRecord{}, err
	}
	stored, err := decodeMachineRecord(data)
	if err != nil {
		// This also allocates the file, so that later writes need no space.
		stored = machineRecord{}
		if err := vfs.ReplaceFile(directory, name, encodeMachineRecord(nil, stored)); err != nil {
			return stored, err
		}
	}
	w.file, err = directory.Open(name)
	return stored, err
}

// updateRecord stores the result of update with one write, which a kill cannot tear.
func (w *machineWitness) updateRecord(update func(*machineRecord)) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	update(&w.record)
	return w.writeRecord()
}

func (w *machineWitness) writeRecord() error {
	if w.file == nil || w.isReadOnly {
		return nil
	}
	w.buffer = encodeMachineRecord(w.buffer, w.record)
	if _, err := w.file.WriteAt(w.buffer, 0); err != nil {
		return fmt.Errorf("write the machine's record of the WAL position: %w", err)
	}
	return nil
}

// markCurrent records that the disk is confirmed. A failure only loses evidence.
func (w *machineWitness) markCurrent() {
	_ = w.updateRecord(func(record *machineRecord) { record.state, w.isReadOnly = recordCurrent, false })
}

// freezePosition blocks every later update, and so every later acknowledgement, and returns the final position.
func (w *machineWitness) freezePosition() (position, error) {
	w.mutex.Lock()
	w.record.state, w.isReadOnly = recordStopped, false
	return w.record.position, w.writeRecord()
}

// RecordSync must return before anything relies on the durability of the WAL records up to sequence.
// After RecordShutdown it may block for ever.
func (m *Manager) RecordSync(sequence uint64) error {
	return m.machine.updateRecord(func(record *machineRecord) { record.position.Sequence = sequence })
}

// saveBoot compares the machine's record with the disk, and adds this boot to both.
// Nobody may learn of a boot that a crash could still erase, or a healthy disk would look rolled back.
func (m *Manager) saveBoot(inherited staleRecords) error {
	previous := position{Boot: m.history.getPreviousBoot(), Sequence: m.options.RecoveredSequence}
	initial := machineRecord{position: previous, nextBootID: m.boot.ID, state: m.verifyMachineRecord(previous.Boot)}
	if m.options.IsNew {
		initial.state = recordCurrent
	}
	m.machineState = initial.state
	m.initializeStaleRecords(inherited)
	if err := m.trackReboot(); err != nil {
		return err
	}
	if err := m.machine.updateRecord(func(record *machineRecord) { *record = initial }); err != nil {
		return err
	}
	state := m.captureState()
	if err := m.options.Save(encodeSavedState(&state)); err != nil {
		return err
	}
	return m.machine.updateRecord(func(record *machineRecord) { record.position.Boot = m.boot })
}

// FormatRecordName returns the name of a node's record in Options.VolatileFS.
func FormatRecordName(clusterID keyspace.ClusterID, nodeID keyspace.NodeID) string {
	return fmt.Sprintf("%s-%d", clusterID, nodeID)
}

// verifyMachineRecord returns what the machine knows of the end of the previous boot.
func (m *Manager) verifyMachineRecord(previous boot) recordState {
	if m.options.VolatileFS == nil {
		return recordUnconfirmed
	}
	stored, err := m.machine.openFile(m.options.VolatileFS, FormatRecordName(m.options.ClusterID, m.options.NodeID))
	if err != nil {
		m.options.Logger.Warn("cannot keep the WAL position in memory; a crash will count as a reboot", "error", err)
	}
	if err != nil || m.options.IsNew {
		return recordUnconfirmed
	}
	if err := m.history.verifyPosition(stored.position, "this machine"); err != nil {
		m.contradiction.Store(&contradiction{reason: err})
		m.machine.isReadOnly = true
		return recordUnconfirmed
	}
	if stored.position.Boot != previous && stored.nextBootID != previous.ID {
		return recordUnconfirmed
	}
	return stored.state
}
