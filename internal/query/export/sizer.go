package export

import "cmp"

const (
	// maxRequestSize is below gRPC's default limit of 4 MiB.
	maxRequestSize = 3 << 20
	// maxTransientFailures is the number of consecutive failures that a rate limit can explain. Their backoff takes
	// about 6 s.
	maxTransientFailures = 5
	// maxTransientRejections is the number of rejections without a delay after each success on the node.
	maxTransientRejections = 128
)

// requestSizer finds the request size that the backend takes. Any error can be due to the size: a token bucket
// throttles a request above its burst size for ever, and so does a queue whose capacity is in bytes.
type requestSizer struct {
	// limit is the size of the next request, or zero before the first failure.
	limit int
	// acceptedSize is the largest accepted size since the last lasting failure. Requests do not shrink below it for a
	// transient failure, because smaller requests lower the throughput under a limit on the request rate.
	acceptedSize int
	// failureCount and rejectionCount count the attempts since the last success.
	failureCount, rejectionCount int
	// acceptedCount is Service.acceptedCount at the last rejection.
	acceptedCount uint64
}

// selectPrefix returns the number of parts in the next request, which is at least 1, and their size.
func (s *requestSizer) selectPrefix(parts []tracePart) (count, size int) {
	limit := cmp.Or(s.limit, maxRequestSize)
	for count == 0 || count < len(parts) && size+len(parts[count].data) <= limit {
		count, size = count+1, size+len(parts[count].data)
	}
	return count, size
}

func (s *requestSizer) recordSuccess(size int) {
	if s.limit > 0 {
		s.limit = min(2*max(s.limit, size), maxRequestSize)
	}
	s.acceptedSize, s.failureCount, s.rejectionCount = max(s.acceptedSize, size), 0, 0
}

// recordFailure reports whether the failure lasts. acceptedCount is the current Service.acceptedCount.
func (s *requestSizer) recordFailure(size int, isRejection bool, acceptedCount uint64) (isLasting bool) {
	if isRejection {
		if acceptedCount != s.acceptedCount {
			s.acceptedCount, s.rejectionCount = acceptedCount, 0
		}
		s.limit, s.rejectionCount = size/2+1, s.rejectionCount+1
		return s.rejectionCount > maxTransientRejections
	}
	if s.failureCount++; s.failureCount > maxTransientFailures {
		s.acceptedSize = 0
	}
	if s.failureCount > 1 && size > s.acceptedSize {
		s.limit = max(s.acceptedSize, size/2+1)
	}
	return s.failureCount > maxTransientFailures
}
