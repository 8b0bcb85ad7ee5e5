package replica

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"unsafe"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
)

func (h *fakeHost) mergeSteadyState() { h.MergeSteadyState(&h.steadyState, 0, &Scratch{}) }

func (h *fakeHost) copyMemory() []byte {
	return bytes.Clone(unsafe.Slice((*byte)(unsafe.Pointer(h.Replica)), unsafe.Sizeof(*h.Replica)))
}

// callWithZeroArguments reports whether the call violated an invariant. Other panics come from its nil arguments.
func callWithZeroArguments(method reflect.Value) (hasViolation bool) {
	defer func() { _ = recover() }()
	var arguments []reflect.Value
	for i := range method.Type().NumIn() {
		arguments = append(arguments, reflect.Zero(method.Type().In(i)))
	}
	return invariant.CatchViolation(func() { method.Call(arguments) }) != nil
}

// A method that changed a replica in its steady state would overwrite, or be overwritten by, the end of the log.
func TestEachMethodEndsTheSteadyStateOrChangesNothing(t *testing.T) {
	exemptNames := []string{
		// The host calls these only on a replica whose steady state it has ended.
		"Initialize", "BeginSteadyState", "MergeSteadyState", "ServeConfirmedRead", "FinishEvents", "FinishBoundaryChange",
		"TakeStreamAppend", "BatchPuts", "AddStreamedPuts", "DeferAcknowledgement", "DeferSync",
		// These change only fields that the log does not depend on.
		"GetUsage", "BeginBackfill", "MarkConflictSaved", "AllowFrozenReads", "DelayFirstCampaign",
	}
	for index := range reflect.TypeFor[*Replica]().NumMethod() {
		name := reflect.TypeFor[*Replica]().Method(index).Name
		if slices.Contains(exemptNames, name) {
			continue
		}
		runStreamingGroup(t, func(g *streamingGroup) {
			g.stageWrites()
			for _, h := range []*fakeHost{g.a, g.b} {
				if !h.BeginSteadyState(&h.steadyState, &Scratch{MayDeferApply: true}) {
					t.Fatalf("replica %d did not begin a steady state", h.id)
				}
				before := h.copyMemory()
				hasViolation := callWithZeroArguments(reflect.ValueOf(h.Replica).Method(index))
				if h.hasSteadyState && (hasViolation || !bytes.Equal(h.copyMemory(), before)) {
					t.Errorf("%s changes replica %d in its steady state, expected a call of endSteadyState first", name, h.id)
				}
			}
		})
	}
}

// Only the apply of an ordinary entry advances the epoch.
func TestFeedWithAnEarlierTermAllowsNoSteadyState(t *testing.T) {
	runStreamingGroup(t, func(g *streamingGroup) {
		g.startFeed()
		g.stageWrites()
		state, feeds := *g.b.state, *g.b.state.Feeds
		feeds.Term--
		state.Feeds = &feeds
		g.b.setState(&state)
		scratch := &Scratch{MayDeferApply: true}
		if g.b.canOpenStage(scratch) || g.b.BeginSteadyState(&g.b.steadyState, scratch) {
			t.Errorf("replica 2 stages entries of term %d with the feed term %d", g.b.term, feeds.Term)
		}
	})
}
