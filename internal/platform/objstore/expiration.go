package objstore

import (
	"errors"
	"fmt"
	"regexp"
	"time"
)

// expendablePattern matches the objects of a cluster whose expiration loses no stored key: records that are renewed or
// needed for a minute, and the changes of feeds, whose consumers get a gap (I23).
var expendablePattern = regexp.MustCompile(
	`^(nodes/[0-9a-f]{32}/claim-|[0-9a-f]{32}/(owner|probe-|takeover-|changes/))`)

// ExpirationError says that a lifecycle rule will delete an object that is still needed.
type ExpirationError struct {
	Name string
	// Expiration is Attributes.Expiration.
	Expiration string
}

func (e *ExpirationError) Error() string {
	return fmt.Sprintf("a lifecycle rule of the bucket will delete object %s (%s)", e.Name, e.Expiration)
}

// CheckExpiration returns an *ExpirationError if the attributes of the named object announce one.
func (a Attributes) CheckExpiration(name string) error {
	if a.Expiration == "" {
		return nil
	}
	return &ExpirationError{Name: name, Expiration: a.Expiration}
}

// recordExpiration takes the result of a HEAD. Only the announced object itself ends an announcement, since a rule can
// select objects by prefix, size or tag.
func (c *Client) recordExpiration(name string, attributes Attributes, err error) {
	if err != nil {
		return
	}
	announced := c.expiration.Load()
	switch {
	case attributes.Expiration != "" && c.isNeeded(name):
		c.expiration.Store(&ExpirationError{Name: name, Expiration: attributes.Expiration})
	case announced != nil && announced.Name == name:
		c.expiration.CompareAndSwap(announced, nil)
	}
}

func (c *Client) isNeeded(name string) bool {
	if c.options.IsForeign != nil && c.options.IsForeign(name) {
		return false
	}
	return !expendablePattern.MatchString(name)
}

// GetAnnouncedExpiration returns an *ExpirationError from a HEAD that announces the expiration of a needed object, until
// another HEAD of that object does not. Every upload and every check of an object's presence sends one. It does not block.
func (c *Client) GetAnnouncedExpiration() error {
	if announced := c.expiration.Load(); announced != nil {
		return announced
	}
	return nil
}

// RefreshExpiration repeats the HEAD behind GetAnnouncedExpiration, if any. The announcement of an object that no
// longer exists ends, so the caller must examine others.
func (c *Client) RefreshExpiration(priority Priority, deadline time.Time) {
	announced := c.expiration.Load()
	if announced == nil {
		return
	}
	if _, err := c.GetAttributes(priority, announced.Name, deadline); errors.Is(err, ErrNotFound) {
		c.expiration.CompareAndSwap(announced, nil)
	}
}
