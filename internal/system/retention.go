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
}

// ChangeRetention passes Change to expiry.Rules.ApplyChange, if the rules still have Sequence.
type ChangeRetention struct {
	Sequence RetentionSequence `cbor:"1,keyasint,omitempty"`
	Change   expiry.Rule       `cbor:"2,keyasint"`
}

func (s *State) changeRetention(command *ChangeRetention) error {
	rules, err := s.Retention.Rules.ApplyChange(command.Change)
	if err != nil || slices.Equal(rules, s.Retention.Rules) {
		return err
	}
	if command.Sequence != s.Retention.Sequence {
		return fmt.Errorf("another command has changed the retention rules: their sequence number is %d, expected %d",
			s.Retention.Sequence, command.Sequence)
	}
	s.Retention, s.Version = Retention{Sequence: command.Sequence + 1, Rules: rules}, s.Version+1
	return nil
}
