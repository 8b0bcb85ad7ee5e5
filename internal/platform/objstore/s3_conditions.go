package objstore

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

// The ownership token, the fences and the safety of a put that lands late all rest on conditional puts. Some servers
// accept the headers and ignore them, so an S3 sends no conditional put before it has seen the server refuse one of
// each kind.

// ConditionProbeName is the object on which an S3 tests conditional puts. Nothing deletes it, since a deletion between
// two puts of another process would look like an ignored condition.
const ConditionProbeName = "_tierkv-probe"

const (
	// conditionCheckInterval is the age at which a put has the check repeated in the background.
	conditionCheckInterval = 30 * time.Second
	// conditionFailureLifetime spaces the checks of a server that has failed one.
	conditionFailureLifetime = 2 * time.Second
	// mismatchedVersion has the form of an ETag, and is not that of the probe object.
	mismatchedVersion Version = "00000000000000000000000000000000"
)

// ErrConditionsIgnored is wrapped, with ErrMisconfigured, by the error for a server that does not enforce conditional puts.
var ErrConditionsIgnored = errors.New("the server does not enforce conditional PUTs")

// probeCondition is a condition that is false for the probe object.
type probeCondition struct {
	header   string
	expected Version
	// attemptCount is the number of accepted puts that show the condition to be ignored.
	attemptCount int
}

// putConditions is in the order of the check. The first creates the object, which a lifecycle rule may delete again.
var putConditions = [...]probeCondition{{"If-None-Match", VersionAbsent, 3}, {"If-Match", mismatchedVersion, 1}}

// conditionState is what an S3 knows about its server's conditional puts.
type conditionState struct {
	probeName string

	mutex sync.Mutex
	// refusalTimes has, for each of putConditions, the start of the last probe that the server refused.
	refusalTimes [len(putConditions)]time.Time
	// failure is that of the last check that found a condition ignored.
	failure     error
	failureTime time.Time
	refreshTime time.Time
}

// conditionalStore is a Store whose server may ignore the condition of a put.
type conditionalStore interface {
	// checkConditions returns nil once the server that holds name has refused a put of each kind that began after since.
	checkConditions(name string, since, deadline time.Time) error
	withProbePrefix(prefix string) Store
}

// SetProbePrefix returns a Store that keeps its probe object under prefix, for credentials that are limited to it.
func SetProbePrefix(store Store, prefix string) Store {
	if conditional, isConditional := store.(conditionalStore); isConditional {
		return conditional.withProbePrefix(prefix)
	}
	return store
}

func (s *S3) withProbePrefix(prefix string) Store {
	store := *s
	store.conditions = &conditionState{probeName: prefix + ConditionProbeName}
	return &store
}

func (s *Sharded) withProbePrefix(prefix string) Store {
	shards := make([]Store, len(s.shards))
	for index, shard := range s.shards {
		shards[index] = SetProbePrefix(shard, prefix)
	}
	return NewSharded(s.scheduler, shards)
}

func (s *Sharded) checkConditions(name string, since, deadline time.Time) error {
	if shard, isConditional := s.shards[s.getShardIndex(name)].(conditionalStore); isConditional {
		return shard.checkConditions(name, since, deadline)
	}
	return nil
}

// admitConditionalPut waits only for the first check and for one after a failure. A periodic check would otherwise
// triple the latency of a renewal of the ownership token.
func (s *S3) admitConditionalPut(deadline time.Time) error {
	state, now := s.conditions, time.Now()
	state.mutex.Lock()
	lastTime := state.refusalTimes[len(putConditions)-1]
	needsRefresh := !lastTime.IsZero() && min(now.Sub(lastTime), now.Sub(state.refreshTime)) > conditionCheckInterval
	if needsRefresh {
		state.refreshTime = now
	}
	state.mutex.Unlock()
	if needsRefresh {
		// The state keeps an ignored condition. After any other error, the next interval repeats the check.
		go func() { _ = s.checkConditions("", now, now.Add(conditionCheckInterval)) }()
	}
	return s.checkConditions("", time.Time{}, deadline)
}

// checkConditions keeps the result of each probe, so that its retries make progress on a slow or failing server.
func (s *S3) checkConditions(_ string, since, deadline time.Time) error {
	state := s.conditions
	for index, condition := range putConditions {
		startTime := time.Now()
		isKnown, failure := state.getResult(index, since, startTime)
		if failure != nil {
			return failure
		} else if isKnown {
			continue
		}
		isEnforced, err := s.sendProbe(condition, deadline)
		if err != nil {
			return fmt.Errorf("test conditional PUTs on object %q: %w", state.probeName, err)
		}
		if !isEnforced {
			return state.recordFailure(fmt.Errorf("%w: %w: %s did not refuse a PUT of %q whose %s was false; "+
				"use a server and proxies that support that header", ErrMisconfigured, ErrConditionsIgnored,
				s.GetEndpoint(), state.probeName, condition.header))
		}
		state.recordRefusal(index, startTime)
	}
	return nil
}

func (s *S3) sendProbe(condition probeCondition, deadline time.Time) (isEnforced bool, _ error) {
	data := []byte{0}
	body := putBody{data, codec.ComputeChecksum(data)}
	for range condition.attemptCount {
		err := s.sendConditionalPut(s.conditions.probeName, body, condition.expected, deadline)
		responseError, hasResponse := errors.AsType[*awshttp.ResponseError](err)
		switch {
		case errors.Is(err, ErrConflict):
			return true, nil
		case hasResponse && responseError.HTTPStatusCode() == http.StatusNotImplemented:
			return false, nil
		case err != nil:
			return false, err
		}
	}
	return false, nil
}

func (c *conditionState) getResult(index int, since, now time.Time) (isKnown bool, failure error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.failure != nil && now.Sub(c.failureTime) < conditionFailureLifetime {
		return false, c.failure
	}
	return c.refusalTimes[index].After(since), nil
}

func (c *conditionState) recordFailure(failure error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.refusalTimes[:])
	c.failure = failure
	c.failureTime = time.Now()
	return failure
}

func (c *conditionState) recordRefusal(index int, startTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A probe that began before a failure does not refute it.
	if startTime.After(c.failureTime) && startTime.After(c.refusalTimes[index]) {
		c.refusalTimes[index] = startTime
	}
}

// confirmConditions fails unless the server still enforces the condition of a put of name that may land later.
func (c *call) confirmConditions(name string) error {
	store, isConditional := c.client.store.(conditionalStore)
	if !isConditional {
		return nil
	}
	since := time.Now()
	return c.retryAttempt(func() error {
		return c.sendRequest(OperationPut, 0, func(deadline time.Time) error {
			return store.checkConditions(name, since, deadline)
		})
	})
}
