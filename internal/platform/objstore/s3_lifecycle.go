package objstore

import (
	"context"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	lifecycleCacheLifetime = 10 * time.Second
	maxExpirationLength    = 400
)

var ruleIDPattern = regexp.MustCompile(`rule-id="([^"]*)"`)

// lifecycleCache holds the last answer to GetBucketLifecycleConfiguration.
type lifecycleCache = atomic.Pointer[lifecycleRules]

type lifecycleRules struct {
	// rules is empty if the request failed, as it does without the optional permission.
	rules    []types.LifecycleRule
	readTime time.Time
}

// getExpiration returns the x-amz-expiration header of an object, or "" if that announces no deletion.
func (s *S3) getExpiration(ctx context.Context, name, header string, isVersioned bool) string {
	// A directory bucket sends "NotImplemented" for every object.
	if !strings.Contains(header, "expiry-date") {
		return ""
	}
	// Some releases of Ceph announce a rule for noncurrent versions on the current one, which that rule never deletes.
	if isVersioned && isFalseAnnouncement(s.getLifecycleRules(ctx), name, header) {
		return ""
	}
	return header[:min(len(header), maxExpirationLength)]
}

func (s *S3) getLifecycleRules(ctx context.Context) []types.LifecycleRule {
	if cached := s.lifecycle.Load(); cached != nil && time.Since(cached.readTime) < lifecycleCacheLifetime {
		return cached.rules
	}
	current := &lifecycleRules{readTime: time.Now()}
	input := &s3.GetBucketLifecycleConfigurationInput{Bucket: &s.config.Bucket}
	if output, err := s.client.GetBucketLifecycleConfiguration(ctx, input); err == nil {
		current.rules = output.Rules
	}
	s.lifecycle.Store(current)
	return current.rules
}

// isFalseAnnouncement reports whether rules include the one that header names, and none that may expire the current
// version of the object.
func isFalseAnnouncement(rules []types.LifecycleRule, name, header string) bool {
	match := ruleIDPattern.FindStringSubmatch(header)
	if match == nil {
		return false
	}
	// Amazon S3 URL-encodes the ID, and other servers do not.
	decodedID, _ := url.QueryUnescape(match[1])
	isNamed := func(rule types.LifecycleRule) bool {
		return rule.ID != nil && (*rule.ID == match[1] || *rule.ID == decodedID)
	}
	mayExpire := func(rule types.LifecycleRule) bool { return mayExpireCurrentVersion(rule, name) }
	return slices.ContainsFunc(rules, isNamed) && !slices.ContainsFunc(rules, mayExpire)
}

// mayExpireCurrentVersion assumes that the object matches the rule's filters on size and tags.
func mayExpireCurrentVersion(rule types.LifecycleRule, name string) bool {
	if rule.Status == types.ExpirationStatusDisabled || rule.Expiration == nil {
		return false
	}
	if aws.ToInt32(rule.Expiration.Days) == 0 && rule.Expiration.Date == nil {
		return false // It removes only delete markers.
	}
	prefix := rule.Prefix //nolint:staticcheck // Rules in the old form still have it.
	if filter := rule.Filter; filter != nil && filter.And != nil {
		prefix = filter.And.Prefix
	} else if filter != nil && filter.Prefix != nil {
		prefix = filter.Prefix
	}
	return strings.HasPrefix(name, aws.ToString(prefix))
}
