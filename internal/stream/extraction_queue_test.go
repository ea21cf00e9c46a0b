package stream

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharedExtractionOutlivesACancelledCall(t *testing.T) {
	queue, cancelled, remaining := newExtractionQueue(1, 0), new(extractCall), new(extractCall)
	for _, call := range []*extractCall{cancelled, remaining} {
		call.extractions = []*extraction{queue.addSubscription(rangeKey{}, nil, subscription{call: call})}
	}
	shared := remaining.extractions[0]
	require.Same(t, shared, cancelled.extractions[0])

	require.Empty(t, queue.cancelSubscriptions(cancelled))
	require.True(t, queue.claimExtraction(shared))
	require.False(t, queue.claimExtraction(shared))
	require.Len(t, shared.subscriptions, 1)
	require.Same(t, remaining, shared.subscriptions[0].call)
	require.NotSame(t, shared, queue.addSubscription(rangeKey{}, nil, subscription{call: new(extractCall)}))
	require.Len(t, queue.cancelSubscriptions(remaining), 1)
}
