// Package export writes the rows of a named snapshot as files.
//
// The snapshot and the options determine the partitions, so processes share nothing but the destination. A partition's
// record follows its files, and the manifest follows all records. Every write is atomic and may be repeated.
package export

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/rowformat"
	"github.com/curlew-grid/tierkv/internal/base/snapshotmeta"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
	"github.com/curlew-grid/tierkv/internal/platform/sched"
)

// Spark and Arrow skip the names that start with an underscore when they read a directory.
const (
	ManifestName      = "_manifest.json"
	progressDirectory = "_progress"
	filePrefix        = "part-"
	recordConcurrency = 64
)

// Destination has the methods of backup.Location that an export needs. The root directory is "".
type Destination interface {
	ListFiles(directory string) (map[string]int64, error)
	ReadFile(name string, size int64, verify func([]byte) error) ([]byte, error)
	WriteFile(name string, data []byte) error
	DeleteFiles(directory string, names []string) error
}

// Options describes an export, and one process's part of it.
type Options struct {
	Destination Destination
	Encoding    rowformat.Options
	Query       snapshotmeta.Query
	// A file ends soon after FileSize bytes.
	FileSize int64
	// The process writes the partitions whose index modulo PartCount is PartIndex.
	PartIndex, PartCount int
	Concurrency          int
}

// File describes a data file. Checksum is its CRC-32C in hexadecimal.
type File struct {
	Name     string `json:"name"`
	RowCount int64  `json:"rows"`
	Bytes    int64  `json:"bytes"`
	Checksum string `json:"crc32c"`
}

// Manifest lists the files of a complete export, in key order.
type Manifest struct {
	Snapshot   string    `json:"snapshot"`
	SnapshotID string    `json:"snapshot_id"`
	ClusterID  string    `json:"cluster_id"`
	Time       time.Time `json:"time"`
	rowformat.Options
	RowCount int64  `json:"rows"`
	Bytes    int64  `json:"bytes"`
	Files    []File `json:"files"`
}

// Progress counts the work of one part, with that of its earlier runs.
type Progress struct {
	PartitionCount        int   `json:"partitions"`
	DonePartitionCount    int   `json:"done_partitions"`
	ResumedPartitionCount int   `json:"resumed_partitions"`
	FileCount             int64 `json:"files"`
	RowCount              int64 `json:"rows"`
	Bytes                 int64 `json:"bytes"`
}

// Report is the result of a part.
type Report struct {
	Progress
	// IsComplete is set if all parts have finished, and the manifest is stored.
	IsComplete bool `json:"complete"`
}

// Exporter runs one part once.
type Exporter struct {
	scheduler sched.Scheduler
	source    Source
	options   Options
	plan      plan
	// failure is the first error, which ends all partitions.
	failure atomic.Pointer[error]

	partitionCount, doneCount, resumedCount, fileCount, rowCount, byteCount atomic.Int64
}

// NewExporter requires valid options.
func NewExporter(scheduler sched.Scheduler, options Options) *Exporter {
	return &Exporter{scheduler: scheduler, options: options}
}

// GetProgress may be called during RunExport.
func (e *Exporter) GetProgress() Progress {
	return Progress{
		PartitionCount: int(e.partitionCount.Load()), DonePartitionCount: int(e.doneCount.Load()), ResumedPartitionCount: int(e.resumedCount.Load()),
		FileCount: e.fileCount.Load(), RowCount: e.rowCount.Load(), Bytes: e.byteCount.Load(),
	}
}

// CancelExport makes RunExport return cause, unless it has already failed.
func (e *Exporter) CancelExport(cause error) { e.failure.CompareAndSwap(nil, &cause) }

