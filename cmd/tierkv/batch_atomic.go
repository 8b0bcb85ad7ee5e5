package main

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/grouping"
	"github.com/curlew-grid/tierkv/internal/routing/rangewalk"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

// skippedStatus is printed for a newest-wins put that its atomic write left out.
const skippedStatus = "skipped"

// systemRulesTimeout outlasts an election of the system range.
const systemRulesTimeout, systemRetryInterval = 5 * time.Second, time.Minute

var unsentResponse = kv.Response{Status: kv.StatusRetry, Message: "not sent, since an earlier request has failed"}

// atomicWrite is consecutive lines of one key group.
type atomicWrite struct {
	lines []batchLine
	// sentIndexes selects the lines that no later one supersedes; see shortenFeedWrite.
	sentIndexes []int
	// err keeps all lines from being sent.
	err      error
	request  kv.Request
	response kv.Response
}

// atomicBatch is the part of a batchRun for --atomic.
type atomicBatch struct {
	run      *batchRun
	rules    keygroup.Rules
	hasRules bool
	// Until systemRetryTime, the rules come from the leaders of the keys.
	systemRetryTime time.Time
	// open has the last lines, which are of openGroup.
	open      atomicWrite
	openGroup []byte
	// hasUnreadableKey is set if the last line may belong to the group of the next.
	hasUnreadableKey bool

	closed []*atomicWrite
	// rounds has the valid ones of closed. Each is in the round after those of all earlier writes to its keys.
	rounds          [][]*atomicWrite
	nextRoundByKey  map[string]int
	lineCount, size int
}

func newAtomicBatch(run *batchRun) (_ *atomicBatch, err error) {
	a := &atomicBatch{run: run, nextRoundByKey: map[string]int{}}
	if a.rules, a.hasRules, err = a.readSystemRules(); err == nil {
		_ = run.router.LoadRoutes(keyspace.UserSpan, run.getStepDeadline()) // The writes report a failure.
	}
	return a, err
}

// readSystemRules returns no rules and no error while the system range does not answer, which writes do not need.
func (a *atomicBatch) readSystemRules() (_ keygroup.Rules, hasAnswered bool, _ error) {
	if time.Now().Before(a.systemRetryTime) {
		return nil, false, nil
	}
	rules, err := grouping.GetRulesAsUser(a.run.router, rangewalk.LimitDeadline(a.run.deadline, time.Now().Add(systemRulesTimeout)))
	if kv.GetStatus(err) == kv.StatusRetry {
		a.systemRetryTime = time.Now().Add(systemRetryInterval)
		return nil, false, nil
	}
	return rules, err == nil, err
}

func (a *atomicBatch) addLine(line batchLine) (err error) {
	if !a.hasRules && line.err == nil {
		if a.rules, err = grouping.GetLeaderRules(a.run.router, line.request.Key, a.run.getStepDeadline()); err != nil {
			return err
		}
		a.hasRules = true
	}
	group, hasKey := a.rules.FindGroup(line.request.Key), len(line.request.Key) > 0
	if line.err == nil {
		line.err = keygroup.CheckMember(group, line.request.Key)
	}
	if hasKey && !a.hasUnreadableKey && (group == nil || !bytes.Equal(group, a.openGroup)) {
		if err := a.closeWrite(); err != nil {
			return err
		}
		a.open.err = nil
	}
	a.open.addLine(line)
	a.openGroup, a.hasUnreadableKey = group, !hasKey
	if line.err != nil {
		a.open.err = cmp.Or(a.open.err, fmt.Errorf("not sent, since line %d is invalid and may belong to the same atomic write", line.number))
	} else if a.open.err == nil && a.open.checkLimits() != nil {
		if err := a.shortenFeedWrite(); err != nil {
			return err
		}
		a.open.err = a.open.checkLimits()
	}
	if a.open.err != nil {
		// The remaining lines of the group keep the error, and need not wait for each other.
		return a.closeWrite()
	}
	return nil
}

func (w *atomicWrite) addLine(line batchLine) {
	w.lines, w.sentIndexes = append(w.lines, line), append(w.sentIndexes, len(w.lines))
}

func (w *atomicWrite) checkLimits() error {
	size := 0
	for _, index := range w.sentIndexes {
		size += w.lines[index].request.GetDataSize()
	}
	if len(w.sentIndexes) > kv.MaxAtomicCount || size > kv.MaxAtomicSize {
		return fmt.Errorf("the atomic write from line %d has more than %d writes or %d bytes", w.lines[0].number, kv.MaxAtomicCount, kv.MaxAtomicSize)
	}
	return nil
}

