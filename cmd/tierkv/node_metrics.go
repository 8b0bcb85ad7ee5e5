package main

import (
	"regexp"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/curlew-grid/tierkv/internal/base/cputime"
)

// registerProcessMetrics adds the metrics of the process, the Go runtime and the machine.
func registerProcessMetrics(metrics prometheus.Registerer) {
	gcRule := collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile(`^/(gc/cycles|cpu/classes/gc)/total:`)}
	metrics.MustRegister(
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(gcRule)),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tierkv_fixed_work_seconds",
			Help: "CPU time of a fixed computation at each scrape. It grows when other tenants slow the machine.",
		}, func() float64 { return cputime.MeasureFixedWork().Seconds() }),
	)
}
