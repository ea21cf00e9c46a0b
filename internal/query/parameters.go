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

// maxTime is later than every bucket.
const maxTime = model.Time(math.MaxInt64 / 2)

// maxParameterTime is 9999-01-01. The end of its bucket can still be written in RFC 3339.
const maxParameterTime = model.Time(253_370_764_800_000)

// parameters parses the path and query parameters of a request. An empty parameter is absent.
type parameters struct {
	request *http.Request
	query   url.Values
	// err is a 400 error for the first invalid parameter.
	err error
}

func newParameters(request *http.Request) *parameters {
	query, err := url.ParseQuery(request.URL.RawQuery)
	p := &parameters{request: request, query: query}
	if err != nil {
		p.rejectRequest("the query string is malformed: %v", err)
	}
	return p
}

func (p *parameters) rejectRequest(format string, arguments ...any) {
	if p.err == nil {
		p.err = newError(http.StatusBadRequest, format, arguments...)
	}
}

func (p *parameters) getText(name string) string {
	if value := p.request.PathValue(name); value != "" {
		return value
	}
	return p.query.Get(name)
}

func parseParameter[Value any](
	p *parameters, name string, fallback Value, expected string, parse func(string) (Value, error),
) Value {
	text := p.getText(name)
	if text == "" {
		return fallback
	}
	value, err := parse(text)
	if err != nil {
		p.rejectRequest("%s %.80q is not %s", name, text, expected)
		return fallback
	}
	return value
}

func (p *parameters) getCount(name string, fallback int) int {
	return parseParameter(p, name, fallback, "a non-negative integer", func(text string) (int, error) {
		count, err := strconv.ParseUint(text, 10, strconv.IntSize-2)
		return int(count), err
	})
}

// getLimit returns the parameter "limit" of a response that is held in memory.
func (p *parameters) getLimit(fallback, maximum int) int {
	limit := p.getCount("limit", fallback)
	if limit < 1 || limit > maximum {
		p.rejectRequest("limit %d is not between 1 and %d", limit, maximum)
	}
	return limit
}

// getBool returns nil if the parameter is absent.
func (p *parameters) getBool(name string) *bool {
	return parseParameter(p, name, nil, "true or false", func(text string) (*bool, error) {
		value, err := strconv.ParseBool(text)
		return &value, err
	})
}

func (p *parameters) getFlag(name string) bool {
	value := p.getBool(name)
	return value != nil && *value
}

func (p *parameters) getTime(name string, fallback model.Time) model.Time {
	return parseParameter(p, name, fallback, "an RFC 3339 time", func(text string) (model.Time, error) {
		parsed, err := time.Parse(time.RFC3339, strings.ToUpper(text))
		return min(model.Time(max(parsed.UnixMilli(), 0)), maxParameterTime), err
	})
}

// getBucketRange returns the buckets that overlap the range from prefix+"from" to prefix+"to".
func (p *parameters) getBucketRange(prefix string, fallback model.TimeRange, settings model.Settings) model.TimeRange {
	times := model.TimeRange{From: p.getTime(prefix+"from", fallback.From), To: p.getTime(prefix+"to", fallback.To)}
	if times.From > times.To {
		p.rejectRequest("%sfrom %s is after %sto %s", prefix, times.From, prefix, times.To)
	}
	return alignToBuckets(times, settings)
}

func alignToBuckets(times model.TimeRange, settings model.Settings) model.TimeRange {
	return model.TimeRange{
		From: times.From.Truncate(settings.Bucket), To: (times.To.Add(settings.Bucket) - 1).Truncate(settings.Bucket),
	}
}

// readValue parses a parameter into destination and reports whether it is present.
func (p *parameters) readValue(name string, destination encoding.TextUnmarshaler) bool {
	text := p.getText(name)
	if text == "" {
		return false
	}
	if err := destination.UnmarshalText([]byte(text)); err != nil {
		p.rejectRequest("%s: %v", name, err)
	}
	return true
}
