package transport

import (
	"context"
	"slices"
	"sync"
	"time"
)

// CallEach runs call for all targets concurrently, and returns the successful responses in the
// order of targets.
func CallEach[Target, Response any](
	ctx context.Context, targets []Target, timeout time.Duration,
	call func(ctx context.Context, target Target) (*Response, error),
) []*Response {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	responses := make([]*Response, len(targets))
	var calls sync.WaitGroup
	for index, target := range targets {
		calls.Go(func() { responses[index], _ = call(ctx, target) })
	}
	calls.Wait()
	return slices.DeleteFunc(responses, func(response *Response) bool { return response == nil })
}
