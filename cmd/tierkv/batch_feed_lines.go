package main

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// findSequence returns the last field of a line of `feed read`, or zero. A float64 would round it.
func findSequence(line []byte) uint64 {
	const name = `"sequence":`
	index := bytes.LastIndex(line, []byte(name))
	if index < 0 {
		return 0
	}
	sequence, _ := strconv.ParseUint(string(bytes.Trim(line[index+len(name):], "} \t\r")), 10, 64)
	return sequence
}

// shortenFeedWrite follows a line that exceeds the limits of the open write, and divides no atomic write of the feed's cluster.
// The changes of one have consecutive sequences, so the open write can end at a gap. Without one, it keeps each key's last change.
func (a *atomicBatch) shortenFeedWrite() error {
	open := &a.open
	if slices.ContainsFunc(open.sentIndexes, func(index int) bool {
		return open.lines[index].sequence == 0 || open.lines[index].request.Condition != kv.ConditionNone
	}) {
		return nil
	}
	if sentCount := open.findLastGap(); sentCount > 0 {
		lineCount := open.sentIndexes[sentCount]
		remaining := slices.Clone(open.lines[lineCount:])
		open.lines, open.sentIndexes = open.lines[:lineCount], open.sentIndexes[:sentCount]
		if err := a.closeWrite(); err != nil {
			return err
		}
		for _, line := range remaining {
			open.addLine(line)
		}
	}
	if open.checkLimits() != nil {
		open.removeSupersededLines()
	}
	return nil
}

// findLastGap returns the number of sent lines before the last gap in the sequences, or zero. No line after a gap is superseded yet.
func (w *atomicWrite) findLastGap() int {
	for sentCount, index := range slices.Backward(w.sentIndexes) {
		if index > 0 && w.lines[index].sequence != w.lines[index-1].sequence+1 {
			return sentCount
		}
	}
	return 0
}

func (w *atomicWrite) removeSupersededLines() {
	lastIndexes := map[string]int{}
	for _, index := range w.sentIndexes {
		lastIndexes[string(w.lines[index].request.Key)] = index
	}
	w.sentIndexes = slices.DeleteFunc(w.sentIndexes, func(index int) bool {
		request := &w.lines[index].request
		isSuperseded := lastIndexes[string(request.Key)] != index
		if isSuperseded {
			request.Value = nil
		}
		return isSuperseded
	})
}
