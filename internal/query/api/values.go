// Package api defines the JSON messages of the HTTP read and admin API, and a Go client for it.
//
// It imports no server package, so black-box tools can use it. Times are RFC 3339 in UTC. A list
// is never null. openapi.yaml describes the same messages for other languages.
package api

import (
	_ "embed"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"flowdedup/internal/platform/httperror"
)

// OpenAPI is the OpenAPI description of the API.
//
//go:embed openapi.yaml
var OpenAPI string

// Error is the body of every response whose status is not 200.
type Error = httperror.Error

// Duration is a time.Duration that is encoded as a Go duration string.
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText returns a string that time.ParseDuration accepts.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText parses a Go duration string, or a whole number of days such as "7d".
func (d *Duration) UnmarshalText(text []byte) error {
	const day = 24 * time.Hour
	if digits, isDays := strings.CutSuffix(string(text), "d"); isDays {
		if dayCount, err := strconv.ParseUint(digits, 10, 63); err == nil && dayCount <= uint64(math.MaxInt64/day) {
			*d = Duration(time.Duration(dayCount) * day)
			return nil
		}
	}
	duration, err := time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("%.80q is not a duration such as 30s, 10m, 12h or 7d", text)
	}
	*d = Duration(duration)
	return nil
}

// ConvertDurations converts between Duration and time.Duration. It returns nil only for nil.
func ConvertDurations[To, From ~int64](durations []From) []To {
	if durations == nil {
		return nil
	}
	converted := make([]To, len(durations))
	for index, duration := range durations {
		converted[index] = To(duration)
	}
	return converted
}

// Bounds is the lowest and the highest possible value of an estimate.
type Bounds [2]float64

// Histogram is a distribution of durations. A percentile is the midpoint of its bounds, which are at most 10%
// apart, or 50% for data of format version 3. Percentiles and bounds are nil if there is no duration.
type Histogram struct {
	P50Seconds       *float64 `json:"p50_seconds"`
	P99Seconds       *float64 `json:"p99_seconds"`
	P50BoundsSeconds *Bounds  `json:"p50_bounds_seconds"`
	P99BoundsSeconds *Bounds  `json:"p99_bounds_seconds"`
	// Bins lists the bins that are not empty, in ascending order.
	Bins []HistogramBin `json:"bins"`
}

// HistogramBin counts the durations in [FromSeconds, ToSeconds).
type HistogramBin struct {
	FromSeconds float64 `json:"from_seconds"`
	ToSeconds   float64 `json:"to_seconds"`
	Count       uint64  `json:"count"`
}
