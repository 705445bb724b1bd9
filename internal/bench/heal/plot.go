package heal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"html"
	"io"
	"math"
	"strings"

	"github.com/kavrel/kavrel/internal/bench/load"
)

// Plot geometry in pixels.
const (
	plotWidth   = 840
	plotHeight  = 520
	panelLeft   = 70
	panelWidth  = 750
	panelHeight = 170
	upperTop    = 70
	lowerTop    = 300
)

type point struct{ x, y float64 }

type curve struct {
	label  string
	color  string
	points []point
	// limit, if positive, is drawn as a dashed horizontal line.
	limit float64
}

// WritePlot writes an SVG image of the PUT latency and the backlog in each second. The rebuild is shaded.
func (r *Result) WritePlot(output io.Writer) error {
	if r.Load == nil || len(r.Samples) == 0 {
		return errors.New("result has no load report or no samples")
	}
	baseline := r.summarizePhases(load.KindPut).baseline.phase
	median := curve{label: "p50", color: "#1f6feb", limit: 2 * baseline.P50Ms}
	tail := curve{label: "p99", color: "#d1242f", limit: 2 * baseline.P99Ms}
	puts := r.getAffectedSeries(load.KindPut)
	for second := r.BaselineStartSecond; second < len(puts); second++ {
		if summary := puts.Summarize(second, second+1); summary.P50Ms > 0 {
			median.points = append(median.points, point{float64(second) + 0.5, summary.P50Ms})
			tail.points = append(tail.points, point{float64(second) + 0.5, summary.P99Ms})
		}
	}
	backlog := curve{color: "#1a7f37"}
	for _, sample := range r.Samples {
		backlog.points = append(backlog.points, point{sample.Seconds, float64(sample.MissingBodies)})
	}

	var svg bytes.Buffer
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n", plotWidth, plotHeight)
	svg.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	writeLabel(&svg, panelLeft, 24, `font-size="16"`, fmt.Sprintf("%s: healed in %.1f s (shaded)", cmp.Or(r.Scenario.Name, "Rebuild"), r.HealSeconds))
	maxSeconds := max(float64(len(puts)), r.Samples[len(r.Samples)-1].Seconds, 1)
	r.writePanel(&svg, upperTop, maxSeconds, "PUT latency in ms (dashed: twice the baseline)", median, tail)
	r.writePanel(&svg, lowerTop, maxSeconds, "Missing bodies", backlog)
	writeLabel(&svg, panelLeft+panelWidth/2, plotHeight-12, `text-anchor="middle"`, "Seconds")
	svg.WriteString("</svg>\n")
	_, err := svg.WriteTo(output)
	return err
}

func (r *Result) writePanel(svg *bytes.Buffer, top, maxSeconds float64, title string, curves ...curve) {
	maxValue := 1.0
	for _, current := range curves {
		maxValue = max(maxValue, current.limit)
		for _, vertex := range current.points {
			maxValue = max(maxValue, vertex.y)
		}
	}
	valueStep := chooseTickStep(maxValue)
	maxValue = math.Ceil(maxValue/valueStep) * valueStep
	scaleX := func(seconds float64) float64 { return panelLeft + seconds/maxSeconds*panelWidth }
	scaleY := func(value float64) float64 { return top + panelHeight*(1-value/maxValue) }
	writeHorizontalLine := func(value float64, style string) {
		fmt.Fprintf(svg, `<path d="M%d %.1fh%d" %s/>`+"\n", panelLeft, scaleY(value), panelWidth, style)
	}

	writeLabel(svg, panelLeft, top-12, `font-weight="bold"`, title)
	fmt.Fprintf(svg, `<rect x="%.1f" y="%.1f" width="%.1f" height="%d" fill="#fff8c5"/>`+"\n",
		scaleX(float64(r.FaultSecond)), top, r.HealSeconds/maxSeconds*panelWidth, panelHeight)
	for tick := 0.0; tick*valueStep <= maxValue; tick++ {
		writeHorizontalLine(tick*valueStep, `stroke="#d0d7de"`)
		writeLabel(svg, panelLeft-6, scaleY(tick*valueStep)+4, `text-anchor="end"`, fmt.Sprintf("%.7g", tick*valueStep))
	}
	for seconds, step := 0.0, max(chooseTickStep(maxSeconds/2), 1); seconds <= maxSeconds; seconds += step {
		writeLabel(svg, scaleX(seconds), top+panelHeight+16, `text-anchor="middle"`, fmt.Sprint(seconds))
	}
	for index, current := range curves {
		var coordinates strings.Builder
		for _, vertex := range current.points {
			fmt.Fprintf(&coordinates, "%.1f,%.1f ", scaleX(vertex.x), scaleY(vertex.y))
		}
		fmt.Fprintf(svg, `<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`+"\n", &coordinates, current.color)
		if current.limit > 0 {
			writeHorizontalLine(current.limit, fmt.Sprintf(`stroke="%s" stroke-dasharray="5 4"`, current.color))
		}
		writeLabel(svg, float64(panelLeft+panelWidth-40*(len(curves)-index)), top-12, fmt.Sprintf(`fill="%s"`, current.color), current.label)
	}
}

func writeLabel(svg *bytes.Buffer, x, y float64, attributes, text string) {
	fmt.Fprintf(svg, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
}

// chooseTickStep returns 1, 2 or 5 times a power of ten, such that at most five steps reach maxValue.
func chooseTickStep(maxValue float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(maxValue/5)))
	for _, factor := range []float64{1, 2, 5} {
		if 5*factor*magnitude >= maxValue {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}
