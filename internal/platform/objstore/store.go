// Package objstore reaches the bucket that holds cold data. A Store makes single attempts against S3 or memory;
// a Client adds a node's request limits, retries, hedging and upload verification.
package objstore

import (
	"crypto/md5"
	"encoding/hex"
	"errors"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/codec"
)

var (
	// ErrNotFound is wrapped by the error for an object that does not exist.
	ErrNotFound = errors.New("object not found")
	// ErrTruncated is wrapped by the error for a read past the end of an object.
	ErrTruncated = errors.New("object is shorter than the requested extent")
	// ErrThrottled is wrapped by the error for a request that the store refused for its rate.
	ErrThrottled = errors.New("object store throttled the request")
	// ErrConflict is wrapped by the error for a conditional put that found another version.
	ErrConflict = errors.New("object does not have the expected version")
	// ErrMisconfigured is wrapped by the error for a wrong bucket, region, storage class or credentials. A retry does not help.
	ErrMisconfigured = errors.New("object store is misconfigured")
)

// MaxDeleteCount is the most names that one Store.Delete call takes.
const MaxDeleteCount = 1000

// ObjectInfo describes a listed object.
type ObjectInfo struct {
	Name string
	Size int64
}

// Version is the store's opaque identifier of one content of an object: its ETag.
type Version string

// VersionAbsent is the version of an object that does not exist.
const VersionAbsent Version = ""

// Attributes describes a stored object.
type Attributes struct {
	Size    int64
	Version Version
	// Checksum is the CRC-32C of the content. Not every S3-compatible server reports it.
	Checksum    uint32
	HasChecksum bool
	// HasMD5Version is set if the server has shown that its versions are MD5 digests. Their form does not show it.
	HasMD5Version bool
	// IsVersioned means that the bucket had versioning when the object was written, so a deletion keeps its bytes.
	IsVersioned bool
	// Expiration, unless it is empty, is the server's announcement that a lifecycle rule will delete the object.
	Expiration string
	// ServerTime is the server's clock at the response, rounded down to a second, or zero if it sent none.
	ServerTime time.Time
}

// ContradictsBody reports whether body is provably not the whole content of the object.
func (a Attributes) ContradictsBody(body []byte) bool {
	if a.Size != int64(len(body)) {
		return true
	} else if a.HasChecksum {
		return a.Checksum != codec.ComputeChecksum(body)
	}
	return a.HasMD5Version && !a.Version.isDigestOf(body)
}

// ConfirmsBody reports whether body is provably the whole content of the object.
func (a Attributes) ConfirmsBody(body []byte) bool {
	return a.Size == int64(len(body)) && (a.HasChecksum && a.Checksum == codec.ComputeChecksum(body) || a.Version.isDigestOf(body))
}

func (v Version) isDigestOf(body []byte) bool {
	digest := md5.Sum(body)
	return strings.EqualFold(strings.Trim(string(v), `"`), hex.EncodeToString(digest[:]))
}

// Store makes single attempts, each bounded by its deadline. A failed Put may still land. Methods are thread-safe and block.
// They do not use data after they return.
type Store interface {
	Put(name string, data []byte, deadline time.Time) error
	// PutIfVersion is Put with the condition that the object has the expected version when the request lands.
	PutIfVersion(name string, data []byte, expected Version, deadline time.Time) error
	// Get returns length bytes from offset, or the rest of the object if length is negative. The bytes are not verified.
	Get(name string, offset, length int64, deadline time.Time) ([]byte, error)
	GetAttributes(name string, deadline time.Time) (Attributes, error)
	// List returns one page of the objects with the prefix. token is empty for the first page; nextToken is empty after the last.
	List(prefix, token string, deadline time.Time) (objects []ObjectInfo, nextToken string, err error)
	// Delete removes up to MaxDeleteCount objects and fails unless all are gone.
	Delete(names []string, deadline time.Time) error
}

// Operation is a kind of request.
type Operation uint8

// OperationHead is GetAttributes.
const (
	OperationPut Operation = iota
	OperationGet
	OperationHead
	OperationList
	OperationDelete
	operationCount
)

// String returns the name that metrics and errors use.
func (o Operation) String() string { return [...]string{"put", "get", "head", "list", "delete"}[o] }