func (e *Exporter) getFailure() error {
	if failure := e.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// RunExport writes the part's unfinished partitions, and then the manifest if no other part has any.
func (e *Exporter) RunExport(source Source) (report Report, err error) {
	e.source = source
	if e.plan, err = createPlan(e.source, e.options); err != nil {
		return report, err
	}
	fileSizes, err := e.claimDestination()
	if err != nil {
		return report, err
	}
	var indexes []int
	for index := e.options.PartIndex; index < len(e.plan.partitions); index += e.options.PartCount {
		indexes = append(indexes, index)
	}
	e.partitionCount.Store(int64(len(indexes)))
	records, err := e.readRecords(indexes, fileSizes)
	if err != nil {
		return report, err
	}
	if _, hasManifest := fileSizes[ManifestName]; hasManifest && slices.Contains(records, nil) {
		if err := e.options.Destination.DeleteFiles("", []string{ManifestName}); err != nil {
			return report, err
		}
	}
	_ = sched.RunParallel(e.scheduler, len(indexes), e.options.Concurrency, func(i int) error {
		if records[i] != nil {
			e.countResumed(records[i])
		} else if e.getFailure() != nil {
			return nil
		} else if err := e.writePartition(indexes[i], fileSizes); err != nil {
			e.CancelExport(err)
			return nil
		}
		e.doneCount.Add(1)
		return nil
	})
	if err = e.getFailure(); err == nil {
		report.IsComplete, err = e.writeManifest()
	}
	report.Progress = e.GetProgress()
	return report, err
}

func (e *Exporter) countResumed(record *partitionRecord) {
	e.resumedCount.Add(1)
	for _, file := range record.Files {
		e.fileCount.Add(1)
		e.rowCount.Add(file.RowCount)
		e.byteCount.Add(file.Bytes)
	}
}

// partitionRecord marks a partition as finished.
type partitionRecord struct {
	PlanID string `json:"plan"`
	Files  []File `json:"files"`
}

func getRecordName(partitionIndex int) string { return fmt.Sprintf("%05d", partitionIndex) }

// readRecords returns nil for a partition whose record is missing or damaged, or whose files differ from fileSizes.
func (e *Exporter) readRecords(indexes []int, fileSizes map[string]int64) ([]*partitionRecord, error) {
	recordSizes, err := e.options.Destination.ListFiles(progressDirectory)
	if err != nil {
		return nil, err
	}
	records := make([]*partitionRecord, len(indexes))
	return records, sched.RunParallel(e.scheduler, len(indexes), recordConcurrency, func(i int) error {
		name := getRecordName(indexes[i])
		if recordSizes[name] == 0 {
			return nil
		}
		data, err := e.options.Destination.ReadFile(progressDirectory+"/"+name, recordSizes[name], func([]byte) error { return nil })
		if err != nil && !objstore.IsDamage(err) {
			return err
		}
		isMissing := func(file File) bool { return fileSizes[file.Name] != file.Bytes }
		if record := new(partitionRecord); json.Unmarshal(data, record) == nil && record.PlanID == e.plan.id && !slices.ContainsFunc(record.Files, isMissing) {
			records[i] = record
		}
		return nil
	})
}

// writeManifest lists the destination after the part's last write, so the last part to finish finds all records.
func (e *Exporter) writeManifest() (isComplete bool, _ error) {
	fileSizes, err := e.options.Destination.ListFiles("")
	if err != nil {
		return false, err
	}
	indexes := make([]int, len(e.plan.partitions))
	for index := range indexes {
		indexes[index] = index
	}
	records, err := e.readRecords(indexes, fileSizes)
	if err != nil {
		return false, err
	}
	files := []File{}
	for index, record := range records {
		if record != nil {
			files = append(files, record.Files...)
		} else if index%e.options.PartCount == e.options.PartIndex {
			return false, errors.New("the destination does not list all files that were written; run the export again")
		}
	}
	if slices.Contains(records, nil) {
		return false, nil
	}
	if len(files) == 0 {
		// A query of a directory without files would fail, instead of finding no rows.
		file, err := e.newFileWriter().storeFile(e.getFileName(0, 0))
		if files = append(files, file); err != nil {
			return false, err
		}
	}
	err = e.writeJSON(ManifestName, e.newManifest(files))
	return err == nil, err
}

func (e *Exporter) newManifest(files []File) Manifest {
	descriptor := e.source.GetDescriptor()
	manifest := Manifest{
		Snapshot: descriptor.Name, SnapshotID: descriptor.ID.String(), ClusterID: descriptor.ClusterID.String(),
		Time: time.Unix(0, descriptor.CreateTime).UTC(), Options: e.options.Encoding, Files: files,
	}
	for _, file := range files {
		manifest.RowCount, manifest.Bytes = manifest.RowCount+file.RowCount, manifest.Bytes+file.Bytes
	}
	return manifest
}

func (e *Exporter) writeJSON(name string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return e.options.Destination.WriteFile(name, append(data, '\n'))
}
