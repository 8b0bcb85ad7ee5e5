package system

import (
	"fmt"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/storage/expiry"
)

// RetentionSequence numbers the changes of the retention rules, so that a delayed command cannot repeat one.
type RetentionSequence uint64

// Retention holds the retention rules.
type Retention struct {
	Sequence RetentionSequence `cbor:"1,keyasint,omitempty"`
	Rules    expiry.Rules      `cbor:"2,keyasint,omitempty"`
	// IsPaused is set while the rules, which come from another cluster, guide compactions but remove nothing.
	IsPaused bool `cbor:"3,keyasint,omitempty"`
	// Timeline changes State.Version only with its gaps or a step back, so its time is current only in the system range.
	Timeline expiry.Timeline `cbor:"4,keyasint,omitzero" since:"4"`
}

// GetDelay returns by how many whole seconds the gaps of Timeline extend duration at now.
func (r Retention) GetDelay(duration expiry.Duration, now time.Time) time.Duration {
	return r.Timeline.GetDelay(duration, time.Unix(0, max(now.UnixNano(), r.Timeline.Time))).Truncate(time.Second)
}

// RecordTime passes Time and MeasuredTime to expiry.Timeline.MoveTo, if the timeline is still at PreviousTime.
type RecordTime struct {
	PreviousTime int64 `cbor:"1,keyasint,omitempty"`
	MeasuredTime int64 `cbor:"2,keyasint"`
	Time         int64 `cbor:"3,keyasint"`
}

// ChangeRetention passes Change to expiry.Rules.ApplyChange, if the rules still have Sequence.
type ChangeRetention struct {
	Sequence RetentionSequence `cbor:"1,keyasint,omitempty"`
	Change   expiry.Rule       `cbor:"2,keyasint"`
	// Adopted, if set, replaces Change. It becomes the paused rules of a cluster that has none.
	Adopted expiry.Rules `cbor:"3,keyasint,omitempty"`
	// EndsPause, if set, replaces Change.
	EndsPause bool `cbor:"4,keyasint,omitempty"`
	// ConfirmedTime is set by the system leader together with EndsPause, for expiry.Timeline.ConfirmUntil.
	ConfirmedTime int64 `cbor:"5,keyasint,omitempty" since:"4"`
}

func (r Retention) applyCommand(command *ChangeRetention) (_ Retention, err error) {
	switch {
	case command.EndsPause:
		r.IsPaused, r.Timeline = false, r.Timeline.ConfirmUntil(command.ConfirmedTime)
	case len(command.Adopted) == 0:
		r.Rules, err = r.Rules.ApplyChange(command.Change)
		r.IsPaused = r.IsPaused && len(r.Rules) > 0
	case len(r.Rules) == 0:
		for index := 0; err == nil && index < len(command.Adopted); index++ {
			r.Rules, err = r.Rules.ApplyChange(command.Adopted[index])
		}
		r.IsPaused = len(r.Rules) > 0
	}
	return r, err
}

func (s *State) changeRetention(command *ChangeRetention) error {
	next, err := s.Retention.applyCommand(command)
	if err != nil {
		return err
	} else if slices.Equal(next.Rules, s.Retention.Rules) && next.IsPaused == s.Retention.IsPaused {
		s.setTimeline(next.Timeline)
		return nil
	}
	if command.Sequence != s.Retention.Sequence {
		return fmt.Errorf("another command has changed the retention rules: their sequence number is %d, expected %d",
			s.Retention.Sequence, command.Sequence)
	}
	next.Sequence++
	s.Retention, s.Version = next, s.Version+1
	return nil
}

func (s *State) recordTime(command *RecordTime) error {
	timeline := s.Retention.Timeline
	if timeline.Time != command.PreviousTime {
		return fmt.Errorf("the retention timeline is at %d ns, expected %d ns", timeline.Time, command.PreviousTime)
	}
	s.setTimeline(timeline.MoveTo(command.Time, command.MeasuredTime))
	return nil
}

func (s *State) setTimeline(timeline expiry.Timeline) {
	previous := s.Retention.Timeline
	if !slices.Equal(timeline.Gaps, previous.Gaps) || time.Duration(previous.Time-timeline.Time) > time.Second {
		s.Version++
	}
	s.Retention.Timeline = timeline
}
