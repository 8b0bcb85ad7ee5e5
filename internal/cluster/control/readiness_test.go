package control

import (
	"errors"
	"testing"

	"github.com/curlew-grid/tierkv/internal/replication/nodeapi"
)

func TestVerdictOutlastsFailedReports(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		readiness, load := newReadiness(), &nodeapi.NodeLoad{IsAtDiskLimit: isFull}
		readiness.recordReport(1, load, &reportResponse{Redundancy: &redundancy{WeakestNode: 1, WeakestNodeBlockingReason: "deficit"}}, nil)
		for failureCount := 1; failureCount <= 2*missedReportCount; failureCount++ {
			readiness.recordReport(1, load, &reportResponse{}, errors.New("timeout"))
			if err, isExpected := readiness.CheckNode(), isFull || failureCount <= missedReportCount; (err != nil) != isExpected {
				t.Errorf("with IsAtDiskLimit %t, the probe gives %v after %d failed reports", isFull, err, failureCount)
			}
		}
	}
}
