package bench

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

const (
	recordingVersion = 1
	// maxRecordingBytes bounds the decompressed size. The longest schedule needs a tenth of it.
	maxRecordingBytes = 1 << 30
)

// RunDescription is what all load machines of a scheduled run have in common.
type RunDescription struct {
	DataSet
	Seed                  uint64   `json:"seed"`
	StartUnixMilliseconds int64    `json:"start_unix_ms"`
	Schedule              Schedule `json:"schedule"`
}

// Recording holds what one load machine measured, with whole histograms so that percentiles can be combined exactly.
type Recording struct {
	Version       int               `json:"version"`
	Run           RunDescription    `json:"run"`
	Share         Share             `json:"share"`
	Seconds       []secondRecording `json:"seconds"`
	Phases        []phaseRecording  `json:"phases"`
	ReadBackCount int64             `json:"read_back"`
	Failures
}

// histogramBuckets holds a histogram's nonempty buckets, as pairs of microseconds and count.
type histogramBuckets [][2]int64

type secondRecording struct {
	Puts              histogramBuckets `json:"puts"`
	AcknowledgedCount int64            `json:"acknowledged"`
	FailedCount       int64            `json:"failed"`
	WorstStall        time.Duration    `json:"worst_stall_ns"`
}

type phaseRecording struct {
	Distributions  [measurementCount]histogramBuckets `json:"distributions"`
	UnsentPutCount int64                              `json:"unsent_puts"`
	GeneratorCores float64                            `json:"generator_cores"`
	// LocalBytes and RemoteBytes are those of the frames to and from the share's zone and the others.
	LocalBytes  int64 `json:"local_bytes,omitempty"`
	RemoteBytes int64 `json:"remote_bytes,omitempty"`
	// Only the leading share records the fields below.
	SplitCount int64           `json:"splits"`
	MergeCount int64           `json:"merges"`
	Servers    ServerReport    `json:"servers"`
	Samples    []ClusterSample `json:"samples"`
}

func (h histogram) exportBuckets() (buckets histogramBuckets) {
	for _, bar := range h.Distribution() {
		if bar.Count > 0 {
			buckets = append(buckets, [2]int64{bar.From, bar.Count})
		}
	}
	return buckets
}

func (h histogram) addBuckets(buckets histogramBuckets) {
	for _, bucket := range buckets {
		_ = h.RecordValues(min(max(bucket[0], 0), maxRecordedLatency.Microseconds()), max(bucket[1], 0)) // The value is clamped to the range.
	}
}

func exportSeconds(seconds []secondRecord) []secondRecording {
	exported := make([]secondRecording, len(seconds))
	for index, second := range seconds {
		exported[index] = secondRecording{second.puts.exportBuckets(), second.acknowledgedCount, second.failedCount, second.worstStall}
	}
	return exported
}

// WriteRecording writes JSON compressed by gzip, which adds a checksum.
func WriteRecording(output io.Writer, recording *Recording) error {
	compressor := gzip.NewWriter(output)
	return errors.Join(json.NewEncoder(compressor).Encode(recording), compressor.Close())
}

// ReadRecording reads and validates the output of WriteRecording.
func ReadRecording(input io.Reader) (*Recording, error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(decompressor, maxRecordingBytes))
	if err != nil {
		return nil, err
	}
	return parseRecording(data)
}

func parseRecording(data []byte) (*Recording, error) {
	r := &Recording{}
	if err := json.Unmarshal(data, r); err != nil {
		return nil, err
	}
	if r.Version != recordingVersion {
		return nil, fmt.Errorf("recording has version %d, expected %d", r.Version, recordingVersion)
	}
	_, shareErr := ParseShare(r.Share.String())
	if err := errors.Join(shareErr, r.Run.Schedule.validatePhases()); err != nil {
		return nil, err
	}
	if len(r.Phases) != len(r.Run.Schedule) || time.Duration(len(r.Seconds))*time.Second != r.Run.Schedule.getDuration() {
		return nil, fmt.Errorf("recording has %d phases and %d seconds, which differs from its schedule", len(r.Phases), len(r.Seconds))
	}
	return r, nil
}
