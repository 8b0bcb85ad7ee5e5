package resp

import (
	"testing"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/testcheck"
)

func TestKnownIssueUnreadableKeysDelayTheNextPart(t *testing.T) {
	testcheck.ExpectFailure(t, isWriteDelayed(t, maxBatchLength), "a write of a healthy key starts only after the timeout of earlier reads")
}

func TestKnownIssueStopCutsPausedPipeline(t *testing.T) {
	testcheck.ExpectTriggeredFailure(t, "a stop ends the connection between two parts of a pipeline", func(isPauseLong bool) bool {
		pause := maxPipelinePause / 2
		if isPauseLong {
			pause = 2 * maxPipelinePause
		}
		replies, _ := runPipelineAtStop(t, pause, encodeWrites(10, 1), encodeWrites(10, 1))
		return len(replies) < 20
	})
}

func TestKnownIssueLongOutageCutsResumedReply(t *testing.T) {
	isCut := isResumedReplyCut(t, resumptionFault{failure: kv.StatusRetry, duration: time.Minute})
	testcheck.ExpectFailure(t, isCut, "the connection ends inside the reply of an MGET")
}
