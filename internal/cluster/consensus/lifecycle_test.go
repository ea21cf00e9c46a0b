package consensus

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

// loadOnlyMachine is a StateMachine for a replica that applies no command.
type loadOnlyMachine struct{ StateMachine }

func (loadOnlyMachine) Load(*Reader) error { return nil }

// The applied index and the record are written by different queues, so a crash can keep only the former.
func TestRestartRecoversAppliedMembership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine, logger := simhost.NewWorld(1).GetMachine("a").Start(), slog.New(slog.DiscardHandler)
		founding := raftstore.NewFoundingMembership([]Peer{{Node: "a"}, {Node: "b"}, {Node: "c"}})
		applied := founding.RemoveNode("c")
		proposed := applied.AddLearner(Peer{Node: "d"}, 1)
		config := raftstore.Config{Disk: machine.Disk, Directory: "/raft", Logger: logger}
		stored, _, err := raftstore.Open(t.Context(), config)
		require.NoError(t, err)
		batch, err := stored.NewLogBatch(0)
		require.NoError(t, err)
		for offset, next := range []raftstore.Membership{applied, proposed} {
			entry := encodeMembershipEntry(next)
			entry.Term, entry.Index = new(uint64(1)), new(uint64(2+offset))
			stored.GetRowFiles(MetadataGroup).WriteEntry(batch, entry)
		}
		raftstore.WriteRecord(batch, MetadataGroup, raftstore.Record{
			ID: 1, Term: 1, Commit: 2, Truncated: raftstore.GetFoundingPosition(),
			Membership: founding, Proposed: proposed, ProposedIndex: 3,
		})
		require.NoError(t, stored.CommitBatch(batch, pebble.Sync))
		batch = raftstore.NewStateBatch(stored.NewApplyBatch(0), stored.GetRowFiles(MetadataGroup), 0, nil, nil)
		raftstore.FinishApply(batch, raftstore.Position{Term: 1, Index: 2})
		require.NoError(t, stored.CommitBatch(batch, pebble.Sync))
		require.NoError(t, stored.Close())

		peers := transport.New(machine.Network, logger)
		defer peers.Close()
		service, err := New(Config{
			Host: machine, Directory: "/raft", Process: model.Process{Node: "a"}, Transport: peers, Logger: logger,
		})
		require.NoError(t, err)
		group := service.OpenGroup(MetadataGroup, loadOnlyMachine{})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.NoError(t, service.Run(ctx))
		require.Equal(t, applied, group.record.Membership)
	})
}
