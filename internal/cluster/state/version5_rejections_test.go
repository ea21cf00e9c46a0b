package state

import (
	"encoding/base64"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/platform/model"
)

// The release of format version 5 has encoded these, with silences, queued services, a resolved and a paused address,
// and the delays of spans.
const version5DeltaWithSilences = "" +
	"BY4EOKxrQmFzZVZlcnNpb24BZw0J8JwCZFRpbWUAaEZyb250aWVyAGhSZXBvcnRlZABuQ29tcGxldGVDdXJzb3IAZkN1cnNv" +
	"cgBsTGFzdFN0cmVhbUlEAGdNZW1iZXJzoWFhqGdQcm9jZXNzo2ROb2RlYGdTdG9yZUlEAGtJbmNhcm5hdGlvbgBnQWRkcmVz" +
	"c2NhOjFvUmVzb2x2ZWRBZGRyZXNzajEwLjAuMC4xOjFqQVBJDRbwdmBnTWFjaGluZWBkWm9uZWBmSXNEb3du9GpJc0RyYWlu" +
	"aW5n9G1TZXJ2aWNlTGltaXRzoWViYXRjaKdkTW9kZWVmaXhlZGVTaW5jZQBuU3BhbnNQZXJTZWNvbmT7QFkAAAAAAABvRXhj" +
	"ZXNzU3BhbkNvdW50+0AUDRkUVW51c2VkHRkAIgkAHGtCYWNrbG9nIUA0GjuaygBmRGVsYXlzlwEJID4FAFBqUmVqZWN0aW9u" +
	"c6NnUGVyaW9kc6IJqESBomRGcm9tGQPoYlRvGQfQYQA+EgAcZlF1ZXVlZKENMCRjcGF5aUtub3duAThgB2hTaWxlbmNlc6Fl" +
	"SXRlbXOBomVUaW1lczpFAC56AQ=="

func TestDeltaOfFormatVersion5KeepsItsRejectionsAndLimits(t *testing.T) {
	encoded, err := base64.StdEncoding.DecodeString(version5DeltaWithSilences)
	require.NoError(t, err)
	state, err := ApplyDeltas(&State{Version: 1}, encoded)
	require.NoError(t, err)
	require.Equal(t, "a:1", state.GetAddress("a"))
	require.Contains(t, state.ListRejectedServices(1500), "batch")
	require.Equal(t, model.Time(7), state.Rejections.KnownFrom)
	expected := &quota.Limit{Mode: quota.Fixed, SpansPerSecond: 100, ExcessSpanCount: 5}
	require.Equal(t, expected, state.ServiceLimits["batch"])
}
