package kafkasink

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-grid/tierkv/internal/base/kv"
)

// Config is the part of the configuration file that only the sink has.
type Config struct {
	Topics          []string `yaml:"topics"`
	DeadLetterTopic string   `yaml:"dead_letter_topic"`
	// Prefix is required of every key.
	Prefix   string `yaml:"prefix"`
	TimeZone string `yaml:"time_zone"`
	// Writes are the puts of a record with a value.
	Writes []WriteConfig `yaml:"writes"`
	// TombstoneKeys are the templates of the keys that a record without a value deletes.
	TombstoneKeys     []string `yaml:"tombstone_keys"`
	IgnoresTombstones bool     `yaml:"ignore_tombstones"`
}

// WriteConfig holds the templates of one put.
type WriteConfig struct {
	Key   string  `yaml:"key"`
	Value *string `yaml:"value"`
	// VersionSize, unless it is nil, makes the put newest-wins.
	VersionSize *int `yaml:"if_newer"`
}

func (c *Config) validate() error {
	switch {
	case len(c.Topics) == 0 || slices.Contains(c.Topics, ""):
		return errors.New("topics is empty or has an empty name, expected at least one topic")
	case slices.Contains(c.Topics, c.DeadLetterTopic):
		return fmt.Errorf("dead_letter_topic %q is also in topics, so its records would repeat for ever", c.DeadLetterTopic)
	case len(c.Writes) == 0 || len(c.Writes) > kv.MaxAtomicCount:
		return fmt.Errorf("writes has %d items, expected 1 to %d", len(c.Writes), kv.MaxAtomicCount)
	case len(c.TombstoneKeys) > kv.MaxAtomicCount:
		return fmt.Errorf("tombstone_keys has %d items, expected at most %d", len(c.TombstoneKeys), kv.MaxAtomicCount)
	case len(c.TombstoneKeys) > 0 && c.IgnoresTombstones:
		return errors.New("both tombstone_keys and ignore_tombstones are set, expected at most one")
	}
	return nil
}
