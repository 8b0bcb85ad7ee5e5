package multiraft

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/storage/engine"
)

// flushInput is one table of a flush.
type flushInput struct {
	job      *checkpointJob
	memtable *engine.MemtableSnapshot
}

func sumDataBytes(inputs []flushInput) (dataBytes int64) {
	for _, input := range inputs {
		dataBytes += input.memtable.GetDataBytes()
	}
	return dataBytes
}

// listFlushInputs returns all sealed memtables before all open ones. They are evicted an upload apart, so alternating
// them would take a hole in the file for each replica.
func listFlushInputs(jobs []*checkpointJob) (inputs []flushInput, sealedCount int) {
	inputs = make([]flushInput, 0, 2*len(jobs))
	for _, isSealed := range []bool{true, false} {
		sealedCount = len(inputs)
		for _, job := range jobs {
			for index := range slices.Backward(job.view.Memtables) {
				if memtable := &job.view.Memtables[index]; (memtable.GetGeneration() < job.view.State.OpenGeneration) == isSealed {
					inputs = append(inputs, flushInput{job, memtable})
				}
			}
		}
	}
	return inputs, sealedCount
}

// writeMemtables writes the jobs' memtables into synced files and adds the tables to the jobs' hot lists.
// The caller calls closeFiles once the lists are installed. It fails only if the disk is full. The caller then gives up the jobs and their checkpoint locks,
// which eviction needs.
func (m *Manager) writeMemtables(jobs []*checkpointJob, yielder sched.Yielder) (closeFiles func(), err error) {
	inputs, sealedCount := listFlushInputs(jobs)
	var writers []*engine.FileWriter
	closeFiles = func() {
		for _, writer := range writers {
			writer.Close()
		}
	}
	createdAt := m.Scheduler.Now().UnixNano()
	writeFile := func(inputs []flushInput, changeJobs []*checkpointJob) error {
		writer, err := m.engine.NewFlushWriter(sumDataBytes(inputs))
		if err != nil {
			return err
		}
		writers = append(writers, writer)
		return m.fillFlushFile(writer, inputs, changeJobs, createdAt, yielder)
	}
	// In a file of their own, many sealed tables leave a spare for a later flush instead of a hole.
	if sealed := inputs[:sealedCount]; sealedCount < len(inputs) && m.engine.IsWorthReusing(sumDataBytes(sealed)) {
		inputs, err = inputs[sealedCount:], writeFile(sealed, nil)
	}
	if err == nil && len(inputs) > 0 {
		err = writeFile(inputs, jobs)
	}
	if err != nil {
		closeFiles()
		return nil, m.checkTableWrite("flush memtables", err)
	}
	return closeFiles, nil
}

// fillFlushFile writes inputs and the change tables of changeJobs, and syncs them.
func (m *Manager) fillFlushFile(writer *engine.FileWriter, inputs []flushInput, changeJobs []*checkpointJob, createdAt int64, yielder sched.Yielder) error {
	writer.SetYielder(yielder)
	for i, input := range inputs {
		var next *engine.MemtableSnapshot
		if i+1 < len(inputs) {
			next = inputs[i+1].memtable
		}
		input.memtable.SortInSteps(yielder.YieldIfDue)
		if err := input.job.addTable(writer, input.memtable, next, createdAt); err != nil {
			return err
		}
	}
	for _, job := range changeJobs {
		if err := job.addChangeTables(writer, createdAt); err != nil {
			return err
		}
	}
	m.metrics.flushBytes.Add(float64(writer.GetSize()))
	return writer.Finish()
}

// addTable writes memtable, and makes it the newest table of the job's hot list. next is as for SortForFlush.
func (j *checkpointJob) addTable(writer *engine.FileWriter, memtable, next *engine.MemtableSnapshot, createdAt int64) error {
	// A follower reads its tables, and answers the scans that prefixes serve, only after a change of leader.
	writer.SetOmitsPrefixes(j.isFollower)
	writer.SetBypassesCache(j.isFollower)
	span := j.view.State.Descriptor.Span
	entries := memtable.SortForFlush(span, next)
	reference, isEmpty, err := writer.AddTable(entries, memtable.GetGeneration(), span, createdAt)
	if err == nil && !isEmpty {
		reference.LastDeletion, reference.OldestWriteAt = j.hot.Deletions.GetLast(), memtable.GetOldestWriteTime()
		reference.LastIndex = j.checkpoint.Applied.Index
		j.setReferences(j.hostedReplica.references.PrependReferences([]engine.Reference{reference}, j.hot.References))
	}
	return err
}
