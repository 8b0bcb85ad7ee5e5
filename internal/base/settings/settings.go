// Package settings defines the cluster-wide settings, their defaults, and
// their conversion to and from text. The system range replicates one Settings
// value and every node caches it.
package settings

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// ErrInvalid marks an unknown setting name or an unacceptable value.
var ErrInvalid = errors.New("invalid setting")

// MinDiskLimit is the smallest disk limit, in bytes, that an operator may set.
const MinDiskLimit = 256 << 20

// MinSlowRequestThreshold is the least value of slow_request_threshold.
const MinSlowRequestThreshold = 10 * time.Millisecond

const (
	defaultFeedRetention        = 48 * time.Hour
	defaultSlowRequestThreshold = 500 * time.Millisecond

	defaultPurgeAge       = 180 * 24 * time.Hour
	defaultRecoveryPoints = 24
	// maxRecoveryPoints bounds the system state, and the reads of a collection cycle.
	maxRecoveryPoints = 1000
)

// Settings holds every cluster-wide setting. Sizes are bytes and rates are per
// second. The definitions table documents each field.
type Settings struct {
	Replicas       int           `cbor:"1,keyasint"`
	DiskLimit      int64         `cbor:"2,keyasint"`
	BlockCacheSize int64         `cbor:"3,keyasint"`
	HotRetention   time.Duration `cbor:"4,keyasint"`
	UploadSize     int64         `cbor:"5,keyasint"`
	UploadAge      time.Duration `cbor:"6,keyasint"`
	GCInterval     time.Duration `cbor:"7,keyasint"`
	GCGrace        time.Duration `cbor:"8,keyasint"`
	GCPaused       bool          `cbor:"9,keyasint"`
	SnapshotRate   int64         `cbor:"10,keyasint"`
	RepairDelay    time.Duration `cbor:"11,keyasint"`
	HedgeReads     bool          `cbor:"30,keyasint"`
	WarmReplicas   bool          `cbor:"31,keyasint"`

	MetadataCacheSize int64 `cbor:"32,keyasint,omitempty"`
	// PurgeAge is zero in a cluster that release 1 created: use GetPurgeAge.
	PurgeAge time.Duration `cbor:"40,keyasint,omitempty"`
	// RecoveryPoints is zero in such a cluster too: use GetRecoveryPoints.
	RecoveryPoints int `cbor:"80,keyasint,omitempty"`

	ZoneRepairDelay time.Duration `cbor:"12,keyasint"`
	AutoBalance     bool          `cbor:"13,keyasint"`
	AutoSplit       bool          `cbor:"14,keyasint"`
	SplitSize       int64         `cbor:"15,keyasint"`
	SplitColdSize   int64         `cbor:"16,keyasint"`
	SplitLoad       int           `cbor:"17,keyasint"`
	SplitDelay      time.Duration `cbor:"18,keyasint"`
	AutoMerge       bool          `cbor:"19,keyasint"`
	MergeDelay      time.Duration `cbor:"20,keyasint"`

	// FeedRetention is zero by default: use GetFeedRetention.
	FeedRetention time.Duration `cbor:"60,keyasint,omitempty" since:"4"`
	// SlowRequestThreshold is zero by default: use GetSlowRequestThreshold.
	SlowRequestThreshold time.Duration `cbor:"50,keyasint,omitempty" since:"4"`
}

// GetDefaults returns the settings of a new cluster.
func GetDefaults() Settings {
	return Settings{
		Replicas:        3,
		HedgeReads:      true,
		WarmReplicas:    true,
		BlockCacheSize:  128 << 20,
		HotRetention:    24 * time.Hour,
		UploadSize:      64 << 20,
		UploadAge:       6 * time.Hour,
		GCInterval:      time.Hour,
		GCGrace:         10 * time.Minute,
		PurgeAge:        defaultPurgeAge,
		RecoveryPoints:  defaultRecoveryPoints,
		SnapshotRate:    64 << 20,
		RepairDelay:     5 * time.Minute,
		ZoneRepairDelay: 30 * time.Minute,
		AutoBalance:     true,
		AutoSplit:       true,
		SplitSize:       512 << 20,
		SplitColdSize:   128 << 30,
		SplitLoad:       2500,
		SplitDelay:      10 * time.Second,
		AutoMerge:       true,
		MergeDelay:      10 * time.Minute,
	}
}

