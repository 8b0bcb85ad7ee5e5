package system

import (
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/keygroup"
)

// ChangeKeyGroups passes Change to keygroup.Rules.ApplyChange.
type ChangeKeyGroups struct {
	Change keygroup.Rule `cbor:"1,keyasint"`
	// Adopted, if set, replaces Change. It has the rules of another cluster; those that conflict with this one's are left out.
	Adopted keygroup.Rules `cbor:"2,keyasint,omitempty"`
	// RetireTime, unless zero, makes the feeds keep the rule that Change replaces. The system leader sets it.
	RetireTime int64 `cbor:"3,keyasint,omitempty" since:"5"`
}

// ApplyToRules returns the rules after the command.
func (c *ChangeKeyGroups) ApplyToRules(rules keygroup.Rules) (keygroup.Rules, error) {
	if len(c.Adopted) == 0 {
		return rules.ApplyChange(c.Change)
	}
	for _, adopted := range c.Adopted {
		hasPrefix := slices.ContainsFunc(rules, func(rule keygroup.Rule) bool { return rule.Prefix == adopted.Prefix })
		if next, err := rules.ApplyChange(adopted); err == nil && !hasPrefix {
			rules = next
		}
	}
	return rules, nil
}

func (s *State) changeKeyGroups(command *ChangeKeyGroups) error {
	rules, err := command.ApplyToRules(s.KeyGroups)
	if err == nil && !slices.Equal(rules, s.KeyGroups) {
		for _, rule := range s.KeyGroups {
			if command.RetireTime != 0 && len(s.Feeds.Descriptors) > 0 && !slices.Contains(rules, rule) {
				s.Feeds.retireKeyGroup(FormerKeyGroup{rule, command.RetireTime})
			}
		}
		s.KeyGroups, s.Version = rules, s.Version+1
	}
	return err
}
