package console

import (
	"slices"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/operations/telemetry"
	"github.com/curlew-grid/tierkv/internal/platform/objstore"
)

// Prices are the list prices of S3 Standard in us-east-1, in US dollars.
const (
	month             = 730 * time.Hour
	storageMonthPrice = 0.023 / (1 << 30)
)

var requestPrices = [len(objstore.RequestCounts{})]float64{
	objstore.OperationPut: 0.005 / 1000, objstore.OperationList: 0.005 / 1000, objstore.OperationGet: 0.0004 / 1000, objstore.OperationHead: 0.0004 / 1000,
}

// costJSON is one line of the estimate. It has either a request rate or stored bytes.
type costJSON struct {
	Item           string   `json:"item"`
	Rate           *float64 `json:"rate,omitempty"`
	StoredBytes    int64    `json:"stored_bytes"`
	MonthlyDollars float64  `json:"monthly_dollars"`
}

// selectCostSamples leaves out the partial samples, which would lower the mean, unless there are no others.
func selectCostSamples(history []*clusterSample) (samples []*clusterSample, isPartial bool) {
	if complete := slices.DeleteFunc(slices.Clone(history), (*clusterSample).isPartial); len(complete) > 0 {
		return complete, false
	}
	return history, len(history) > 0
}

// estimateCosts extrapolates the mean request rates of history to a month. coldBytes leaves out garbage that awaits collection.
func estimateCosts(history []*clusterSample, coldBytes int64) (costs []costJSON) {
	var total telemetry.Sample
	for _, sample := range history {
		total.AddSample(&sample.Sample)
	}
	for operation, count := range total.ObjectRequests {
		rate := float64(count) / (float64(max(len(history), 1)) * telemetry.Interval.Seconds())
		costs = append(costs, costJSON{Item: strings.ToUpper(objstore.Operation(operation).String()), Rate: &rate, MonthlyDollars: rate * month.Seconds() * requestPrices[operation]})
	}
	return append(costs, costJSON{Item: "Storage", StoredBytes: coldBytes, MonthlyDollars: float64(coldBytes) * storageMonthPrice})
}
