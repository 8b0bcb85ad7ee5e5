// Package objstore reaches the bucket that holds cold data.
package objstore

import (
	"errors"
	"time"
)

var (
	// ErrNotFound is wrapped by the error for an object that does not exist.
	ErrNotFound = errors.New("object not found")
	// ErrThrottled is wrapped by the error for a request that the store refused for its rate.
	ErrThrottled = errors.New("object store throttled the request")
)

// ObjectInfo describes a listed object.
type ObjectInfo struct {
	Name string
	Size int64
}

// Store makes single attempts, each bounded by its deadline. A failed Put may still land. Methods are thread-safe and block.
type Store interface {
	Put(name string, data []byte, deadline time.Time) error
	// Get returns length bytes from offset, or the rest of the object if length is negative. The bytes are not verified.
	Get(name string, offset, length int64, deadline time.Time) ([]byte, error)
	// List returns one page of the objects with the prefix. token is empty for the first page; nextToken is empty after the last.
	List(prefix, token string, deadline time.Time) (objects []ObjectInfo, nextToken string, err error)
	// Delete removes up to 1,000 objects and fails unless all are gone.
	Delete(names []string, deadline time.Time) error
}
