package checker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
	"github.com/curlew-grid/tierkv/internal/routing/feedapi"
	"github.com/curlew-grid/tierkv/internal/routing/router"
)

// receivedChange is a change without its value. Its zero value marks a restart of the consumer.
type receivedChange struct {
	feedmeta.Change
	value history.ValueID
}

// feedLoad follows a feed of the workload's keys, with pauses and restarts.
type feedLoad struct {
	workload *Workload
	router   *router.Router
	name     string
	creation history.Instant
	cursor   []byte
	received []receivedChange
}

func startFeedLoad(workload *Workload, r *router.Router) (*feedLoad, error) {
	l := &feedLoad{workload: workload, router: r, name: fmt.Sprintf("check-%016x", rand.Uint64())}
	if _, err := l.newClient(recoveryTimeout).CreateFeed(l.name, workload.prefix); err != nil {
		return nil, fmt.Errorf("create a feed: %w", err)
	}
	l.creation = workload.getInstant()
	return l, nil
}

func (l *feedLoad) newClient(timeout time.Duration) feedapi.Client {
	return feedapi.NewClient(l.router, time.Now().Add(timeout))
}

func (l *feedLoad) runStep(_ context.Context, random *rand.Rand) time.Duration {
	const maxStepDuration = 4 * time.Second
	options := feedapi.ReadOptions{Cursor: l.cursor, ShouldFollow: true, Consumer: "check"}
	cursor, err := l.readFeed(options, time.Second+time.Duration(random.Int64N(int64(maxStepDuration))), &l.received)
	if kv.GetStatus(err) != kv.StatusRetry {
		l.workload.addViolation("feed %s: %v", l.name, err)
	} else if cursor != nil && random.IntN(4) > 0 {
		l.cursor = cursor
	}
	return maxStepDuration
}

// readFeed fails with kv.StatusRetry if the consumer does not end within timeout.
func (l *feedLoad) readFeed(options feedapi.ReadOptions, timeout time.Duration, received *[]receivedChange) (cursor []byte, _ error) {
	deadline := time.Now().Add(timeout)
	consumer, err := l.newClient(timeout).OpenFeed(l.name, options, nil)
	if err != nil {
		return nil, err
	}
	defer consumer.Close()
	for *received = append(*received, receivedChange{}); time.Now().Before(deadline); {
		changes, err := consumer.ReadBatch(deadline)
		if errors.Is(err, io.EOF) {
			return consumer.GetCursor(), nil
		} else if err != nil {
			return nil, err
		}
		for _, change := range changes {
			var value history.ValueID
			if change.Kind == feedmeta.KindPut {
				value, change.Value = l.workload.decodeValue(string(change.Key), change.Value), nil
			}
			change.Key, change.Value = bytes.Clone(change.Key), bytes.Clone(change.Value)
			*received = append(*received, receivedChange{change, value})
		}
	}
	return consumer.GetCursor(), kv.NewError(kv.StatusRetry, "the consumer is %s behind", consumer.GetLag())
}

// finishReading reads the feed to its end, and returns all that was received.
func (l *feedLoad) finishReading(options feedapi.ReadOptions, received *[]receivedChange) (_ *history.Feed, cursor []byte, err error) {
	if cursor, err = l.readFeed(options, 10*recoveryTimeout, received); err != nil {
		return nil, nil, err
	}
	feed := history.NewFeed(slices.Collect(maps.Keys(l.workload.history)))
	for _, change := range *received {
		if change.Kind == 0 {
			feed.Restart()
		} else if err := feed.AddChange(change.Change, func(string, []byte) history.ValueID { return change.value }); err != nil {
			return nil, nil, err
		}
	}
	return feed, cursor, nil
}

// finishLoad compares the feed with the history, and with its continuation from each snapshot. It then deletes the feed.
func (l *feedLoad) finishLoad(snapshots []*recordedSnapshot) error {
	w, start := l.workload, l.workload.getInstant()
	feed, cursor, err := l.finishReading(feedapi.ReadOptions{Cursor: l.cursor}, &l.received)
	if err != nil {
		return err
	}
	w.counts["changes checked in the feed"] = int64(feed.CountChanges())
	imprecision := history.Imprecision{
		IsOmitted:           func(value history.ValueID) bool { return w.isOmittedBurstValue(value, history.Instant{}) },
		OmittedDeleteCounts: w.omittedDeleteCounts,
		// DEL is conditional, since it returns the number of keys that existed.
		SkipsAbsentKey: func(o *history.Operation) bool { return strings.HasPrefix(o.Client, "resp") },
	}
	if err := feed.CheckHistory(w.history, l.creation, start, imprecision); err != nil {
		return err
	}
	for _, snapshot := range snapshots {
		if snapshot.values == nil {
			continue
		}
		earlier := feed
		rest, _, err := l.finishReading(feedapi.ReadOptions{Snapshot: snapshot.name}, new([]receivedChange))
		if err == nil {
			feed, cursor, err = l.finishReading(feedapi.ReadOptions{Cursor: cursor}, &l.received)
		}
		if err == nil {
			err = feed.CheckContinuation(snapshot.values, rest, earlier)
		}
		if err != nil {
			return fmt.Errorf("from snapshot %s: %w", snapshot.name, err)
		}
	}
	return l.newClient(recoveryTimeout).DeleteFeed(l.name)
}
