package deletion

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/storage/changeindex"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
)

func TestAuthorizeClassifiesEachKindOfObject(t *testing.T) {
	own, ancestor, other := keyspace.ClusterID{1}, keyspace.ClusterID{2}, keyspace.ClusterID{3}
	const pinnedEpoch, pinnedSeconds = 7, 1_800_000_000
	unpinned := Rules{ClusterIDs: []keyspace.ClusterID{own, ancestor}, PinnedTime: math.MinInt64}
	pinned := Rules{ClusterIDs: unpinned.ClusterIDs, PinnedEpoch: pinnedEpoch, PinnedTime: pinnedSeconds * int64(time.Second)}
	formatPoint := func(format string, id uint64) string {
		return fmt.Sprintf(format, own, fmt.Sprintf("%020d-%016x", id, 1))
	}
	for name, expected := range map[string]error{
		manifest.ObjectID{GCEpoch: pinnedEpoch}.GetName(own):                ErrPinned,
		manifest.ObjectID{GCEpoch: pinnedEpoch}.GetName(ancestor):           ErrPinned,
		manifest.ObjectID{GCEpoch: pinnedEpoch + 1}.GetName(own):            nil,
		manifest.ObjectID{GCEpoch: pinnedEpoch + 1}.GetName(other):          ErrUnknownObject,
		manifest.GetObjectPrefix(own) + "notes.txt":                         ErrUnknownObject,
		changeindex.ObjectID{UploadTime: pinnedSeconds + 60}.GetName(own):   ErrPinned,
		changeindex.ObjectID{UploadTime: pinnedSeconds + 3600}.GetName(own): nil,

		formatPoint("recovery-points/%s/%s", pinnedEpoch):            ErrPinned,
		formatPoint("recovery-points/%s/%s", pinnedEpoch+1):          nil,
		formatPoint("%s/recovery/%s/0", pinnedEpoch):                 ErrPinned,
		formatPoint("%s/recovery/%s/scratch-0", pinnedEpoch+1):       nil,
		formatPoint("%s/published/%s", math.MaxUint64-pinnedEpoch):   ErrPinned,
		formatPoint("%s/published/%s", math.MaxUint64-pinnedEpoch-1): nil,

		own.String() + "/overflow/1-1":                   ErrPinned,
		own.String() + "/snapshots/01/index":             ErrPinned,
		"snapshots/" + own.String() + "/01":              ErrPinned,
		"snapshots/" + own.String() + "/01" + ".deleted": ErrUnknownObject,
		own.String() + "/owner":                          ErrUnknownObject,
		"nodes/" + own.String() + "/fence-1":             ErrUnknownObject,
	} {
		if err := pinned.Authorize([]string{name}); !errors.Is(err, expected) {
			t.Errorf("with a pin, %s gives %v, expected %v", name, err, expected)
		}
		if errors.Is(expected, ErrPinned) {
			expected = nil
		}
		if err := unpinned.Authorize([]string{name}); !errors.Is(err, expected) {
			t.Errorf("without a pin, %s gives %v, expected %v", name, err, expected)
		}
		if err := (Rules{IsPaused: true, ClusterIDs: pinned.ClusterIDs}).Authorize([]string{name}); !errors.Is(err, ErrPaused) {
			t.Errorf("during a pause, %s gives %v, expected ErrPaused", name, err)
		}
	}
}
