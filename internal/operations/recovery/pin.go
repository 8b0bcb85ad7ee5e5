package recovery

import (
	"fmt"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/replication/rangefence"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

// replacePin keeps the command that set the pin of state from beginning another load.
// The new pin inherits that command's UnfencedSpan, whose ranges may lack a quorum now.
func (c Client) replacePin(state *system.State, pin system.RecoveryPin) (*system.State, error) {
	if inherited := state.Recovery.Pin.UnfencedSpan; pin.UnfencedSpan == (keyspace.Span{}) {
		pin.UnfencedSpan = inherited
	} else if inherited != (keyspace.Span{}) {
		pin.UnfencedSpan = pin.UnfencedSpan.Enclose(inherited)
	}
	return c.commitCommand(system.RecoveryCommand{SetPin: c.numberPin(state, pin)})
}

func (c Client) numberPin(state *system.State, pin system.RecoveryPin) *system.RecoveryPin {
	pin.Sequence, pin.Nonce = state.Recovery.Pin.Sequence+1, c.Router.GetScheduler().Random().Uint64()
	return &pin
}

// releasePin returns once no load under the pin of state, or an earlier one, can take effect.
// A leader reads its RecoveryCount before it confirms a pin, so a fence after the release refuses all such loads.
func (c Client) releasePin(state *system.State) error {
	span := state.Recovery.Pin.UnfencedSpan
	state, err := c.replacePin(state, system.RecoveryPin{})
	if err != nil || span == (keyspace.Span{}) {
		return err
	}
	if err := rangefence.FenceSpan(c.Router, span, c.Deadline); err != nil {
		return fmt.Errorf("%w; span %s may still return to a recovery point, until `tierkv recover abort` succeeds", err, span)
	}
	_, err = c.commitCommand(system.RecoveryCommand{SetPin: c.numberPin(state, system.RecoveryPin{})})
	return err
}

// checkPinReplaceable fails unless a recovery of span repeats or covers the unfinished one, whose point it would release.
func checkPinReplaceable(pin system.RecoveryPin, span keyspace.Span) error {
	pinnedID, unfinished := pin.GetLoadPointID(), pin.LoadSpan
	if pinnedID == 0 || unfinished == (keyspace.Span{}) || span.ContainsSpan(unfinished) {
		return nil
	}
	return fmt.Errorf("the recovery of span %s to point %d is unfinished; run it again, or run `tierkv recover abort`",
		unfinished, pinnedID)
}

// pinForRanges pins point, and keeps the point of a command that the loss of a majority has interrupted.
func (c Client) pinForRanges(state *system.State, point system.RecoveryPoint) (*system.State, error) {
	interrupted, _ := state.Recovery.FindPoint(state.Recovery.Pin.GetLoadPointID())
	return c.replacePin(state, system.RecoveryPin{
		PointID: point.ID, IsForRanges: true, InterruptedPointID: interrupted.ID, LoadSpan: state.Recovery.Pin.LoadSpan,
	})
}

// releaseRangesPin undoes pinForRanges.
func (c Client) releaseRangesPin(state *system.State) error {
	pointID := state.Recovery.Pin.InterruptedPointID
	if pointID == 0 {
		return c.releasePin(state)
	}
	_, err := c.replacePin(state, system.RecoveryPin{PointID: pointID, LoadSpan: state.Recovery.Pin.LoadSpan})
	return err
}

// AbortRecovery releases the point of an interrupted RecoverSpan or RecoverRanges, and reports whether there was one.
// An interrupted RecoverSpan undoes no write that starts after AbortRecovery has succeeded.
func (c Client) AbortRecovery() (bool, error) {
	state, err := admin.GetSystemState(c.Router, c.Deadline)
	if err == nil && state.Restore.IsRecovery {
		err = state.Restore.CheckInactive()
	}
	if err != nil {
		return false, err
	}
	// Also without a pin, the release raises the sequence, so that a delayed request cannot set one.
	return state.Recovery.Pin.IsActive(), c.releasePin(state)
}
