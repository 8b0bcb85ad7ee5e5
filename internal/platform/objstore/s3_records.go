package objstore

import (
	"regexp"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const versionDeletionTimeout = 15 * time.Second

var (
	// recordPattern matches a cluster's small control records. They keep the bucket's default storage class, since
	// others charge a minimum size and duration for each put.
	recordPattern = regexp.MustCompile(`^(nodes/[0-9a-f]{32}/|[0-9a-f]{32}/(owner|probe-|takeover-|published/))`)
	// renewedRecordPattern matches the records that are replaced every few seconds.
	renewedRecordPattern = regexp.MustCompile(`^(nodes/[0-9a-f]{32}/claim-|[0-9a-f]{32}/(owner|probe-))`)
)

// recordVersions maps the name of a renewed record to the version ID of this process's last successful put.
// Servers limit the versions of one object, and a lifecycle rule keeps them for at least a day.
type recordVersions struct{ sync.Map }

func (v *recordVersions) getVersionID(name string) string {
	value, _ := v.Load(name)
	versionID, _ := value.(string)
	return versionID
}

// replaceRecordVersion deletes the version previousID in the background. That version is not the current one, since
// its put had ended before that of storedID began. After a failure, it is left to a lifecycle rule.
func (s *S3) replaceRecordVersion(name, previousID, storedID string) {
	if storedID == "" || storedID == "null" || storedID == previousID || !renewedRecordPattern.MatchString(name) {
		return
	}
	if s.recordVersions.Store(name, storedID); previousID == "" {
		return
	}
	go func() {
		ctx, cancel := newRequestContext(time.Now().Add(versionDeletionTimeout))
		defer cancel()
		_, _ = s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.config.Bucket, Key: &name, VersionId: &previousID})
	}()
}
