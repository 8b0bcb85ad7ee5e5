package backup

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/platform/admission"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
	"github.com/curlew-grid/tierkv/internal/replication/system"
	"github.com/curlew-grid/tierkv/internal/storage/manifest"
	"github.com/curlew-grid/tierkv/internal/storage/table"
)

const (
	// directCopyCount bounds the objects that one node copies at a time.
	directCopyCount = 4
	// reachTimeout bounds the test of whether a node can use a location.
	reachTimeout = 5 * time.Second
)

// copyDirectly is routed like readObject. It returns false if the location already had an intact copy.
var copyDirectly = kv.NewCommand[directRequest, bool](
	"backup.copy_object", kv.ForClusterAdmin, kv.AuditName, kv.FenceByField("Restore.Sequence"), kv.MetadataMemory)

// copyWithKMSKey is copyDirectly under a name that release 0.3 refuses, since it would ignore BucketAddress.KMSKey.
var copyWithKMSKey = kv.NewCommand[directRequest, bool](
	"backup.copy_with_kms_key", kv.ForClusterAdmin, kv.AuditName, kv.FenceByField("Restore.Sequence"),
	kv.MetadataMemory)

// BucketAddress names a Location in a bucket. It has no endpoint and no credentials: a node uses only its own, so no
// request can make it contact another server.
type BucketAddress struct {
	Bucket       string `cbor:"1,keyasint"`
	Directory    string `cbor:"2,keyasint,omitempty"`
	StorageClass string `cbor:"3,keyasint,omitempty"`
	// KMSKey, if set, replaces the node's own key.
	KMSKey string `cbor:"4,keyasint,omitempty"`
}

func (a BucketAddress) selectCopyMethod() kv.Method[directRequest, bool] {
	if a.KMSKey != "" {
		return copyWithKMSKey
	}
	return copyDirectly
}

// BucketOpener opens another bucket with the node's endpoint and credentials.
type BucketOpener func(bucket, storageClass, kmsKey string) (objstore.Store, error)

type directRequest struct {
	Address BucketAddress `cbor:"1,keyasint"`
	// ProofName is a file with a random name. It tells the location from a bucket of the same name on another server.
	ProofName string               `cbor:"2,keyasint"`
	FileName  string               `cbor:"3,keyasint,omitempty"`
	Object    manifest.ObjectID    `cbor:"4,keyasint"`
	Size      int64                `cbor:"5,keyasint"`
	Tables    map[int64]table.Info `cbor:"6,keyasint"`
	// Restore is active for a copy of FileName into the cluster.
	Restore system.Restore `cbor:"7,keyasint,omitzero"`
	// IsStored says that the location has a copy, which may be damaged.
	IsStored bool `cbor:"8,keyasint,omitempty"`
	// CopyID names the object in the location, in a copy from the cluster.
	CopyID          manifest.ObjectID `cbor:"9,keyasint,omitzero"`
	ChecksAllTables bool              `cbor:"10,keyasint,omitempty"`
}

// directCopier copies objects between the node's bucket and a location.
type directCopier struct {
	service
	openBucket BucketOpener
	memory     *sched.Semaphore
	maxBytes   int64

	// The last location stays open, so that its connections are reused.
	mutex    sync.Mutex
	address  BucketAddress
	location *bucketLocation
}

func (d *directCopier) openLocation(address BucketAddress) (*bucketLocation, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.openBucket == nil {
		return nil, errors.New("the node can open no other bucket")
	}
	if d.location == nil || d.address != address {
		store, err := d.openBucket(address.Bucket, address.StorageClass, address.KMSKey)
		if err != nil {
			return nil, err
		}
		pace := d.Admission.NewTransferPacer(admission.Maintenance)
		d.address, d.location = address, newBucketLocation(d.Scheduler, store, address.Directory, pace)
	}
	if d.location.isSharded {
		return nil, errors.New("the node has several endpoints")
	}
	return d.location, nil
}

func (d *directCopier) serveCopy(_ nodeapi.RangeTarget, request directRequest) (isCopied bool, _ error) {
	if request.Size < 1 || request.Size > maxObjectSize {
		return false, kv.NewError(kv.StatusInvalid, "the object has %d bytes, expected 1 to %d", request.Size, maxObjectSize)
	}
	for offset, info := range request.Tables {
		if err := validateTable(manifest.Table{ObjectSize: request.Size, Offset: offset, Info: info}); err != nil {
			return false, kv.NewError(kv.StatusInvalid, "a table does not fit object %s", request.Object)
		}
	}
	byteCount := min(max(request.Size, d.maxBytes/directCopyCount), d.maxBytes)
	if !d.memory.Acquire(byteCount, d.Scheduler.Now().Add(time.Second)) {
		return false, kv.NewError(kv.StatusRetry, "node %d is copying other objects", d.NodeID)
	}
	defer d.memory.Release(byteCount)
	location, err := d.openLocation(request.Address)
	if err == nil {
		deadline := d.Scheduler.Now().Add(reachTimeout)
		_, err = location.client.GetAttributes(locationPriority, location.prefix+request.ProofName, deadline)
	}
	if err != nil {
		return false, fmt.Errorf("node %d cannot reach the location: %w", d.NodeID, err)
	}
	o := &object{
		id: request.Object, copyID: cmp.Or(request.CopyID, request.Object), size: request.Size,
		tables: request.Tables, checksAllTables: request.ChecksAllTables,
	}
	o.pace = d.Admission.NewTransferPacer(admission.Maintenance)
	if request.Restore.IsActive() {
		return true, d.importObject(location, o, request)
	}
	return d.exportObject(location, o, request.IsStored)
}

func (d *directCopier) importObject(location Location, o *object, request directRequest) error {
	data, err := o.readForRestore(location, request.FileName)
	if err != nil {
		return err
	}
	defer objstore.RecycleBuffer(data)
	return d.storeRestoredObject(request.Restore, o.id, data)
}

func (d *directCopier) exportObject(location Location, o *object, isStored bool) (isCopied bool, _ error) {
	name := getObjectName(d.ClusterID, o)
	if isStored {
		data, err := location.ReadFile(name, o.size, o.verifyContent)
		if objstore.RecycleBuffer(data); !objstore.IsDamage(err) {
			return false, err
		}
	}
	// Transfers of this priority are paced. After an error, the command reads the object itself.
	data, err := d.Objects.Read(objstore.ReadRequest{
		Priority: objstore.PriorityCompaction, Name: d.GetObjectName(o.id), Length: o.size, SkipsAbsenceConfirmation: true,
	}, o.verifyContent, d.getDeadline())
	if err != nil {
		return false, err
	}
	defer objstore.RecycleBuffer(data)
	return true, location.WriteFile(name, data)
}
