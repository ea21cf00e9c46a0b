package metadata

import (
	"encoding/base64"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// The release of format version 5 has encoded these, with silences, queued services, a resolved and a paused address,
// and the delays of spans.
const (
	version5DeltaWithSilences = "" +
		"BY4EOKxrQmFzZVZlcnNpb24BZw0J8JwCZFRpbWUAaEZyb250aWVyAGhSZXBvcnRlZABuQ29tcGxldGVDdXJzb3IAZkN1cnNv" +
		"cgBsTGFzdFN0cmVhbUlEAGdNZW1iZXJzoWFhqGdQcm9jZXNzo2ROb2RlYGdTdG9yZUlEAGtJbmNhcm5hdGlvbgBnQWRkcmVz" +
		"c2NhOjFvUmVzb2x2ZWRBZGRyZXNzajEwLjAuMC4xOjFqQVBJDRbwdmBnTWFjaGluZWBkWm9uZWBmSXNEb3du9GpJc0RyYWlu" +
		"aW5n9G1TZXJ2aWNlTGltaXRzoWViYXRjaKdkTW9kZWVmaXhlZGVTaW5jZQBuU3BhbnNQZXJTZWNvbmT7QFkAAAAAAABvRXhj" +
		"ZXNzU3BhbkNvdW50+0AUDRkUVW51c2VkHRkAIgkAHGtCYWNrbG9nIUA0GjuaygBmRGVsYXlzlwEJID4FAFBqUmVqZWN0aW9u" +
		"c6NnUGVyaW9kc6IJqESBomRGcm9tGQPoYlRvGQfQYQA+EgAcZlF1ZXVlZKENMCRjcGF5aUtub3duAThgB2hTaWxlbmNlc6Fl" +
		"SXRlbXOBomVUaW1lczpFAC56AQ=="
	version5HeartbeatWithDelays = "" +
		"pmdQcm9jZXNzo2ROb2RlYGdTdG9yZUlEAGtJbmNhcm5hdGlvbgBnVmVyc2lvbgBpQ2xvY2tTa2V3AGZTdGF0dXOkaFJlZnVz" +
		"YWxzgaJkRnJvbRkD6GJUbxkH0G5RdWV1ZWRTZXJ2aWNlc6FlYmF0Y2iBY3BheWVVc2FnZaIBTQEAAAAAAAAAAAACAwANoWVi" +
		"YXRjaIQBAZcAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAFoQ291bnRlcnOgbExhdGVzdEZvcm1hdABvUGF1c2VkQWRkcmVzc2Vz" +
		"gWNhOjE="
)

func TestDeltaOfFormatVersion5KeepsItsRejectionsAndLimits(t *testing.T) {
	encoded, err := base64.StdEncoding.DecodeString(version5DeltaWithSilences)
	require.NoError(t, err)
	state, err := applyDeltas(&State{Version: 1}, encoded)
	require.NoError(t, err)
	require.Equal(t, "a:1", state.GetAddress("a"))
	require.Contains(t, state.ListRejectedServices(1500), "batch")
	require.Equal(t, model.Time(7), state.Rejections.KnownFrom)
	expected := &quota.Limit{Mode: quota.Fixed, SpansPerSecond: 100, ExcessSpanCount: 5}
	require.Equal(t, expected, state.ServiceLimits["batch"])
}

func TestHeartbeatOfFormatVersion5KeepsItsRefusalsAndUsage(t *testing.T) {
	encoded, err := base64.StdEncoding.DecodeString(version5HeartbeatWithDelays)
	require.NoError(t, err)
	var request heartbeatRequest
	require.NoError(t, codec.Decode(encoded, &request))
	require.Equal(t, RefusalHistory{{From: 1000, To: 2000}}, request.Status.Refusals)
	total := request.Status.Usage.Total
	require.Equal(t, [2]int{1, 3}, [2]int{int(total[quota.Spans]), int(total[quota.EndedSpans])})
}
