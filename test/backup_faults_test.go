//go:build linux

package test

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/checker"
)

const (
	backupPause        = time.Second
	backupTimeout      = 30 * time.Second
	checkedBackupCount = 5
	// stoppedEarlyExitCode is the only failure that a fault may cause, since none damages an object.
	stoppedEarlyExitCode = 3
)

type timedBackup struct {
	output             string
	startTime, endTime time.Time
}

func (b timedBackup) getDuration() time.Duration { return b.endTime.Sub(b.startTime) }

// backupSeries takes one backup after another into one location.
type backupSeries struct {
	source       *testCluster
	url          string
	finished     []timedBackup
	stoppedCount int
}

func TestBackupsAreConsistentUnderFaults(t *testing.T) {
	if !*isFullSize {
		t.Skip("needs -full, because it repeats TestPromisesHoldUnderFaults and then starts more clusters")
	}
	c := startFaultCluster(t)
	c.checkUnderFaults(&backupSeries{source: c, url: "file://" + t.TempDir()})
}

func (s *backupSeries) addToRun(options *checker.Options) {
	injectFaults := options.InjectFaults
	options.InjectFaults = func(ctx context.Context, workload *checker.Workload) error {
		running, stop := context.WithCancel(ctx)
		var backups sync.WaitGroup
		defer backups.Wait()
		defer stop()
		backups.Go(func() { s.createBackups(running) })
		return injectFaults(ctx, workload)
	}
	options.RecordBackups = s.recordSlowestBackups
}

func (s *backupSeries) createBackups(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(backupPause) {
		startTime := time.Now()
		switch result := s.source.tryCommand("backup", "create", "--to", s.url, "--timeout", backupTimeout.String(), "--json"); result.exitCode {
		case 0:
			s.finished = append(s.finished, timedBackup{result.output, startTime, time.Now()})
		case stoppedEarlyExitCode:
			s.stoppedCount++
		default:
			s.source.t.Errorf("backup create exited with %d, expected 0 or %d:\n%s", result.exitCode, stoppedEarlyExitCode, result.errorOutput)
		}
	}
}

// recordSlowestBackups restores the backups that the faults delayed most, each into a new cluster.
func (s *backupSeries) recordSlowestBackups(workload *checker.Workload) {
	t := s.source.t
	t.Logf("%d backups finished and %d stopped early", len(s.finished), s.stoppedCount)
	if len(s.finished) == 0 {
		t.Error("no backup finished")
	}
	slices.SortFunc(s.finished, func(a, b timedBackup) int { return cmp.Compare(b.getDuration(), a.getDuration()) })
	for _, created := range s.finished[:min(len(s.finished), checkedBackupCount)] {
		target := startAdditionalCluster(t, clusterOptions{})
		report := decodeJSON[backupReport](t, created.output)
		target.runCommand("restore", "--from", s.url, "--backup", report.ID)
		requireNoError(t, workload.RecordBackup(newOperationContext(t), target.client, created.startTime, created.endTime, report.IsInstant))
		target.Kill()
	}
}
