// Command plot draws the output of `tierkv bench layout --json`. It is a module of its own, so that tierkv does not depend on a plotting library.
//
//	plot latency OUTPUT REPORT...   put latency against throughput, from runs with --rate-step or --then-rates
//	plot failover OUTPUT REPORT...  put p99 over time, from runs with --fault
//	plot scaling OUTPUT REPORT...   put p99 against throughput per node, from the phases "step" of `bench combine --json`
//
// The extension of OUTPUT, such as .svg or .png, selects the format.
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"image/color"
	"os"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

var charts = map[string]struct {
	addData               func(*plot.Plot, []report) error
	targetP99Milliseconds float64
}{"latency": {addLatencyCurves, 20}, "failover": {addTimelines, 20}, "scaling": {addScalingCurves, 100}}

// palette stays distinct under the common color vision deficiencies.
var palette = []color.Color{color.RGBA{0, 114, 178, 255}, color.RGBA{213, 94, 0, 255}, color.RGBA{0, 158, 115, 255}}

// sample holds the fields that a window and a timeline point have in common.
type sample struct {
	Second        float64 `json:"second"`
	PutsPerSecond float64 `json:"puts_per_second"`
	PutP50        float64 `json:"put_p50_ms"`
	PutP99        float64 `json:"put_p99_ms"`
}

type report struct {
	sample
	Name      string   `json:"name"`
	NodeCount int      `json:"nodes"`
	Phases    []report `json:"phases"`
	Windows   []report `json:"windows"`
	Fault     *struct {
		Kind         string   `json:"kind"`
		FailedSecond float64  `json:"failed_second"`
		ReturnSecond float64  `json:"return_second"`
		Timeline     []sample `json:"timeline"`
	} `json:"fault"`
}

func (r report) listWindows() []report {
	if len(r.Windows) == 0 {
		return []report{r}
	}
	return r.Windows
}

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "plot:", err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	if len(arguments) < 3 || charts[arguments[0]].addData == nil {
		return errors.New("usage: plot latency|failover|scaling OUTPUT REPORT [REPORT...]")
	}
	reports := make([]report, len(arguments)-2)
	for index, path := range arguments[2:] {
		content, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(content, &reports[index])
		}
		if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
	}
	plot.DefaultFont = font.Font{Typeface: "Liberation", Variant: "Sans"}
	p := plot.New()
	p.Y.Scale, p.Y.Tick.Marker, p.Y.Min = plot.LogScale{}, plot.TickerFunc(listLatencyTicks), 1
	p.Legend.Top, p.Legend.TextStyle.Font.Size, p.Legend.Padding = true, 10, 2
	p.Add(&plotter.Grid{Horizontal: draw.LineStyle{Color: color.Gray{230}, Width: 0.5}})
	chart := charts[arguments[0]]
	if err := chart.addData(p, reports); err != nil {
		return err
	}
	p.Y.Max *= 2
	target := chart.targetP99Milliseconds
	guide := addGuide(p, plotter.XYs{{X: p.X.Min, Y: target}, {X: p.X.Max, Y: target}}, 5)
	p.Legend.Add(fmt.Sprintf("p99 target, %.0f ms", target), guide)
	return p.Save(22*vg.Centimeter, 10*vg.Centimeter, arguments[1])
}

func listLatencyTicks(_, maximum float64) (ticks []plot.Tick) {
	for decade := 1.0; decade <= maximum; decade *= 10 {
		for _, value := range []float64{decade, 2 * decade, 5 * decade} {
			if value <= maximum {
				ticks = append(ticks, plot.Tick{Value: value, Label: strconv.Itoa(int(value))})
			}
		}
	}
	return ticks
}

func listSecondTicks(_, maximum float64) (ticks []plot.Tick) {
	step := 5 * (int(maximum)/60 + 1)
	for second := 0; float64(second) <= maximum; second += step {
		ticks = append(ticks, plot.Tick{Value: float64(second), Label: strconv.Itoa(second)})
	}
	return ticks
}

func addGuide(p *plot.Plot, points plotter.XYs, dashLength vg.Length) *plotter.Line {
	line := &plotter.Line{XYs: points, LineStyle: draw.LineStyle{Color: color.Gray{90}, Width: 0.75, Dashes: []vg.Length{dashLength, 2}}}
	p.Add(line)
	return line
}

