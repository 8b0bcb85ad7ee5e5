// Command tierkv-check records traffic against a running test cluster, while someone else injects faults, and checks
// the record against the promises in docs/guarantees.md.
//
// It prints its counts as JSON. The exit code is 0 if every check passed, 1 if not, and 2 for invalid usage.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/curlew-grid/tierkv/internal/devtools/checker"
)

func main() {
	options := checker.Options{Progress: os.Stderr}
	endpoints := flag.String("endpoints", "", "comma-separated `addresses` of the nodes of a cluster that holds no real data (required)")
	flag.DurationVar(&options.Duration, "duration", time.Minute, "length of the recorded load; end the faults before it does")
	flag.IntVar(&options.MeterRate, "meter-rate", 5000, "`puts` per second of the smart-meter job that runs beside it")
	flag.Uint64Var(&options.Seed, "seed", 1, "`seed` of the clients' choices")
	flag.StringVar(&options.HistoryPath, "history", "", "write every operation to this gzip `file`")
	flag.Parse()
	if *endpoints == "" || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	options.Endpoints = strings.Split(*endpoints, ",")

	report, err := checker.Run(context.Background(), options)
	if err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(report)); err != nil {
		fmt.Fprintln(os.Stderr, "FAILED:", err)
		os.Exit(1)
	}
	fmt.Fprintln(os.Stderr, "passed")
}
