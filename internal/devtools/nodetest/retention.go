package nodetest

import (
	"time"

	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/expiry"
	"github.com/curlew-grid/tierkv/internal/tiering/retention"
)

// SetRetention sets the rule of a prefix, or deletes it if duration is zero.
func (c *Cluster) SetRetention(prefix keyspace.Key, duration time.Duration) {
	c.t.Helper()
	current, err := retention.GetRules(c.Router, c.GetDeadline())
	c.RequireNoError(err)
	rule := expiry.Rule{Prefix: prefix, Duration: expiry.Duration(duration)}
	change := system.ChangeRetention{Sequence: current.Sequence, Change: rule}
	c.RequireNoError(retention.ChangeRules(c.Router, change, c.GetDeadline()))
}

// ExpectAbsent makes RequireContents expect that keys have no value.
func (c *Cluster) ExpectAbsent(keys ...string) {
	c.deletedKeys = append(c.deletedKeys, keys...)
	for _, key := range keys {
		delete(c.expected, key)
	}
}