// addSeries raises latencies below 1 ms, which the logarithmic axis does not have, to that value.
func addSeries(p *plot.Plot, samples []sample, colorIndex int, getPoint func(sample) (x, milliseconds float64)) *plotter.Line {
	line := &plotter.Line{LineStyle: draw.LineStyle{Color: palette[colorIndex%len(palette)], Width: 1}}
	for _, s := range samples {
		x, milliseconds := getPoint(s)
		line.XYs = append(line.XYs, plotter.XY{X: x, Y: max(milliseconds, 1)})
	}
	p.Add(line)
	return line
}

func addLatencyCurves(p *plot.Plot, reports []report) error {
	p.X.Label.Text, p.Y.Label.Text, p.X.Min, p.Legend.Left = "Acknowledged puts per second, in thousands", "Put latency (ms)", 0, true
	for index, r := range reports {
		var samples []sample
		for _, window := range r.listWindows() {
			if window.Fault == nil {
				samples = append(samples, window.sample)
			}
		}
		for colorIndex, name := range []string{"p50", "p99"} {
			line := addSeries(p, samples, colorIndex, func(s sample) (float64, float64) {
				return s.PutsPerSecond / 1000, [...]float64{s.PutP50, s.PutP99}[colorIndex]
			})
			addMarkers(p, line)
			if index == 0 {
				p.Legend.Add(name, line)
			}
		}
	}
	return nil
}

// addScalingCurves gives the runs of each cluster size one color.
func addScalingCurves(p *plot.Plot, reports []report) error {
	p.X.Label.Text, p.Y.Label.Text = "Acknowledged puts per second and node, in thousands", "Put p99 (ms)"
	p.X.Min, p.Y.Min, p.Legend.Left = 0, 10, true
	var nodeCounts []int
	for index, r := range reports {
		var samples []sample
		for _, phase := range r.Phases {
			if phase.Name == "step" {
				samples = append(samples, phase.sample)
			}
		}
		if len(samples) == 0 || r.Phases[0].NodeCount == 0 {
			return fmt.Errorf(`report %d has no phase named "step", or no node count`, index+1)
		}
		slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.PutsPerSecond, b.PutsPerSecond) })
		nodeCount := r.Phases[0].NodeCount
		isNewSize := !slices.Contains(nodeCounts, nodeCount)
		if isNewSize {
			nodeCounts = append(nodeCounts, nodeCount)
		}
		line := addSeries(p, samples, slices.Index(nodeCounts, nodeCount), func(s sample) (float64, float64) {
			return s.PutsPerSecond / float64(nodeCount) / 1000, s.PutP99
		})
		addMarkers(p, line)
		if isNewSize {
			p.Legend.Add(fmt.Sprintf("%d nodes", nodeCount), line)
		}
	}
	return nil
}

func addMarkers(p *plot.Plot, line *plotter.Line) {
	style := draw.GlyphStyle{Color: line.Color, Radius: 2.5, Shape: draw.CircleGlyph{}}
	p.Add(&plotter.Scatter{XYs: line.XYs, GlyphStyle: style})
}

func addTimelines(p *plot.Plot, reports []report) error {
	p.X.Label.Text, p.Y.Label.Text = "Seconds since the fault", "Put p99 over 100 ms (ms)"
	p.X.Tick.Marker = plot.TickerFunc(listSecondTicks)
	var downtime float64
	seriesCount := 0
	for _, r := range reports {
		for _, window := range r.listWindows() {
			if fault := window.Fault; fault != nil {
				p.Legend.Add(fault.Kind, addSeries(p, fault.Timeline, seriesCount, func(s sample) (float64, float64) { return s.Second - fault.FailedSecond, s.PutP99 }))
				seriesCount, downtime = seriesCount+1, fault.ReturnSecond-fault.FailedSecond
			}
		}
	}
	if seriesCount == 0 {
		return errors.New("no report is of a run with --fault")
	}
	p.Legend.Add("the node returns", addGuide(p, plotter.XYs{{X: downtime, Y: p.Y.Min}, {X: downtime, Y: p.Y.Max}}, 1))
	return nil
}
