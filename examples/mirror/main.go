// Command mirror keeps the keys of a feed equal in a second cluster, and prints its lag once a second.
// It can be killed at any time. It deletes the target's other keys under the prefix, so nothing else may write there.
//
//	tierkv feed create standby --prefix m/ --endpoints SOURCE
//	go run ./examples/mirror -source SOURCE -target TARGET -feed standby -prefix m/ -cursor-file standby.cursor
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"iter"
	"log"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/curlew-grid/tierkv/client"
)

// settleTime outlasts the 10 s in which a write without a result can take effect. Such a write, of this process or a
// killed one, could otherwise land after a newer one.
const settleTime = 12 * time.Second

type mirror struct {
	source, target *client.Client
	cursorPath     string
	feedName       string
	prefix         []byte

	writer   *client.Writer
	writeErr atomic.Pointer[error]
}

func main() {
	m := &mirror{}
	var prefix string
	source := addClusterFlags("source", "comma-separated `addresses` of the cluster with the feed")
	target := addClusterFlags("target", "`addresses` of the copy")
	addFlag(&prefix, "prefix", "a `key` that starts with the feed's prefix (default that prefix)")
	addFlag(&m.feedName, "feed", "`name` of the feed")
	addFlag(&m.cursorPath, "cursor-file", "`path` of the file that holds the position")
	if flag.Parse(); source.endpoints == "" || target.endpoints == "" || m.feedName == "" || m.cursorPath == "" || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	ctx := context.Background()
	m.source, m.target, m.prefix = connectCluster(ctx, source), connectCluster(ctx, target), []byte(prefix)
	for {
		err := m.followFeed(ctx)
		if errors.Is(err, client.ErrFeedGap) {
			// An empty cursor file starts a new copy.
			err = errors.Join(err, m.storeCursor(nil))
		} else if !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrOutcomeUnknown) && !errors.Is(err, client.ErrDiskLimit) {
			log.Fatal(err)
		}
		log.Print("starting again: ", err)
	}
}

// addFlag refuses a second value, of which flag.String would keep only the last.
func addFlag(value *string, name, usage string) {
	flag.Func(name, usage, func(text string) error {
		if *value != "" && *value != text {
			return errors.New("the flag is repeated with different values, expected one")
		}
		*value = text
		return nil
	})
}

type clusterFlags struct {
	endpoints, tokenPath string
	config               client.Config
}

func addClusterFlags(name, usage string) *clusterFlags {
	flags := &clusterFlags{}
	addFlag(&flags.endpoints, name, usage)
	addFlag(&flags.config.CAFile, name+"-tls-ca", "PEM `file` of the "+name+"'s certificate authorities; turns on TLS")
	addFlag(&flags.config.CertificateFile, name+"-tls-cert", "PEM `file` of the user's certificate for the "+name)
	addFlag(&flags.config.KeyFile, name+"-tls-key", "PEM `file` of that certificate's private key")
	addFlag(&flags.tokenPath, name+"-token-file", "`file` of the user's token for the "+name)
	return flags
}

func connectCluster(ctx context.Context, flags *clusterFlags) *client.Client {
	config := flags.config
	config.Endpoints = strings.Split(flags.endpoints, ",")
	if flags.tokenPath != "" {
		token, err := os.ReadFile(flags.tokenPath)
		if err != nil {
			log.Fatal(err)
		}
		config.Token = string(token)
	}
	connected, err := client.Connect(ctx, config)
	if err != nil {
		log.Fatal(err)
	}
	return connected
}

// resolvePrefix keeps the copy within the feed, since nothing would update the other keys.
func (m *mirror) resolvePrefix(ctx context.Context) error {
	feeds, err := m.source.ListFeeds(ctx)
	if errors.Is(err, client.ErrPermissionDenied) && len(m.prefix) > 0 {
		// Only an administrator of the cluster can list feeds.
		return nil
	} else if err != nil {
		return fmt.Errorf("find the feed's prefix, which -prefix can supply: %w", err)
	}
	index := slices.IndexFunc(feeds, func(feed client.FeedInfo) bool { return feed.Name == m.feedName })
	if index < 0 {
		return fmt.Errorf("the source has no feed %q", m.feedName)
	} else if len(m.prefix) == 0 {
		m.prefix = feeds[index].Prefix
	} else if !bytes.HasPrefix(m.prefix, feeds[index].Prefix) {
		return fmt.Errorf("-prefix is %q, expected a key that starts with the feed's prefix %q", m.prefix, feeds[index].Prefix)
	}
	return nil
}

