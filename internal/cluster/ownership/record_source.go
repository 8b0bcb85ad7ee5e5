package ownership

import (
	"bytes"
	"errors"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

const (
	// recordTimeout is how long the bucket must fail to return the owner record before it counts as unavailable.
	recordTimeout       = 2 * time.Second
	minRecordRetryDelay = 10 * time.Millisecond
	maxRecordRetryDelay = 250 * time.Millisecond
)

// recordSource reads the bucket, with retries.
type recordSource interface {
	// readObject returns an error that satisfies objstore.IsDamage if the object is absent or fails its checksum.
	readObject(name string) (ownerRecord, error)
	listPage(prefix, token string) (objects []objstore.ObjectInfo, nextToken string, err error)
}

// readRecordOrSubstitute never takes an absent or damaged record for the lack of a fence or a token (I13).
func readRecordOrSubstitute(source recordSource, clusterID keyspace.ClusterID) (ownerRecord, error) {
	record, readErr := source.readObject(GetObjectName(clusterID))
	if !objstore.IsDamage(readErr) {
		return record, readErr
	}
	return readSubstitute(source, clusterID, errors.Is(readErr, objstore.ErrNotFound))
}

// readSubstitute returns the fences and, unless the record is absent, the token of its newest intact backup.
// Only an operator deletes the record, which discards its token on purpose.
func readSubstitute(source recordSource, clusterID keyspace.ClusterID, isAbsent bool) (ownerRecord, error) {
	substitute, err := readFences(source, clusterID)
	substitute.isSubstitute, substitute.isAbsent, substitute.IsUnowned = true, isAbsent, isAbsent
	if err != nil || substitute.isAbsent || substitute.Successor != (keyspace.ClusterID{}) {
		return substitute, err
	}
	backups, err := readBackups(source, clusterID)
	for _, backup := range backups {
		// A late put of a history that a rebuild has replaced may be the last one.
		if backup.RebuildCount >= substitute.RebuildCount && backup.Token.Sequence > substitute.Token.Sequence {
			substitute.Token, substitute.NodeID, substitute.Address = backup.Token, backup.NodeID, backup.Address
			substitute.RebuildCount, substitute.Positions, substitute.LastLeases = backup.RebuildCount, backup.Positions, backup.LastLeases
		}
	}
	// That fence is never deleted, so a backup of a later token overrides it.
	substitute.IsUnowned = substitute.hasUnownedFence && !substitute.hasToken()
	return substitute, err
}

// readFences returns a record that holds only the cluster's fences.
func readFences(source recordSource, clusterID keyspace.ClusterID) (fences ownerRecord, _ error) {
	names, err := listNameSuffixes(source, GetFencePrefix(clusterID))
	for _, name := range names {
		fences.addFence(name)
	}
	return fences, err
}

// listNameSuffixes returns what follows prefix in the names of its objects. After an error, the list is incomplete.
func listNameSuffixes(source recordSource, prefix string) (suffixes []string, _ error) {
	objects, err := listObjects(source, prefix)
	for _, object := range objects {
		suffixes = append(suffixes, strings.TrimPrefix(object.Name, prefix))
	}
	return suffixes, err
}

func listObjects(source recordSource, prefix string) (objects []objstore.ObjectInfo, _ error) {
	for token := ""; ; {
		page, nextToken, err := source.listPage(prefix, token)
		objects = append(objects, page...)
		if token = nextToken; err != nil || token == "" {
			return objects, err
		}
	}
}

// clientSource reports damage only if the object's attributes agree with the body, so its caller may replace the object.
type clientSource struct {
	objects     *objstore.Client
	priority    objstore.Priority
	getDeadline func() time.Time
}

func (s clientSource) readObject(name string) (ownerRecord, error) {
	request := objstore.ReadRequest{Priority: s.priority, Name: name, Length: -1}
	data, err := s.objects.Read(request, verifyChecksum, s.getDeadline())
	if err != nil {
		return ownerRecord{}, err
	}
	return decodeRecord(data)
}

func (s clientSource) listPage(prefix, token string) ([]objstore.ObjectInfo, string, error) {
	return s.objects.List(s.priority, prefix, token, s.getDeadline())
}

// directSource bypasses the object client, whose limiter and breaker can fail a request to an available bucket.
type directSource struct {
	*Options
	// A request is repeated for retryDuration, and may take timeout in all.
	retryDuration, timeout time.Duration
}

// retryRequest returns the last error of send, which reports whether that error is final.
func (s directSource) retryRequest(send func(deadline time.Time) (isFinal bool, _ error)) error {
	return s.retryWithBackoff(maxRecordRetryDelay, send)
}

func (s directSource) retryWithBackoff(maxDelay time.Duration, send func(deadline time.Time) (isFinal bool, _ error)) error {
	startTime := s.Scheduler.Now()
	getElapsed := func() time.Duration { return s.Scheduler.Now().Sub(startTime).Abs() }
	for delay := minRecordRetryDelay; ; delay = min(2*delay, maxDelay) {
		isFinal, err := send(s.Scheduler.Now().Add(s.timeout - getElapsed()))
		if err == nil || isFinal || errors.Is(err, objstore.ErrNotFound) || getElapsed()+delay >= s.retryDuration {
			return err
		}
		s.Scheduler.Sleep(delay)
	}
}

// readObject reports damage if it got no intact body after a damaged one, since such a bucket is not in an outage.
func (s directSource) readObject(name string) (ownerRecord, error) {
	record, damage, err := s.fetchObject(name, maxRecordRetryDelay)
	if err != nil && damage != nil {
		return ownerRecord{}, damage
	}
	return record, err
}

// renewalSource reports damage only if the last attempt has found it. A failing bucket can end one body early, and
// the requests for the substitute would then take the time that remains of a lease.
type renewalSource struct {
	directSource
	maxRetryDelay time.Duration
}

func (s renewalSource) readObject(name string) (ownerRecord, error) {
	record, _, err := s.fetchObject(name, s.maxRetryDelay)
	return record, err
}

// fetchObject returns the error of the last damaged body, and that of the last attempt.
func (s directSource) fetchObject(name string, maxRetryDelay time.Duration) (record ownerRecord, damage, _ error) {
	var previous []byte
	err := s.retryWithBackoff(maxRetryDelay, func(deadline time.Time) (bool, error) {
		// The first damaged body is fetched again without the backoff of the outage that it may have ended.
		for {
			var body objstore.UnverifiedBody
			err := objstore.ConfirmAbsence(s.Scheduler, deadline, func() (err error) {
				body, err = objstore.ReadOnce(s.ObjectStore, name, deadline)
				return err
			})
			if err != nil {
				return false, err
			}
			var data []byte
			err = body.Verify(func(received []byte) (err error) {
				data = received
				record, err = decodeRecord(received)
				return err
			})
			isFirst, isRepeated := damage == nil, damage != nil && bytes.Equal(data, previous)
			if !objstore.IsDamage(err) {
				return false, err
			}
			if damage, previous = err, data; !isFirst {
				return isRepeated, err
			}
		}
	})
	return record, damage, err
}

func (s directSource) listPage(prefix, token string) (objects []objstore.ObjectInfo, nextToken string, _ error) {
	err := s.retryRequest(func(deadline time.Time) (_ bool, err error) {
		objects, nextToken, err = s.ObjectStore.List(prefix, token, deadline)
		return false, err
	})
	return objects, nextToken, err
}
