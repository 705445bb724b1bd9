package main

import (
	"bytes"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kavrel/kavrel/internal/storage/disk"
)

var (
	// ambiguousSizePattern matches a unit of bits, and a fraction without a unit.
	ambiguousSizePattern = regexp.MustCompile(`[KMGTPE]i?b|\.\d*[\s\pZ]*(?i:b?(/s)?)$`)
	// ambiguousDurationPattern matches M, which may mean months, and white space inside a number.
	ambiguousDurationPattern = regexp.MustCompile(`M($|[^Ss])|[\d.] +[\d.]`)
)

// byteSize is a flag value such as 400MB, "400 MiB" or 400mib/s.
type byteSize int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *byteSize) UnmarshalText(text []byte) error {
	number := strings.TrimSuffix(strings.ToLower(strings.TrimSpace(string(text))), "/s")
	// humanize drops commas, which would turn a decimal comma in 1,5GB into 15 GB.
	size, err := humanize.ParseBytes(number)
	if err != nil || size > math.MaxInt64 || strings.Contains(number, ",") {
		return fmt.Errorf("invalid size %q: expected a number and a unit, such as 400MB or 1.5GiB", text)
	}
	if ambiguousSizePattern.Match(bytes.TrimSpace(text)) {
		return fmt.Errorf("ambiguous size %q: expected a unit of bytes, such as 400MB or 1.5GiB", text)
	}
	*s = byteSize(size)
	return nil
}

// checkRate refuses a rate so low that its unit was probably omitted. Zero has its own meanings.
func checkRate(name string, rate byteSize) error {
	const minRate = 10_000
	if rate > 0 && rate < minRate {
		return fmt.Errorf("%s is %d bytes per second, expected at least %d; add a unit, as in 400MiB", name, rate, minRate)
	}
	return nil
}

// reserveFlag is a flag value such as 10GiB or 2.5%.
type reserveFlag disk.Reserve

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *reserveFlag) UnmarshalText(text []byte) error {
	const minBytes, minPercent, maxPercent = 1 << 20, 0.001, 40
	var size byteSize
	if number, isPercent := strings.CutSuffix(strings.TrimSpace(string(text)), "%"); isPercent {
		if percent, err := strconv.ParseFloat(strings.TrimSpace(number), 64); err == nil && percent >= minPercent && percent <= maxPercent {
			*r = reserveFlag{Percent: percent}
			return nil
		}
	} else if size.UnmarshalText(text) == nil && size >= minBytes {
		*r = reserveFlag{Bytes: int64(size)}
		return nil
	}
	return fmt.Errorf("invalid reserve %q: expected a size of at least %s, or %g%% to %d%%", text, formatBytes(minBytes), minPercent, maxPercent)
}

// duration is a non-negative flag value such as 90s, 1h30m or 30d.
type duration time.Duration

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *duration) UnmarshalText(text []byte) error {
	number := strings.ToLower(strings.ReplaceAll(strings.TrimSpace(string(text)), " ", ""))
	value, err := time.ParseDuration(number)
	if days, hasDays := strings.CutSuffix(number, "d"); hasDays {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(days, 10, 16)
		value = time.Duration(dayCount) * 24 * time.Hour
	}
	if err != nil || value < 0 {
		return fmt.Errorf("invalid duration %q: expected a number and a unit, such as 90s, 10m, 1h30m or 30d", text)
	}
	if ambiguousDurationPattern.Match(text) {
		return fmt.Errorf("ambiguous duration %q: expected a unit after each number, m for minutes, and days in place of months, such as 6m or 180d", text)
	}
	*d = duration(value)
	return nil
}

func formatBytes[Integer ~int | ~int64](size Integer) string {
	return humanize.IBytes(uint64(max(size, 0)))
}

func formatCount[Integer ~int | ~int64](count Integer) string { return humanize.Comma(int64(count)) }

// formatSeconds rounds an estimate to a precision that matches its magnitude.
func formatSeconds(seconds float64) string {
	switch {
	case seconds < 120:
		return fmt.Sprintf("%.0f s", math.Ceil(seconds))
	case seconds < 2*3600:
		return fmt.Sprintf("%.0f min", seconds/60)
	case seconds < 48*3600:
		return fmt.Sprintf("%.1f hours", seconds/3600)
	default:
		return fmt.Sprintf("%.1f days", seconds/86400)
	}
}

func formatUnixMilli(unixMilli int64) string {
	if unixMilli == 0 {
		return "never"
	}
	return time.UnixMilli(unixMilli).UTC().Format(time.RFC3339)
}
