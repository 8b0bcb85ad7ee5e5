package tiering

import (
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/rangestate"
	"github.com/curlew-grid/tierkv/internal/storage/changeindex"
	"github.com/curlew-grid/tierkv/internal/tiering/changelog"
	"github.com/curlew-grid/tierkv/internal/tiering/quorumclock"
)

// changeObjectDivisor keeps the memory for an object of changes small beside that for the job's data object.
const changeObjectDivisor = 4

// newChangeUploader returns an uploader whose objects are confirmed with those of the packer, and whose failures end the job.
func (p *packer) newChangeUploader(clocks quorumclock.Readings, descriptors []*keyspace.Descriptor, reportProgress func()) *changelog.Uploader {
	return &changelog.Uploader{UploaderOptions: changelog.UploaderOptions{
		Store: p.Engine, Yielder: p.pacer, ObjectSize: p.options.ObjectSize / changeObjectDivisor,
		NewObjectID: func() changeindex.ObjectID {
			// The time decides when the object is deleted, so one wrong clock must not set it.
			uploadTime, isKnown := p.clock.GetBucketTime()
			for _, descriptor := range descriptors {
				if agreed, isFound := clocks.FindAgreement(descriptor); isFound {
					uploadTime, isKnown = agreed.Latest, true
					break
				}
			}
			if !isKnown && p.err == nil {
				p.err = kv.NewError(kv.StatusRetry, "changes need an upload time, but the nodes' clocks disagree and the bucket's is not known yet")
			}
			return changeindex.ObjectID{UploadTime: max(uploadTime, 0)/1e9 + 1, Random: p.Scheduler.Random().Uint64()}
		},
		PutObject: func(id changeindex.ObjectID, data []byte) {
			var onConfirmed func()
			if int64(len(data)) >= p.options.ObjectSize/changeObjectDivisor {
				onConfirmed = reportProgress
			}
			if p.err == nil {
				p.err = p.putObject(id.GetName(p.ClusterID), data, onConfirmed)
			}
		},
	}}
}

// addChanges sets the ChangeSegments of upload, which was read from view.
func (u *uploader) addChanges(changes *changelog.Uploader, view nodeapi.View, upload *rangestate.CommitUpload) (err error) {
	if upload.ChangeSegments, err = changes.AddRange(view.State, upload.Pairs, view.Hot.GetReferences()); err != nil {
		u.Host.ReportHotError(view.State.Descriptor.ID, err)
	}
	return err
}
