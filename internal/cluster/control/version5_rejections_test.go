package control

import (
	"encoding/base64"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/codec"
)

const version5HeartbeatWithDelays = "" +
	"pmdQcm9jZXNzo2ROb2RlYGdTdG9yZUlEAGtJbmNhcm5hdGlvbgBnVmVyc2lvbgBpQ2xvY2tTa2V3AGZTdGF0dXOkaFJlZnVz" +
	"YWxzgaJkRnJvbRkD6GJUbxkH0G5RdWV1ZWRTZXJ2aWNlc6FlYmF0Y2iBY3BheWVVc2FnZaIBTQEAAAAAAAAAAAACAwANoWVi" +
	"YXRjaIQBAZcAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAFoQ291bnRlcnOgbExhdGVzdEZvcm1hdABvUGF1c2VkQWRkcmVzc2Vz" +
	"gWNhOjE="

func TestHeartbeatOfFormatVersion5KeepsItsRefusalsAndUsage(t *testing.T) {
	encoded, err := base64.StdEncoding.DecodeString(version5HeartbeatWithDelays)
	require.NoError(t, err)
	var request Heartbeat
	require.NoError(t, codec.Decode(encoded, &request))
	require.Equal(t, state.RefusalHistory{{From: 1000, To: 2000}}, request.Status.Refusals)
	total := request.Status.Usage.Total
	require.Equal(t, [2]int{1, 3}, [2]int{int(total[quota.Spans]), int(total[quota.EndedSpans])})
}
