package export

import (
	"cmp"
	"math/bits"
)

const (
	// maxRequestSize is below gRPC's default limit of 4 MiB.
	maxRequestSize = 3 << 20
	// maxTransientFailures is the number of consecutive failures that a rate limit can explain. Their backoff takes
	// about 6 s.
	maxTransientFailures = 5
)

// requestSizer finds the request size that the backend takes. Any error can be due to the size: a token bucket
// throttles a request above its burst size for ever, and so does a queue whose capacity is in bytes.
type requestSizer struct {
	// limit is the size of the next request, or zero before the first failure.
	limit int
	// probeLimit, unless zero, replaces limit during the search for a request that the backend takes. A success after a
	// delay discards it, because the delay can be its cause.
	probeLimit int
	// acceptedSize is the largest accepted size since the last lasting failure. Requests do not shrink below it for a
	// transient failure, because smaller requests lower the throughput under a limit on the request rate.
	acceptedSize int
	// failureCount counts the failures with a delay since the last success, and undelayedCount those without one since
	// the last success on the node.
	failureCount, undelayedCount int
	// acceptedCount is Service.acceptedCount at the last failure.
	acceptedCount uint64
}

// selectPrefix returns the number of parts in the next request, which is at least 1, and their size.
func (s *requestSizer) selectPrefix(parts []tracePart) (count, size int) {
	limit := cmp.Or(s.probeLimit, s.limit, maxRequestSize)
	for count == 0 || count < len(parts) && size+len(parts[count].data) <= limit {
		count, size = count+1, size+len(parts[count].data)
	}
	return count, size
}

func (s *requestSizer) recordSuccess(size int) {
	if s.probeLimit > 0 && s.failureCount == 0 {
		s.limit = s.probeLimit
	}
	if s.limit > 0 {
		s.limit = min(2*max(s.limit, size), maxRequestSize)
	}
	s.acceptedSize, s.probeLimit, s.failureCount = max(s.acceptedSize, size), 0, 0
}

// recordRefusal reports whether the next request may follow a failure without a delay, because allowance permits it.
// acceptedCount is the current Service.acceptedCount.
func (s *requestSizer) recordRefusal(size, allowance int, acceptedCount uint64) bool {
	if acceptedCount != s.acceptedCount {
		s.acceptedCount, s.undelayedCount = acceptedCount, 0
	}
	if s.undelayedCount >= allowance {
		return false
	}
	s.probeLimit, s.undelayedCount = size/2+1, s.undelayedCount+1
	// The remaining allowance may not suffice for a bisection.
	if allowance-s.undelayedCount < bits.Len(maxRequestSize) {
		s.probeLimit = 1
	}
	return true
}

// recordFailure records a failure that a delay follows, and reports whether it lasts.
func (s *requestSizer) recordFailure(size int, isRefusal bool) (isLasting bool) {
	if s.probeLimit > 0 {
		size = cmp.Or(s.limit, maxRequestSize)
	}
	s.probeLimit, s.failureCount = 0, s.failureCount+1
	if isLasting = isRefusal || s.failureCount > maxTransientFailures; isLasting {
		s.acceptedSize, s.probeLimit = 0, 1
	}
	if s.failureCount > 1 && size > s.acceptedSize {
		s.limit = max(s.acceptedSize, size/2+1)
	}
	return isLasting
}
