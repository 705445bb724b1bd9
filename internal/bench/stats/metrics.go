package stats

import (
	"fmt"
	"math"
	"strings"
)

// wrapLength is the length after which a line gets no further figure.
const wrapLength = 110

// Metric is one named figure.
type Metric struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

// Metrics is an ordered list of figures.
type Metrics []Metric

// Add appends a figure, unless value is undefined.
func (m *Metrics) Add(name string, value float64) {
	if !math.IsNaN(value) && !math.IsInf(value, 0) {
		*m = append(*m, Metric{Name: name, Value: value})
	}
}

// FormatLines returns each figure as "name value", several to a line. Every line starts with prefix.
func (m Metrics) FormatLines(prefix string) string {
	var text strings.Builder
	for len(m) > 0 {
		var fields []string
		for length := len(prefix); len(m) > 0 && length < wrapLength; m = m[1:] {
			field := strings.TrimSuffix(fmt.Sprintf("%s %.2f", m[0].Name, m[0].Value), ".00")
			fields, length = append(fields, field), length+len(field)+2
		}
		fmt.Fprintln(&text, prefix+strings.Join(fields, "  "))
	}
	return text.String()
}

// DivideLatency returns the ratio of two latencies, or NaN if either is of no operation.
func DivideLatency(milliseconds, baselineMilliseconds float64) float64 {
	if milliseconds == 0 || baselineMilliseconds == 0 {
		return math.NaN()
	}
	return milliseconds / baselineMilliseconds
}
