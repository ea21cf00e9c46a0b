package consensus

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/codec"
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
		founding := newFoundingMembership([]Peer{{Node: "a"}, {Node: "b"}, {Node: "c"}})
		applied := founding.removeNode("c")
		proposed := applied.addLearner(Peer{Node: "d"}, 1)
		stored := newStore(machine.Disk, "/raft", databaseName, logger)
		require.NoError(t, stored.openDatabase())
		batch := &Batch{writes: stored.database.NewBatch()}
		for offset, next := range []membership{applied, proposed} {
			entry := next.encodeEntry()
			entry.Term, entry.Index = new(uint64(1)), new(uint64(2+offset))
			(&Group{id: MetadataGroup}).writeEntry(batch, entry)
		}
		batch.Set(makeAppliedKey(MetadataGroup, 0), codec.Encode(logPosition{Term: 1, Index: 2}))
		batch.Set(makeGroupKey(recordKeyTag, MetadataGroup), codec.Encode(replicaRecord{
			FormatVersion: formatVersion, ID: 1, Term: 1, Commit: 2, Truncated: getFoundingPosition(),
			Membership: founding, Proposed: proposed, ProposedIndex: 3,
		}))
		require.NoError(t, stored.commitBatch(batch, pebble.Sync))
		require.NoError(t, stored.close())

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
