package lastcopy

import (
	"testing"
)

func TestJudgeRelease(t *testing.T) {
	const allowed, needsCopy, delayed, blocked = VerdictAllowed, VerdictNeedsCopy, VerdictDelayed, VerdictBlocked
	working := BucketState{IsCompared: true}
	outage := BucketState{IsCompared: true, IsUnavailable: true}
	intact := TableEvidence{State: TableIntact, IsRebuildable: true}
	overdue := TableEvidence{State: TableDamaged, WasDamaged: true, IsRepairOverdue: true, IsRebuildable: true}
	remembered := TableEvidence{State: TableUnchecked, WasDamaged: true, IsRepairOverdue: true}
	for _, test := range []struct {
		name             string
		bucket           BucketState
		awaitsComparison bool
		tables           []TableEvidence
		// expected has the verdicts for CauseAge, CauseRequest, CauseDiskPressure and CauseUrgent.
		expected [4]Verdict
	}{
		{"no table", working, false, nil, [4]Verdict{allowed, allowed, allowed, allowed}},
		{"intact", working, false, []TableEvidence{intact}, [4]Verdict{allowed, allowed, allowed, allowed}},
		{"uncompared bucket", BucketState{}, false, []TableEvidence{intact}, [4]Verdict{delayed, allowed, allowed, allowed}},
		{"slow lookup", working, false, []TableEvidence{{}}, [4]Verdict{delayed, allowed, delayed, allowed}},
		{"slow read", working, false, []TableEvidence{{State: TableBeingRead}}, [4]Verdict{delayed, delayed, delayed, allowed}},
		{"failed read", working, false, []TableEvidence{{State: TableReadFailed}}, [4]Verdict{delayed, allowed, allowed, allowed}},
		{"outage", outage, false, []TableEvidence{{}}, [4]Verdict{delayed, allowed, allowed, allowed}},

		{"new damage", working, false, []TableEvidence{{State: TableDamaged}}, [4]Verdict{delayed, delayed, delayed, delayed}},
		{"overdue repair", working, false, []TableEvidence{intact, overdue}, [4]Verdict{delayed, delayed, blocked, needsCopy}},
		{"overdue repair beside a new damage", working, false, []TableEvidence{overdue, {State: TableDamaged}},
			[4]Verdict{delayed, delayed, blocked, delayed}},
		{"known damage in an outage", outage, false, []TableEvidence{{}, remembered}, [4]Verdict{delayed, delayed, blocked, needsCopy}},
		{"restored object", working, false, []TableEvidence{{State: TableIntact, WasDamaged: true}},
			[4]Verdict{allowed, allowed, allowed, allowed}},
		{"unnamed lost objects", working, false, []TableEvidence{{MayBeLost: true}}, [4]Verdict{delayed, delayed, delayed, delayed}},
		{"unnamed lost objects in an outage", outage, false, []TableEvidence{{MayBeLost: true}},
			[4]Verdict{delayed, delayed, blocked, blocked}},

		{"suspension", BucketState{IsSuspended: true}, false, nil, [4]Verdict{blocked, blocked, blocked, blocked}},
		{"lifecycle rule", BucketState{IsExpiring: true}, false, []TableEvidence{intact}, [4]Verdict{blocked, blocked, blocked, blocked}},
		{"conflict", BucketState{HasConflict: true}, false, []TableEvidence{{}}, [4]Verdict{blocked, blocked, allowed, allowed}},
		{"after a conflict", BucketState{HasSeenConflict: true}, false, []TableEvidence{{}}, [4]Verdict{delayed, delayed, delayed, allowed}},
		{"outage after a suspension", BucketState{IsUnavailable: true, WasRecentlySuspended: true, HasSeenConflict: true}, false,
			[]TableEvidence{{}}, [4]Verdict{delayed, delayed, delayed, delayed}},
		{"damage after a suspension", BucketState{WasRecentlySuspended: true}, false, []TableEvidence{overdue},
			[4]Verdict{delayed, delayed, blocked, blocked}},

		{"unverified and intact", working, true, []TableEvidence{intact}, [4]Verdict{allowed, allowed, allowed, allowed}},
		{"unverified and unchecked", working, true, []TableEvidence{{IsRebuildable: true}}, [4]Verdict{delayed, allowed, delayed, delayed}},
		{"unverified in an outage", outage, true, nil, [4]Verdict{allowed, allowed, blocked, blocked}},
		{"unverified and damaged", working, true, []TableEvidence{overdue}, [4]Verdict{delayed, delayed, blocked, blocked}},
	} {
		var actual [4]Verdict
		for cause := range actual {
			actual[cause] = JudgeRelease(Release{
				Cause: Cause(cause), Bucket: test.bucket, AwaitsComparison: test.awaitsComparison, Tables: test.tables,
			})
		}
		if actual != test.expected {
			t.Errorf("%s: the verdicts are %v, expected %v", test.name, actual, test.expected)
		}
	}
}

func TestNoInputReleasesDamagedTable(t *testing.T) {
	const flagCount = 12
	for flags := range 1 << flagCount {
		isSet := func(bit int) bool { return flags&(1<<bit) != 0 }
		release := Release{AwaitsComparison: isSet(0), Bucket: BucketState{
			IsUnavailable: isSet(1), IsSuspended: isSet(2), WasRecentlySuspended: isSet(3), HasConflict: isSet(4),
			HasSeenConflict: isSet(5), IsCompared: isSet(6), IsExpiring: isSet(7),
		}}
		table := TableEvidence{IsRebuildable: isSet(8), WasDamaged: isSet(9), IsRepairOverdue: isSet(10), MayBeLost: isSet(11)}
		for release.Cause = CauseAge; release.Cause <= CauseUrgent; release.Cause++ {
			for table.State = TableUnchecked; table.State <= TableDamaged; table.State++ {
				release.Tables = []TableEvidence{{State: TableIntact}, table}
				isDamaged := table.State == TableDamaged || (table.WasDamaged && table.State != TableIntact)
				if isDamaged && JudgeRelease(release) == VerdictAllowed {
					t.Fatalf("the release %+v is allowed", release)
				}
			}
		}
	}
}
