package objstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"math/bits"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// shardLabelName is the object in which each shard records its index and the shard count.
const shardLabelName = "tierkv-shard"

// maxShardLabelAttemptCount exceeds countConfirmingReads for a label.
const maxShardLabelAttemptCount = 20

// shardLabelPattern matches "1 of 2", which may be the label of another list although it is a prefix of "1 of 20".
var shardLabelPattern = regexp.MustCompile(`^\d+ of \d+$`)

// Sharded is a Store that spreads one bucket over several Stores by a hash of the object name.
// Every user of the bucket must list the same shards in the same order.
type Sharded struct {
	scheduler sched.Scheduler
	shards    []Store
}

// NewSharded returns a Store over one or more shards. It sends no request.
func NewSharded(scheduler sched.Scheduler, shards []Store) *Sharded {
	return &Sharded{scheduler: scheduler, shards: shards}
}

// getShardIndex is part of the stored layout, so it must never change.
func (s *Sharded) getShardIndex(name string) int {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // A hash.Hash never returns an error.
	// The multiplier carries the last bytes of the name, which FNV leaves in the low bits, into the high bits.
	index, _ := bits.Mul64(hash.Sum64()*0x9e3779b97f4a7c15, uint64(len(s.shards)))
	return int(index)
}

func (s *Sharded) runOnShards(run func(index int, shard Store) error) error {
	errs := make([]error, len(s.shards))
	_ = sched.RunParallel(s.scheduler, len(s.shards), len(s.shards), func(index int) error {
		if err := run(index, s.shards[index]); err != nil {
			errs[index] = fmt.Errorf("shard %d of %d: %w", index+1, len(s.shards), err)
		}
		return nil
	})
	// A misconfigured shard must be reported even while another one is unavailable.
	return errors.Join(errs...)
}

// CheckBucket labels each new shard with its index. It fails with ErrMisconfigured if a shard has another label,
// because objects would then be looked for in the wrong shards.
func (s *Sharded) CheckBucket(deadline time.Time) error {
	return s.runOnShards(func(index int, shard Store) error {
		if err := checkShardLabel(shard, fmt.Sprintf("%d of %d", index+1, len(s.shards)), deadline); err != nil {
			return err
		}
		if bucket, isBucket := shard.(Bucket); isBucket {
			return bucket.CheckBucket(deadline)
		}
		return nil
	})
}

// checkShardLabel stores expected in place of an absent or truncated label. It believes another label only after
// repeated reads that agree with each other and with the object's attributes.
func checkShardLabel(shard Store, expected string, deadline time.Time) error {
	previous, identicalCount := "", 0
	for range maxShardLabelAttemptCount {
		// The version is read first, so a label that is replaced in between fails the conditional put.
		attributes, err := shard.GetAttributes(shardLabelName, deadline)
		var body []byte
		if err == nil || errors.Is(err, ErrNotFound) {
			// Only the response to a GET tells a missing object from a missing bucket.
			body, err = shard.Get(shardLabelName, 0, -1, deadline)
		}
		switch label := string(body); {
		case err != nil && !errors.Is(err, ErrNotFound):
			return err
		case label == expected:
			return nil
		case attributes.ContradictsBody(body):
		case strings.HasPrefix(expected, label) && !shardLabelPattern.MatchString(label):
			err := shard.PutIfVersion(shardLabelName, []byte(expected), attributes.Version, deadline)
			if err != nil && !errors.Is(err, ErrConflict) {
				return err
			}
		case label != previous:
			previous, identicalCount = label, 1
		default:
			if identicalCount++; attributes.HasChecksum || identicalCount >= countConfirmingReads(len(label)) {
				return fmt.Errorf("%w: object %q says that this endpoint is shard %.40q; list the endpoints in their original order", ErrMisconfigured, shardLabelName, label)
			}
		}
	}
	return fmt.Errorf("object %q: %w in %d attempts", shardLabelName, errUnverified, maxShardLabelAttemptCount)
}

// Put implements Store.
func (s *Sharded) Put(name string, data []byte, deadline time.Time) error {
	return s.shards[s.getShardIndex(name)].Put(name, data, deadline)
}

// PutIfVersion implements Store.
func (s *Sharded) PutIfVersion(name string, data []byte, expected Version, deadline time.Time) error {
	return s.shards[s.getShardIndex(name)].PutIfVersion(name, data, expected, deadline)
}

func (s *Sharded) putBodyIfVersion(name string, body putBody, expected Version, deadline time.Time) error {
	return putIfVersion(s.shards[s.getShardIndex(name)], name, body, expected, deadline)
}

// Get implements Store.
func (s *Sharded) Get(name string, offset, length int64, deadline time.Time) ([]byte, error) {
	return s.getInto(nil, name, offset, length, deadline)
}

func (s *Sharded) getInto(buffer []byte, name string, offset, length int64, deadline time.Time) ([]byte, error) {
	return getInto(s.shards[s.getShardIndex(name)], buffer, name, offset, length, deadline)
}

// GetAttributes implements Store.
func (s *Sharded) GetAttributes(name string, deadline time.Time) (Attributes, error) {
	return s.shards[s.getShardIndex(name)].GetAttributes(name, deadline)
}

// List implements Store. A page is the next page of every shard that has one, and a token is the JSON array of their tokens.
func (s *Sharded) List(prefix, token string, deadline time.Time) ([]ObjectInfo, string, error) {
	tokens := make([]string, len(s.shards))
	if token != "" {
		if err := json.Unmarshal([]byte(token), &tokens); err != nil || len(tokens) != len(s.shards) {
			return nil, "", fmt.Errorf("list token %q is not an array of %d strings", token, len(s.shards))
		}
	}
	pages := make([][]ObjectInfo, len(s.shards))
	err := s.runOnShards(func(index int, shard Store) (err error) {
		if token == "" || tokens[index] != "" {
			pages[index], tokens[index], err = shard.List(prefix, tokens[index], deadline)
		}
		return err
	})
	if err != nil {
		return nil, "", err
	}
	if slices.Max(tokens) == "" {
		return slices.Concat(pages...), "", nil
	}
	nextToken, err := json.Marshal(tokens)
	return slices.Concat(pages...), string(nextToken), err
}

// Delete implements Store.
func (s *Sharded) Delete(names []string, deadline time.Time) error {
	namesByShard := make([][]string, len(s.shards))
	for _, name := range names {
		index := s.getShardIndex(name)
		namesByShard[index] = append(namesByShard[index], name)
	}
	failuresByShard := make([][]DeleteFailure, len(s.shards))
	err := s.runOnShards(func(index int, shard Store) error {
		if len(namesByShard[index]) == 0 {
			return nil
		}
		err := shard.Delete(namesByShard[index], deadline)
		failuresByShard[index] = ListDeleteFailures(namesByShard[index], err)
		return err
	})
	if failures := slices.Concat(failuresByShard...); len(failures) < len(names) || IsPartialDelete(err) {
		return newDeleteError(failures)
	}
	return err
}
