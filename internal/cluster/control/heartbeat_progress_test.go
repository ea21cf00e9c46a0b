package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

func TestGroupedProgressIsSmallAndDecodesToTheSameStatus(t *testing.T) {
	var expected Heartbeat
	for partition := range model.Partition(256) {
		cursor := model.Time(1.8e12) + model.Time(partition%3)
		expected.Status.Partitions = append(expected.Status.Partitions,
			state.PartitionProgress{Partition: partition, Epoch: 1<<32 + model.Epoch(partition%2), Reported: cursor})
		expected.Status.Checkpoints = append(expected.Status.Checkpoints,
			state.CheckpointRange{Partition: partition, From: cursor - 1000, To: cursor})
	}
	grouped := expected
	grouped.GroupProgress()
	require.Less(t, len(codec.Encode(&grouped)), len(codec.Encode(&expected))/7)

	for _, sent := range []*Heartbeat{&grouped, &expected} {
		var received Heartbeat
		require.NoError(t, codec.Decode(codec.Encode(sent), &received))
		received.UngroupProgress()
		require.Equal(t, expected, received)
	}
}
