package system

import (
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/expiry"
)

// RetentionSequence numbers the changes of the retention rules, so that a delayed command cannot repeat one.
type RetentionSequence uint64

// Retention holds the retention rules.
type Retention struct {
	Sequence RetentionSequence `cbor:"1,keyasint,omitempty"`
	Rules    expiry.Rules      `cbor:"2,keyasint,omitempty"`
	// IsPaused is set while the rules, which come from another cluster, guide compactions but remove nothing.
	IsPaused bool `cbor:"3,keyasint,omitempty"`
}

// ChangeRetention passes Change to expiry.Rules.ApplyChange, if the rules still have Sequence.
type ChangeRetention struct {
	Sequence RetentionSequence `cbor:"1,keyasint,omitempty"`
	Change   expiry.Rule       `cbor:"2,keyasint"`
	// Adopted, if set, replaces Change. It becomes the paused rules of a cluster that has none.
	Adopted expiry.Rules `cbor:"3,keyasint,omitempty"`
	// EndsPause, if set, replaces Change.
	EndsPause bool `cbor:"4,keyasint,omitempty"`
}

func (r Retention) applyCommand(command *ChangeRetention) (_ Retention, err error) {
	switch {
	case command.EndsPause:
		r.IsPaused = false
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
	if err != nil || slices.Equal(next.Rules, s.Retention.Rules) && next.IsPaused == s.Retention.IsPaused {
		return err
	}
	if command.Sequence != s.Retention.Sequence {
		return fmt.Errorf("another command has changed the retention rules: their sequence number is %d, expected %d",
			s.Retention.Sequence, command.Sequence)
	}
	next.Sequence++
	s.Retention, s.Version = next, s.Version+1
	return nil
}
