package registry

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/platform/model"
)

// newerMachine stores its state under the next format version.
type newerMachine struct{ *machine }

func (m newerMachine) Flush(batch *consensus.Batch) error {
	m.State.FormatVersion = formatVersion + 1
	return m.machine.Flush(batch)
}

func TestCommandOfNewerVersionIsRefused(t *testing.T) {
	command := encodeCommand(exportCommand, 0)
	command[0] = formatVersion + 1
	_, err := new(machine).Apply(nil, command)
	require.ErrorContains(t, err, "supports versions up to 4")
	_, err = checkRejection(new(Shard).proposeCommand(t.Context(), command))
	require.ErrorContains(t, err, "supports versions up to 4")
}

func TestStateOfNewerVersionIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settings := model.Settings{Bucket: time.Minute, PartitionCount: 1, ShardCount: 1}
		var group *consensus.Group
		cluster := consensustest.NewCluster(t, 1, 1, func(instance *consensustest.Instance) {
			group = instance.Service.OpenGroup(consensus.GetShardGroup(0), newerMachine{newMachine(0, settings)})
			group.SetPlacement(consensus.Placement{Founders: consensustest.ListPeers(0)})
		})
		cluster.WaitUntil("the node leads the shard", func() bool { return group.GetStatus().IsLeader })
		_, err := group.Propose(t.Context(), encodeCommand(exportCommand, 0))
		require.NoError(t, err)

		err = group.Read(t.Context(), newMachine(0, settings).Load)
		require.ErrorContains(t, err, "has format version 5, but this program supports versions up to 4")
	})
}
