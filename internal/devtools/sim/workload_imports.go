package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/invariant"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/devtools/history"
	"github.com/curlew-grid/tierkv/internal/routing/importapi"
)

// importedRow is a value that must not be read after any write of its key that started after beginOrder (I21).
type importedRow struct {
	key        string
	value      history.ValueID
	beginOrder int64
}

// runImport records each row as a conditional put with an unknown outcome. Only one runs at a time.
func (c *client) runImport() {
	random, w := c.process.Random(), c.workload
	newClient := func() importapi.Client {
		return importapi.Client{Router: c.router, Deadline: c.getDeadline(drawDuration(random, time.Second, 20*time.Second))}
	}
	options := importapi.Options{Prefix: drawItem[keyspace.Key](random, "m/", "m/", "m/00"), AllowsDeletedKeys: random.IntN(4) > 0}
	w.hasAllowedDeletedKeys = w.hasAllowedDeletedKeys || options.AllowsDeletedKeys
	err := newClient().BeginImport(options)
	if c.coverage["begin import: "+kv.GetStatus(err).String()]++; err == nil {
		var beginOrder int64
		if w.hasAllowedDeletedKeys {
			beginOrder = c.takeInstant().Order
		}
		c.process.Sleep(drawDuration(random, time.Millisecond, 5*time.Second))
		rows := map[string]string{}
		for _, key := range w.keys {
			if strings.HasPrefix(key, string(options.Prefix)) && random.IntN(4) > 0 {
				value := w.addValue(random, 100)
				rows[key], w.importedRows = w.values[value], append(w.importedRows, importedRow{key, value, beginOrder})
				start := c.takeInstant()
				c.recordOperation(key, history.Operation{Start: start, End: start, IsWrite: true, Value: value, Condition: kv.ConditionAbsent, Status: kv.StatusUnknown})
			}
		}
		options.ReplacesUnfinishedRun = true
		options.KeepsOpen = drawBool(random)
		options.Comparison = &importapi.Comparison{}
		err = newClient().RunImport(options, importapi.NewMemoryInput(random.Uint64()|1, rows, 1+random.IntN(20)))
		c.coverage["run import: "+kv.GetStatus(err).String()]++
		// The values are new, and the comparison precedes the load.
		if hidden := options.Comparison.HiddenRows; hidden.CountRows() > int64(len(rows)) || hidden.EqualCount > 0 {
			invariant.Fail("I21", "an import of %d new rows counts the hidden rows %+v", len(rows), hidden)
		}
	}
	// Otherwise the next run continues the import.
	if err == nil && options.KeepsOpen && drawBool(random) {
		_, err = newClient().FinishImport(options.Prefix)
		c.coverage["finish import: "+kv.GetStatus(err).String()]++
	}
	if err != nil && drawBool(random) {
		_, err = newClient().AbortImport(options.Prefix)
		c.coverage["abort import: "+kv.GetStatus(err).String()]++
	}
}

// checkImports adds to linearizability, which lets a conditional put follow a deletion.
func (c *cluster) checkImports() error {
	for _, row := range c.workload.importedRows {
		var firstWrite *history.Operation
		for _, o := range c.workload.history[row.key] {
			if o.IsWrite && o.Status == kv.StatusOK && o.Start.Order > row.beginOrder && (firstWrite == nil || o.End.Order < firstWrite.End.Order) {
				firstWrite = o
			}
		}
		for _, o := range c.workload.history[row.key] {
			if o.IsWrite || o.Value != row.value {
				continue
			}
			// A recovery may return to the imported value.
			if c.coverage["read of an imported value"]++; firstWrite != nil && o.Start.Order > firstWrite.End.Order && !c.scenario.HasRecoveries {
				return fmt.Errorf("an import revived key %q: %v follows %v", row.key, o, firstWrite)
			}
		}
	}
	return nil
}
