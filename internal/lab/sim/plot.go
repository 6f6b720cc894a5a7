package sim

import (
	"fmt"
	"html"
	"math"
	"strings"
)

// A Measure is one figure of a sample that can be plotted.
type Measure struct {
	Name, Title string
	of          func(Sample) float64
}

// Measures are all that can be plotted.
var Measures = []Measure{
	{"backlog", "Copies short, in thousands", func(s Sample) float64 { return float64(s.Backlog) / 1e3 }},
	{"repair", "Repair traffic, in Gbit/s", func(s Sample) float64 { return s.Repair / mbit / 1e3 }},
	{"records", "Provider records, in millions", func(s Sample) float64 { return float64(s.Records) / 1e6 }},
	{"lost", "Handed-off deliveries lost", func(s Sample) float64 { return float64(s.Lost) }},
}

// The drawing, and the plot within it.
const (
	plotWidth, plotHeight = 720, 300
	plotLeft, plotRight   = 56, 500
	plotTop, plotBottom   = 36, 256
)

var plotColours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000"}

// Plot draws m over time as SVG, with one line for each report.
func Plot(m Measure, reports []*Report) []byte {
	var hours, highest float64
	for _, r := range reports {
		for _, s := range r.Samples {
			hours, highest = max(hours, s.At.Hours()), max(highest, m.of(s))
		}
	}
	hourStep, step := roundStep(hours/12)*3, roundStep(highest/4)
	highest = step * max(1, math.Ceil(highest/step))
	x := func(h float64) float64 { return plotLeft + h/hours*(plotRight-plotLeft) }
	y := func(v float64) float64 { return plotBottom - v/highest*(plotBottom-plotTop) }

	var svg strings.Builder
	add := func(format string, args ...any) { fmt.Fprintf(&svg, format+"\n", args...) }
	add(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`, plotWidth, plotHeight)
	add(`<rect width="100%%" height="100%%" fill="#fff"/><text x="%d" y="20" font-size="14">%s</text>`, plotLeft, html.EscapeString(m.Title))
	for v := 0.0; v < highest+step/2; v += step {
		add(`<path d="M%d %.1fH%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">%.4g</text>`, plotLeft, y(v), plotRight, plotLeft-6, y(v)+4, v)
	}
	for h := 0.0; h <= hours; h += hourStep {
		add(`<text x="%.1f" y="%d" text-anchor="middle">%.4g</text>`, x(h), plotBottom+16, h)
	}
	add(`<text x="%d" y="%d" text-anchor="middle">hours</text>`, (plotLeft+plotRight)/2, plotBottom+34)
	for i, r := range reports {
		var points []string
		for _, s := range r.Samples {
			points = append(points, fmt.Sprintf("%.1f,%.1f", x(s.At.Hours()), y(m.of(s))))
		}
		colour := plotColours[i%len(plotColours)]
		add(`<polyline fill="none" stroke="%s" stroke-width="1.5" points="%s"/>`, colour, strings.Join(points, " "))
		add(`<text x="%d" y="%d" fill="%s">%d relays, %.3g%% an hour</text>`, plotRight+16, plotTop+12+18*i, colour, r.Scenario.Relays, 100*r.Scenario.Churn)
	}
	add(`</svg>`)
	return []byte(svg.String())
}

// roundStep returns the first of 1, 2 and 5 times a power of ten that is at least least.
func roundStep(least float64) float64 {
	if least <= 0 {
		return 1
	}
	power := math.Pow(10, math.Floor(math.Log10(least)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= least {
			return factor * power
		}
	}
	return 10 * power
}
