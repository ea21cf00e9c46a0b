package grpcserver

import (
	"strconv"
	"time"
)

func (r *request) hasExpired() bool { return r.timeout > 0 && time.Since(r.startedAt) >= r.timeout }

// IsAbandoned implements Caller.
func (r *request) IsAbandoned() bool {
	return r.hasExpired() || r.isClosed.Load()
}

// parseTimeout returns the value of a grpc-timeout header, which is at least 1 ns, or 0 if text is invalid.
func parseTimeout(text string) time.Duration {
	const maxDigitCount, maxTimeout = 8, 24 * time.Hour
	if len(text) < 2 || len(text) > maxDigitCount+1 {
		return 0
	}
	var unit time.Duration
	switch text[len(text)-1] {
	case 'H':
		unit = time.Hour
	case 'M':
		unit = time.Minute
	case 'S':
		unit = time.Second
	case 'm':
		unit = time.Millisecond
	case 'u':
		unit = time.Microsecond
	case 'n':
		unit = time.Nanosecond
	}
	count, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	if err != nil || unit == 0 {
		return 0
	}
	return max(time.Duration(min(count, uint64(maxTimeout/unit)))*unit, time.Nanosecond)
}
