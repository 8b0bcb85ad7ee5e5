package replica

import (
	"reflect"
	"testing"

	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
)

// Apply pauses at a split, so the state must not reflect the split's term before the applied index does.
func TestFeedEpochAdvancesWithUnfreezeAndNotWithAPausedSplit(t *testing.T) {
	runLedGroup(t, func(g *testGroup) {
		descriptor := g.a.GetState().Descriptor
		attempt := rangestate.Attempt{LeftID: 99, PrepareIndex: 1, RightID: descriptor.ID, RightEpoch: descriptor.Epoch, RightConfigVersion: descriptor.ConfigVersion}
		g.a.proposeCommand(rangestate.Command{StartFeed: &rangestate.StartFeed{ID: 1, Span: descriptor.Span}})
		g.a.proposeCommand(rangestate.Command{Freeze: &rangestate.Freeze{Attempt: attempt}})
		frozen := g.a.GetState().Feeds
		g.replaceLeader(g.a, g.b)
		if actual := g.b.GetState().Feeds; !reflect.DeepEqual(actual, frozen) {
			t.Fatalf("the frozen range has the feed state %+v after an election, expected %+v", actual, frozen)
		}
		g.b.proposeCommand(rangestate.Command{Unfreeze: &rangestate.Unfreeze{Attempt: attempt}})
		unfrozen, applied := g.b.GetState(), g.b.GetApplied()
		if unfrozen.Feeds.Term != applied.Term || unfrozen.Feeds.Epoch <= frozen.Epoch {
			t.Errorf("the feed state is %+v after Unfreeze, expected term %d and an epoch above %d", unfrozen.Feeds, applied.Term, frozen.Epoch)
		}
		g.b.proposeSplit()
		if g.b.GetApplied() != applied || g.b.GetState() != unfrozen {
			t.Errorf("the paused split changed the state at %+v to %+v, expected %+v", g.b.GetApplied(), g.b.GetState().Feeds, unfrozen.Feeds)
		}
		if term := g.b.GetBoundaryChange().Result.Child.Feeds.Term; term != InitialPosition.Term {
			t.Errorf("the child's feed state has term %d, expected %d", term, InitialPosition.Term)
		}
	})
}