// followFeed returns only after an error. It stores a cursor once all changes before it are in the target.
func (m *mirror) followFeed(ctx context.Context) error {
	if err := m.resolvePrefix(ctx); err != nil {
		return err
	}
	cursor, err := os.ReadFile(m.cursorPath)
	if errors.Is(err, fs.ErrNotExist) {
		err = m.storeCursor(nil)
	} else if err == nil {
		time.Sleep(settleTime)
	}
	if err != nil {
		return err
	}
	m.writeErr.Store(nil)
	m.writer = m.target.NewWriter(client.WriterOptions{OnResult: func(result client.WriteResult) {
		if result.Err != nil {
			m.writeErr.CompareAndSwap(nil, &result.Err)
		}
	}})
	defer m.writer.Close()
	options := client.FeedOptions{Cursor: cursor, Prefix: m.prefix, ShouldFollow: true, Consumer: "mirror"}
	if len(cursor) == 0 {
		if options.Cursor, err = m.copySnapshot(ctx, options); err != nil {
			return err
		}
	}
	reader, err := m.source.OpenFeed(ctx, m.feedName, options)
	if err != nil {
		return err
	}
	defer reader.Close()
	for storeTime, changeCount := time.Now(), 0; ; {
		changes, err := reader.ReadBatch(ctx)
		for i := 0; err == nil && i < len(changes); i++ {
			err = m.applyChange(ctx, changes[i])
		}
		if changeCount += len(changes); err == nil && time.Since(storeTime) >= time.Second {
			if err = m.flushWrites(ctx); err == nil {
				fmt.Printf("%d changes, lag %s\n", changeCount, reader.GetLag().Round(time.Millisecond))
				storeTime, err = time.Now(), m.storeCursor(reader.GetCursor())
			}
		}
		if err != nil {
			return err
		}
	}
}

// copySnapshot makes the target equal to a new snapshot, and returns the cursor that continues that.
func (m *mirror) copySnapshot(ctx context.Context, options client.FeedOptions) ([]byte, error) {
	// A killed run may have left its snapshot.
	options.Snapshot = "mirror-" + m.feedName
	if err := m.source.DeleteSnapshot(ctx, options.Snapshot); err != nil && !errors.Is(err, client.ErrNotFound) {
		return nil, err
	}
	if _, err := m.source.CreateSnapshot(ctx, options.Snapshot, client.SnapshotOptions{TTL: 48 * time.Hour, Prefix: m.prefix}); err != nil {
		return nil, err
	}
	reader, err := m.source.OpenFeed(ctx, m.feedName, options)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	snapshot, err := m.source.OpenSnapshot(ctx, options.Snapshot)
	if err != nil {
		return nil, err
	}
	if err := m.copySpan(ctx, snapshot.Scan, client.ScanOptions{Prefix: m.prefix}); err != nil {
		return nil, err
	}
	return reader.GetCursor(), errors.Join(m.storeCursor(reader.GetCursor()), m.source.DeleteSnapshot(ctx, options.Snapshot))
}

func (m *mirror) applyChange(ctx context.Context, change client.Change) error {
	switch {
	case change.Kind == client.ChangePut:
		return m.writer.Put(ctx, change.Key, change.Value, 0)
	case change.Kind == client.ChangeDelete:
		return m.writer.Delete(ctx, change.Key, 0)
	case change.Kind == client.ChangeSpanDeleted && len(change.End) > 0:
		if err := m.flushWrites(ctx); err != nil {
			return err
		}
		return m.target.DeleteRange(ctx, change.Start, change.End)
	default:
		// The source may be ahead of this change. The feed then repeats those writes, so the target still converges.
		return m.copySpan(ctx, m.source.Scan, client.ScanOptions{Start: change.Start, End: change.End})
	}
}

// copySpan writes the differences between the target and what scan returns.
func (m *mirror) copySpan(ctx context.Context, scan func(context.Context, client.ScanOptions) iter.Seq2[client.Entry, error], span client.ScanOptions) error {
	if err := m.flushWrites(ctx); err != nil {
		return err
	}
	readSource, stopSource := iter.Pull2(scan(ctx, span))
	defer stopSource()
	readTarget, stopTarget := iter.Pull2(m.target.Scan(ctx, span))
	defer stopTarget()
	expected, sourceErr, hasExpected := readSource()
	actual, targetErr, hasActual := readTarget()
	var writeErr error
	for (hasExpected || hasActual) && sourceErr == nil && targetErr == nil && writeErr == nil {
		isExtra := hasActual && (!hasExpected || bytes.Compare(actual.Key, expected.Key) < 0)
		isPresent := hasActual && bytes.Equal(actual.Key, expected.Key)
		if isExtra {
			writeErr = m.writer.Delete(ctx, actual.Key, 0)
		} else {
			if !isPresent || !bytes.Equal(actual.Value, expected.Value) {
				writeErr = m.writer.Put(ctx, expected.Key, expected.Value, 0)
			}
			expected, sourceErr, hasExpected = readSource()
		}
		if isExtra || isPresent {
			actual, targetErr, hasActual = readTarget()
		}
	}
	return errors.Join(sourceErr, targetErr, writeErr, m.flushWrites(ctx))
}

func (m *mirror) flushWrites(ctx context.Context) error {
	err := m.writer.Flush(ctx)
	if failure := m.writeErr.Load(); failure != nil {
		return *failure
	}
	return err
}

// storeCursor needs no sync: after a power loss, an older or empty file only repeats work.
func (m *mirror) storeCursor(cursor []byte) error {
	if err := os.WriteFile(m.cursorPath+".tmp", cursor, 0o600); err != nil {
		return err
	}
	return os.Rename(m.cursorPath+".tmp", m.cursorPath)
}
