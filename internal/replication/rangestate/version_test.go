package rangestate

import (
	"errors"
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/codec"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/settings"
	"github.com/curlew-grid/tierkv/internal/replication/system"
)

func TestUnknownFieldsAreNeverIgnored(t *testing.T) {
	unknown := map[int]int{200: 1}
	for name, command := range map[string]map[int]any{"field of Seal": {1: unknown}, "system command": {16: unknown}} {
		_, err := DecodeCommand(append([]byte{entryKindCommand}, codec.Marshal(command)...))
		if !errors.Is(err, codec.ErrUnknownField) {
			t.Errorf("an unknown %s gave error %v", name, err)
		}
	}
	var state *State
	err := codec.Unmarshal(codec.Marshal(map[int]any{9: unknown}), &state)
	if !errors.Is(err, codec.ErrUnknownField) || errors.Is(err, codec.ErrCorrupt) {
		t.Errorf("an unknown field of the system state gave error %v, expected one that does not retire a node", err)
	}
}

func TestSettingThatVersion1RefusedStaysRefused(t *testing.T) {
	r := newTestRange(t)
	r.System = system.NewState(keyspace.ClusterID{1}, system.Node{Address: "node1"}, settings.GetDefaults())
	change := &system.SetSettings{Assignments: []settings.Assignment{{Name: "purge_age", Value: "48h"}}}
	r.requireRefused(Command{System: &system.Command{SetSettings: change}}, settings.ErrInvalid)
	change.IsValidated = true
	r.requireAccepted(Command{System: &system.Command{SetSettings: change}})
}
