package objstore

import (
	"cmp"
	"net/url"
)

// GetEndpoint returns the URL of a store's bucket, without credentials. All stores without one share a constant.
func GetEndpoint(store Store) string {
	if located, hasEndpoint := store.(interface{ GetEndpoint() string }); hasEndpoint {
		return located.GetEndpoint()
	}
	return "memory"
}

// GetEndpoint implements the function GetEndpoint.
func (s *S3) GetEndpoint() string {
	// Validate has parsed the URL.
	endpoint, _ := url.Parse(cmp.Or(s.config.Endpoint, "https://s3.amazonaws.com"))
	endpoint.User = nil
	return endpoint.JoinPath(s.config.Bucket).String()
}

// GetEndpoint implements the function GetEndpoint. The labels of the shards already tie the others to the first.
func (s *Sharded) GetEndpoint() string { return GetEndpoint(s.shards[0]) }
