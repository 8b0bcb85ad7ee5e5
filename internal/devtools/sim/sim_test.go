package sim

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"

	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func TestSeedsKeepPromises(t *testing.T) {
	seedCount := testcheck.LimitSeedCount(8)
	for seed := uint64(1); seed <= seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if result := Run(Options{Seed: seed}); result.Err != nil {
				t.Error(result.FormatFailure())
			}
		})
	}
}

// A replay logs and a batch does not, so logging must not change the trace either.
func TestOneSeedGivesOneTrace(t *testing.T) {
	testcheck.SkipUnlessLong(t)
	testcheck.SkipSimulationUnderRace(t)
	t.Parallel()
	const seed = 9
	var firstLog, secondLog bytes.Buffer
	first := Run(Options{Seed: seed, Log: &firstLog, LogLevel: slog.LevelDebug})
	second := Run(Options{Seed: seed, Log: &secondLog, LogLevel: slog.LevelDebug})
	silent := Run(Options{Seed: seed})
	if first.TraceHash != second.TraceHash || first.TraceHash != silent.TraceHash {
		t.Errorf("seed %d gave traces %x, %x and %x", seed, first.TraceHash, second.TraceHash, silent.TraceHash)
	}
	if firstLog.Len() == 0 || !bytes.Equal(firstLog.Bytes(), secondLog.Bytes()) {
		t.Errorf("seed %d gave different logs, of %d and %d bytes", seed, firstLog.Len(), secondLog.Len())
	}
}
