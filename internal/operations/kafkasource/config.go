package kafkasource

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/feedmeta"
)

const (
	defaultCommitInterval = 500 * time.Millisecond
	// maxCommitInterval leaves most of transactionTimeout for the commit.
	maxCommitInterval = 10 * time.Second
	// defaultMaxMessageSize is the default of a broker's message.max.bytes.
	defaultMaxMessageSize          = 1<<20 + 12
	minMessageSize, maxMessageSize = 1 << 10, 32 << 20
)

// Config is the part of the configuration file that only the source has.
type Config struct {
	Feed  string `yaml:"feed"`
	Topic string `yaml:"topic"`
	// Prefix narrows the feed's prefix.
	Prefix string `yaml:"prefix"`
	// Snapshot is where a part without a cursor starts.
	Snapshot       string        `yaml:"from_snapshot"`
	PartCount      int           `yaml:"parts"`
	CursorTopic    string        `yaml:"cursor_topic"`
	CommitInterval time.Duration `yaml:"commit_interval"`
	MaxMessageSize int32         `yaml:"max_message_bytes"`
}

func (c *Config) applyDefaults() {
	c.PartCount = cmp.Or(c.PartCount, 1)
	c.CursorTopic = cmp.Or(c.CursorTopic, c.Topic+"-cursors")
	c.CommitInterval = cmp.Or(c.CommitInterval, defaultCommitInterval)
	c.MaxMessageSize = cmp.Or(c.MaxMessageSize, defaultMaxMessageSize)
}

func (c *Config) validate() error {
	switch {
	case c.Feed == "":
		return errors.New("feed is empty, expected the name of a feed")
	case c.Topic == "":
		return errors.New("topic is empty, expected the name of a topic")
	case c.CursorTopic == c.Topic:
		return fmt.Errorf("topic and cursor_topic are both %q, expected two topics", c.Topic)
	case c.PartCount < 1 || c.PartCount > feedmeta.MaxPartCount:
		return fmt.Errorf("parts is %d, expected 1 to %d", c.PartCount, feedmeta.MaxPartCount)
	case c.CommitInterval < time.Millisecond || c.CommitInterval > maxCommitInterval:
		return fmt.Errorf("commit_interval is %s, expected 1ms to %s", c.CommitInterval, maxCommitInterval)
	case c.MaxMessageSize < minMessageSize || c.MaxMessageSize > maxMessageSize:
		return fmt.Errorf("max_message_bytes is %d, expected %d to %d", c.MaxMessageSize, minMessageSize, maxMessageSize)
	}
	return nil
}