// closeWrite moves the open lines to closed, and runs those once they fill a batch.
func (a *atomicBatch) closeWrite() error {
	if len(a.open.lines) == 0 {
		return nil
	}
	write := &atomicWrite{lines: a.open.lines, sentIndexes: a.open.sentIndexes, err: a.open.err, response: unsentResponse}
	a.open.lines, a.closed, a.lineCount = make([]batchLine, 0, 2), append(a.closed, write), a.lineCount+len(write.lines)
	a.open.sentIndexes = make([]int, 0, 2)
	mutations, round := make([]kv.Mutation, 0, 4), 0
	for _, index := range write.sentIndexes {
		request := &write.lines[index].request
		mutations, round = append(mutations, request.GetMutation()), max(round, a.nextRoundByKey[string(request.Key)])
		a.size += request.GetDataSize()
	}
	if write.err == nil {
		write.request, write.err = kv.NewAtomicRequest(nil, mutations)
	}
	if write.err == nil {
		if round == len(a.rounds) {
			a.rounds = append(a.rounds, nil)
		}
		a.rounds[round] = append(a.rounds[round], write)
		for _, mutation := range mutations {
			a.nextRoundByKey[string(mutation.Key)] = round + 1
		}
	}
	if a.lineCount >= kv.MaxBatchCount || a.size >= kv.MaxBatchSize {
		return a.runClosed()
	}
	return nil
}

// finishInput runs the remaining lines. After readErr, the last atomic write may be incomplete.
func (a *atomicBatch) finishInput(readErr error) error {
	if readErr != nil {
		a.open.err = cmp.Or(a.open.err, fmt.Errorf("not sent, since the next line is unreadable: %w", readErr))
	}
	if err := a.closeWrite(); err != nil {
		return err
	}
	return a.runClosed()
}

// runClosed is batchRun.runLines for atomic writes.
func (a *atomicBatch) runClosed() error {
	var printErr error
	failure := a.checkRules()
	for index := 0; index < len(a.rounds) && failure == nil; index++ {
		failure = a.runRound(a.rounds[index])
	}
	for _, write := range a.closed {
		for index := range write.lines {
			line, response := &write.lines[index], write.response
			if err := cmp.Or(line.err, write.err); err != nil {
				response = line.newInvalidResponse(err)
			}
			status := response.Status.String()
			if sentIndex, isSent := slices.BinarySearch(write.sentIndexes, index); isSent && response.GetSkipped().Contains(sentIndex) {
				status = skippedStatus
			}
			printErr = cmp.Or(printErr, a.run.recordResult(line, &response, status))
		}
	}
	clear(a.nextRoundByKey)
	a.closed, a.rounds, a.lineCount, a.size = nil, nil, 0, 0
	return cmp.Or(printErr, failure)
}

// checkRules fails if the current rules put a line of closed in another group. The input can outlast a change of the rules.
func (a *atomicBatch) checkRules() error {
	if len(a.rounds) == 0 {
		return nil
	}
	rules, hasAnswered, err := a.readSystemRules()
	if err != nil || hasAnswered && slices.Equal(rules, a.rules) {
		return err
	}
	rulesByLeader := map[keyspace.NodeID]keygroup.Rules{}
	for _, write := range a.closed {
		for _, line := range write.lines {
			if key := line.request.Key; line.err == nil && !hasAnswered {
				if rules, err = a.getLeaderRules(key, rulesByLeader); err != nil {
					return err
				}
			}
			if key := line.request.Key; (line.err == nil || hasAnswered) && !bytes.Equal(rules.FindGroup(key), a.rules.FindGroup(key)) {
				return fmt.Errorf("the key group rule of line %d has changed since the command's start", line.number)
			}
		}
	}
	return nil
}

// getLeaderRules asks each known leader once.
func (a *atomicBatch) getLeaderRules(key []byte, rulesByLeader map[keyspace.NodeID]keygroup.Rules) (rules keygroup.Rules, err error) {
	var leaderID keyspace.NodeID
	if route := a.run.router.GetDirectory().Find(key); route != nil {
		leaderID = route.Leader
	}
	rules, isFound := rulesByLeader[leaderID]
	if !isFound {
		rules, err = grouping.GetLeaderRules(a.run.router, key, a.run.getStepDeadline())
		rulesByLeader[leaderID] = rules
	}
	return rules, err
}

// runRound returns the first error that shows that the cluster did not serve a write.
func (a *atomicBatch) runRound(writes []*atomicWrite) (failure error) {
	requests := make([]kv.Request, len(writes))
	for index, write := range writes {
		requests[index] = write.request
	}
	for index, response := range rpc.ExecuteBatch(a.run.ctx, a.run.router, requests, a.run.getStepDeadline()) {
		if writes[index].response = response; getExitCode(response.GetError()) >= exitUnavailable {
			failure = cmp.Or(failure, response.GetError())
		}
	}
	return failure
}
