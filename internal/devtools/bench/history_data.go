package bench

import (
	"context"
	"fmt"
	"math"
	"runtime"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-grid/tierkv/client"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/devtools/meterdata"
)

// uploadSizeRatio is the size of each upload relative to the previous one, which resembles the runs of an aged range.
const uploadSizeRatio = 0.6

// historyData is a table of readings in key order. Row i is reading i%readingCount of meter i/readingCount.
type historyData struct {
	meterCount, regionCount, readingCount int
	// rowHashes has the hash of each row's key and value.
	rowHashes []uint32
}

// rowInterval is the rows from first to end, exclusive.
type rowInterval struct{ first, end int }

func hashRow(key, value []byte) uint32 { return uint32(xxh3.HashSeed(value, xxh3.Hash(key))) }

func (d *historyData) getRegion(row int) int {
	return row / d.readingCount * d.regionCount / d.meterCount
}

func (d *historyData) appendKey(key []byte, row int) []byte {
	key = fmt.Appendf(key, "m/%04d/%08d/h/", d.getRegion(row), row/d.readingCount)
	return meterdata.GetTime(row%d.readingCount).AppendFormat(key, "20060102/150405")
}

// getBounds returns a span that holds exactly rows.
func (d *historyData) getBounds(rows rowInterval) (start, end []byte) {
	return d.appendKey(nil, rows.first), append(d.appendKey(nil, rows.end-1), '0')
}

func (d *historyData) getMeterRows(meter int) rowInterval {
	return rowInterval{meter * d.readingCount, (meter + 1) * d.readingCount}
}

// listRegionStarts returns the first possible key of each region, and of one more.
func (d *historyData) listRegionStarts() (keys []keyspace.Key) {
	for region := range d.regionCount + 1 {
		keys = append(keys, keyspace.Key(fmt.Sprintf("m/%04d", region)))
	}
	return keys
}

// loadRows writes all rows in order of time, and tiers them in uploadCount parts.
func (d *historyData) loadRows(ctx context.Context, store *liveCluster, encode meterdata.Encoder, uploadCount int, seed uint64) error {
	d.rowHashes = make([]uint32, d.meterCount*d.readingCount)
	meters := make([]*meterdata.Meter, d.meterCount)
	for index := range meters {
		meters[index] = meterdata.NewMeter(index, seed)
	}
	getUploadStart := func(upload int) int {
		share := (1 - math.Pow(uploadSizeRatio, float64(upload))) / (1 - math.Pow(uploadSizeRatio, float64(uploadCount)))
		return int(share * float64(d.readingCount))
	}
	for upload := range uploadCount {
		writers, writerContext := errgroup.WithContext(ctx)
		writerCount := runtime.GOMAXPROCS(0)
		for writerIndex := range writerCount {
			writers.Go(func() error {
				writer := store.NewWriter(client.WriterOptions{})
				var key, value []byte
				for meter := writerIndex; meter < len(meters); meter += writerCount {
					first := d.getMeterRows(meter).first
					for row, end := first+getUploadStart(upload), first+getUploadStart(upload+1); row < end; row++ {
						reading := meters[meter].GenerateReading()
						key, value = d.appendKey(key[:0], row), encode(value[:0], &reading)
						d.rowHashes[row] = hashRow(key, value)
						if err := writer.Put(writerContext, key, value, 0); err != nil {
							return err
						}
					}
				}
				return writer.Flush(writerContext)
			})
		}
		if err := writers.Wait(); err != nil {
			return err
		}
		if err := store.TierSpan(ctx, keyspace.UserSpan, true); err != nil {
			return err
		}
	}
	return nil
}

// checkScan compares every entry that scan returns with rows. It returns the errors of scan, and logs wrong answers.
func (d *historyData) checkScan(ctx context.Context, scan scanFunc, rows rowInterval, wrongAnswers *failureLog) error {
	start, end := d.getBounds(rows)
	row := rows.first
	err := scan(ctx, start, end, func(key, value []byte) {
		if row >= rows.end || d.rowHashes[row] != hashRow(key, value) {
			wrongAnswers.addFailure(key, fmt.Errorf("the entry with value %q differs from row %d", value, row))
		}
		row++
	})
	if err == nil && row < rows.end {
		wrongAnswers.addFailure(start, fmt.Errorf("the scan returned %d rows, expected %d", row-rows.first, rows.end-rows.first))
	}
	return err
}
