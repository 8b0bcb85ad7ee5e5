package gc

import (
	"errors"
	"slices"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/tiering"
)

// A server computes an object's expiration at each request, so a HEAD also shows a rule that is newer than the object.
// Uploads and evictions send one anyway. The samples here find a rule while the cluster is idle.

const (
	// expirationPollInterval is how soon a node notices the removal of a rule.
	expirationPollInterval = 5 * time.Second
	// expirationSampleInterval is far below the day in which Amazon S3 applies a rule.
	expirationSampleInterval = 30 * time.Second
	// maxSampledRangeCount bounds the manifests that one sample reads.
	maxSampledRangeCount = 64
)

// sizeExtremes holds the smallest and the largest of some objects. A rule's filter on size that selects any object
// almost always selects one of these.
type sizeExtremes [2]struct {
	name string
	size int64
}

// addObject calls getName only for a new extreme.
func (e *sizeExtremes) addObject(size int64, getName func() string) {
	if smallest := &e[0]; smallest.name == "" || size < smallest.size {
		smallest.name, smallest.size = getName(), size
	}
	if largest := &e[1]; size > largest.size {
		largest.name, largest.size = getName(), size
	}
}

// findExpiration returns the announced expiration after a HEAD of each of the objects. A failed one finds nothing.
func (c *collector) findExpiration(objects sizeExtremes) error {
	c.Objects.RefreshExpiration(objstore.PriorityCollection, c.getDeadline())
	for _, name := range slices.Compact([]string{objects[0].name, objects[1].name}) {
		if name != "" && c.Objects.GetAnnouncedExpiration() == nil {
			_, _ = c.Objects.ProbeObject(objstore.PriorityCollection, name, c.getDeadline())
		}
	}
	return c.Objects.GetAnnouncedExpiration()
}

// watchExpiration keeps the node's announced expiration current. Without one, only the system leader sends requests.
func (c *collector) watchExpiration() {
	var previous error
	for sinceSample := expirationSampleInterval; ; sinceSample += expirationPollInterval {
		c.Scheduler.Sleep(expirationPollInterval)
		if c.Objects.IsUnavailable() {
			continue
		}
		current := c.Objects.GetAnnouncedExpiration()
		systemReplica, _ := c.Host.GetReplica(keyspace.SystemRangeID)
		published := c.getSystemState().BucketDamage.ExpiringObject
		if systemReplica.IsLeader && published != "" && !c.refreshAttributes(published) {
			continue
		}
		isSampleDue := systemReplica.IsLeader && (sinceSample >= expirationSampleInterval || published != "")
		if current != nil || isSampleDue {
			current = c.findExpiration(c.sampleObjects())
			sinceSample = 0
		}
		if systemReplica.IsLeader {
			c.publishExpiration(published, current)
		}
		if current != nil && previous == nil {
			c.Logger.Error("eviction has stopped", "reason", current)
		} else if current == nil && previous != nil {
			c.Logger.Info("the bucket announces no expiration any more, so eviction resumes")
		}
		previous = current
	}
}

// refreshAttributes sends a HEAD, which updates the announced expiration, and reports whether the bucket has answered.
func (c *collector) refreshAttributes(name string) bool {
	_, err := c.Objects.GetAttributes(objstore.PriorityCollection, name, c.getDeadline())
	return err == nil || errors.Is(err, objstore.ErrNotFound)
}

// publishExpiration keeps system.BucketDamage.ExpiringObject current, since a node forgets an announcement at a restart
// and cannot ask the bucket in an outage.
func (c *collector) publishExpiration(published string, current error) {
	announced, isExpiring := errors.AsType[*objstore.ExpirationError](current)
	if isExpiring == (published != "") {
		return
	}
	change := system.ChangeBucketDamage{ExpiringObject: new("")}
	if isExpiring {
		change.ExpiringObject = &announced.Name
	}
	// The next poll repeats a change that has failed.
	_ = tiering.CommitDamageChange(c.Services, change)
}

// sampleObjects examines the manifests of some local replicas, which differ from call to call.
func (c *collector) sampleObjects() (objects sizeExtremes) {
	replicas := c.Host.ListReplicas()
	defer nodeapi.StatusPool.ClearAndRecycle(replicas)
	first, sampledCount := int(c.Scheduler.Now().Unix()), 0
	for index := 0; index < len(replicas) && sampledCount < maxSampledRangeCount; index++ {
		content := &replicas[(first+index)%len(replicas)].State.Manifest
		if content.GetBytes() > 0 {
			sampledCount++
		}
		for reference := range content.ListReferences() {
			objects.addObject(reference.Table.ObjectSize, func() string { return c.GetObjectName(reference.Table.Object) })
		}
	}
	return objects
}