// GetPurgeAge returns the setting purge_age.
func (s Settings) GetPurgeAge() time.Duration { return cmp.Or(s.PurgeAge, defaultPurgeAge) }

// GetRecoveryPoints returns the setting recovery_points.
func (s Settings) GetRecoveryPoints() int { return cmp.Or(s.RecoveryPoints, defaultRecoveryPoints) }

// GetFeedRetention returns the setting feed_retention.
func (s *Settings) GetFeedRetention() time.Duration {
	return cmp.Or(s.FeedRetention, defaultFeedRetention)
}

// GetSlowRequestThreshold returns the setting slow_request_threshold.
func (s *Settings) GetSlowRequestThreshold() time.Duration {
	return cmp.Or(s.SlowRequestThreshold, defaultSlowRequestThreshold)
}

// Assignment gives one setting a value in text form.
type Assignment struct {
	Name  string `cbor:"1,keyasint" json:"name"`
	Value string `cbor:"2,keyasint" json:"value"`
}

// ParseAssignments parses and validates NAME=VALUE arguments.
func ParseAssignments(arguments []string) ([]Assignment, error) {
	assignments := make([]Assignment, 0, len(arguments))
	for _, argument := range arguments {
		name, value, hasValue := strings.Cut(argument, "=")
		if !hasValue {
			return nil, fmt.Errorf("%w: %q is not of the form NAME=VALUE", ErrInvalid, argument)
		}
		assignments = append(assignments, Assignment{Name: strings.TrimSpace(name), Value: value})
	}
	if _, err := GetDefaults().ApplyAssignments(assignments); err != nil {
		return nil, err
	}
	return assignments, nil
}

// ApplyAssignments returns a copy of s with all assignments applied in order.
func (s Settings) ApplyAssignments(assignments []Assignment) (Settings, error) {
	for _, assignment := range assignments {
		if err := s.Set(assignment.Name, assignment.Value); err != nil {
			return Settings{}, err
		}
	}
	return s, nil
}

// Set parses text and stores it in the named setting. An error wraps
// ErrInvalid and leaves s unchanged.
func (s *Settings) Set(name, text string) error {
	definition, err := findDefinition(name)
	if err != nil {
		return err
	}
	if err := definition.field.parse(s, strings.TrimSpace(text)); err != nil {
		return fmt.Errorf("%w: %s=%q: %w", ErrInvalid, name, text, err)
	}
	return nil
}

// Get returns the named setting in the text form that Set accepts.
func (s Settings) Get(name string) (string, error) {
	definition, err := findDefinition(name)
	if err != nil {
		return "", err
	}
	return definition.field.format(&s), nil
}

// Entry describes one setting and its value.
type Entry struct {
	Name        string `json:"name"`
	Value       string `json:"value"`
	Default     string `json:"default"`
	Description string `json:"description"`
}

// ListEntries returns every setting in documentation order.
func (s Settings) ListEntries() []Entry {
	defaults := GetDefaults()
	entries := make([]Entry, len(definitions))
	for i, definition := range definitions {
		entries[i] = Entry{
			Name:        definition.name,
			Value:       definition.field.format(&s),
			Default:     definition.field.format(&defaults),
			Description: definition.description,
		}
	}
	return entries
}

// ListAssignments returns every setting as text, which does not depend on the layout of Settings.
// It leaves out a setting that the previous release lacks and that has its default value.
func (s Settings) ListAssignments() (assignments []Assignment) {
	for _, entry := range s.ListEntries() {
		if entry.Value != entry.Default || slices.Contains(previousNames, entry.Name) {
			assignments = append(assignments, Assignment{Name: entry.Name, Value: entry.Value})
		}
	}
	return assignments
}

func findDefinition(name string) (definition, error) {
	names := make([]string, len(definitions))
	for i, candidate := range definitions {
		if candidate.name == name {
			return candidate, nil
		}
		names[i] = candidate.name
	}
	return definition{}, fmt.Errorf("%w: unknown name %q; the settings are %s", ErrInvalid, name, strings.Join(names, ", "))
}
