package recovery

import (
	"testing"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
)

func TestChoiceIsRefusedIfPreviousReleaseWouldIgnoreIt(t *testing.T) {
	const previousID, upgradedID = 1, 2
	s, uncertain := survey{upgradedNodes: []keyspace.NodeID{upgradedID}}, inspection{Uncertain: []keyspace.Span{keyspace.UserSpan}}
	keep, drop := Choices{UncertainKeys: KeepUncertainKeys}, Choices{UncertainKeys: DropUncertainKeys}
	for name, test := range map[string]struct {
		part      piece
		targetID  keyspace.NodeID
		found     inspection
		choices   Choices
		isRefused bool
	}{
		"drop on previous source":      {piece{NodeID: previousID}, upgradedID, uncertain, drop, true},
		"drop on previous spare":       {piece{NodeID: upgradedID, SpareNodeIDs: []keyspace.NodeID{previousID}}, upgradedID, uncertain, drop, true},
		"drop on upgraded nodes":       {piece{NodeID: upgradedID}, upgradedID, uncertain, drop, false},
		"drop without uncertain keys":  {piece{NodeID: previousID}, previousID, inspection{}, drop, false},
		"keep on previous source":      {piece{NodeID: previousID}, previousID, uncertain, keep, false},
		"keep through previous target": {piece{NodeID: upgradedID}, previousID, uncertain, keep, true},
		"missing manifest":             {piece{}, previousID, inspection{lacksManifest: true}, Choices{AcceptsMissingObjects: true}, true},
	} {
		if err := s.checkChoiceSupport(test.part, test.targetID, test.found, test.choices); (err != nil) != test.isRefused {
			t.Errorf("%s: the error is %v, expected isRefused %t", name, err, test.isRefused)
		}
	}
}
