package query

import (
	"encoding"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"flowdedup/internal/platform/model"
)

// MaxTime is later than every bucket.
const MaxTime = model.Time(math.MaxInt64 / 2)

// maxParameterTime is 9999-01-01. The end of its bucket can still be written in RFC 3339.
const maxParameterTime = model.Time(253_370_764_800_000)

// Parameters parses the path and query parameters of a request. An empty parameter is absent.
type Parameters struct {
	request *http.Request
	Query   url.Values
	// Err is a 400 error for the first invalid parameter.
	Err error
}

func newParameters(request *http.Request) *Parameters {
	query, err := url.ParseQuery(request.URL.RawQuery)
	p := &Parameters{request: request, Query: query}
	if err != nil {
		p.RejectRequest("the query string is malformed: %v", err)
	}
	return p
}

// RejectRequest sets Err, unless it is set.
func (p *Parameters) RejectRequest(format string, arguments ...any) {
	if p.Err == nil {
		p.Err = NewError(http.StatusBadRequest, format, arguments...)
	}
}

// GetHeader returns the header of the request.
func (p *Parameters) GetHeader() http.Header { return p.request.Header }

// GetRequest returns the request, for a route that reads its body.
func (p *Parameters) GetRequest() *http.Request { return p.request }

// GetText prefers a path parameter to a query parameter.
func (p *Parameters) GetText(name string) string {
	if value := p.request.PathValue(name); value != "" {
		return value
	}
	return p.Query.Get(name)
}

// ParseParameter returns fallback if the parameter is absent or invalid. expected describes a valid value.
func ParseParameter[Value any](
	p *Parameters, name string, fallback Value, expected string, parse func(string) (Value, error),
) Value {
	text := p.GetText(name)
	if text == "" {
		return fallback
	}
	value, err := parse(text)
	if err != nil {
		p.RejectRequest("%s %.80q is not %s", name, text, expected)
		return fallback
	}
	return value
}

// GetCount parses a non-negative integer.
func (p *Parameters) GetCount(name string, fallback int) int {
	return ParseParameter(p, name, fallback, "a non-negative integer", func(text string) (int, error) {
		count, err := strconv.ParseUint(text, 10, strconv.IntSize-2)
		return int(count), err
	})
}

// GetLimit returns the parameter "limit" of a response that is held in memory.
func (p *Parameters) GetLimit(fallback, maximum int) int {
	limit := p.GetCount("limit", fallback)
	if limit < 1 || limit > maximum {
		p.RejectRequest("limit %d is not between 1 and %d", limit, maximum)
	}
	return limit
}

// GetBool returns nil if the parameter is absent.
func (p *Parameters) GetBool(name string) *bool {
	return ParseParameter(p, name, nil, "true or false", func(text string) (*bool, error) {
		value, err := strconv.ParseBool(text)
		return &value, err
	})
}

// GetFlag returns false if the parameter is absent.
func (p *Parameters) GetFlag(name string) bool {
	value := p.GetBool(name)
	return value != nil && *value
}

// GetTime parses an RFC 3339 time, and limits it to the years 1970 to 9999.
func (p *Parameters) GetTime(name string, fallback model.Time) model.Time {
	return ParseParameter(p, name, fallback, "an RFC 3339 time", func(text string) (model.Time, error) {
		parsed, err := time.Parse(time.RFC3339, strings.ToUpper(text))
		return min(model.Time(max(parsed.UnixMilli(), 0)), maxParameterTime), err
	})
}

// GetBucketRange returns the buckets that overlap the range from prefix+"from" to prefix+"to".
func (p *Parameters) GetBucketRange(prefix string, fallback model.TimeRange, settings model.Settings) model.TimeRange {
	return AlignToBuckets(p.GetTimeRange(prefix, fallback), settings)
}

// GetTimeRange returns the range from prefix+"from" to prefix+"to".
func (p *Parameters) GetTimeRange(prefix string, fallback model.TimeRange) model.TimeRange {
	times := model.TimeRange{From: p.GetTime(prefix+"from", fallback.From), To: p.GetTime(prefix+"to", fallback.To)}
	if times.From > times.To {
		p.RejectRequest("%sfrom %s is after %sto %s", prefix, times.From, prefix, times.To)
	}
	return times
}

// AlignToBuckets extends times to whole buckets.
func AlignToBuckets(times model.TimeRange, settings model.Settings) model.TimeRange {
	return model.TimeRange{
		From: times.From.Truncate(settings.Bucket), To: (times.To.Add(settings.Bucket) - 1).Truncate(settings.Bucket),
	}
}

// ReadValue parses a parameter into destination and reports whether it is present.
func (p *Parameters) ReadValue(name string, destination encoding.TextUnmarshaler) bool {
	text := p.GetText(name)
	if text == "" {
		return false
	}
	if err := destination.UnmarshalText([]byte(text)); err != nil {
		p.RejectRequest("%s: %v", name, err)
	}
	return true
}
