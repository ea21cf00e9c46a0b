package registry

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// version1Machine starts with the state row that the release of version 3 creates.
type version1Machine struct{ *machine }

func (m version1Machine) Load(reader *consensus.Reader) error {
	err := m.machine.Load(reader)
	m.State.FormatVersion = 1
	return err
}

// applyVersion3Update applies body, after a header for each of its growths, to a new shard, and calls read.
func applyVersion3Update(t *testing.T, body update, read func(*Snapshot)) {
	m := newMachine(0, model.Settings{Bucket: time.Minute, PartitionCount: 1, ShardCount: 1})
	var group *consensus.Group
	cluster := consensustest.NewCluster(t, 1, 1, func(instance *consensustest.Instance) {
		group = instance.Service.OpenGroup(consensus.GetShardGroup(0), version1Machine{m})
		group.SetPlacement(consensus.Placement{Founders: consensustest.ListPeers(0)})
	})
	cluster.WaitUntil("the node leads the shard", func() bool { return group.GetStatus().IsLeader })
	rows, encoded := rowBuffer{current: []byte{baseVersion, byte(updateCommand)}}, codec.Encode(body)
	for _, growth := range body.Links.Version3Growths {
		rows.addRow(newKey(headerTable).addRecord(growth.Record), appendHeader(nil, &Header{MemberCount: 1}))
	}
	_, err := group.Propose(t.Context(), key(append(rows.current, encoded...)).addInteger(uint64(len(encoded))))
	require.NoError(t, err)
	require.NoError(t, group.Read(t.Context(), func(reader *consensus.Reader) error {
		snapshot := m.newSnapshot(reader)
		read(snapshot)
		return snapshot.err
	}))
}

func TestStateOfVersion1IsRaisedByTheRowsThatItLacks(t *testing.T) {
	makeTasks := func(queue Queue) []Task { return []Task{{ID: TaskID{Queue: queue}, Members: []Member{{}}}} }
	for name, test := range map[string]struct {
		links           LinkUpdate
		claims          []Task
		expectedVersion int
	}{
		"indirect link": {links: LinkUpdate{Tasks: makeTasks(IndirectLinks)}, expectedVersion: 1},
		"deferred link": {links: LinkUpdate{Tasks: makeTasks(DeferredDirectLinks)}, expectedVersion: 3},
		"large claim":   {claims: makeTasks(LargeClaims), expectedVersion: 3},
		"pending link": {
			links: LinkUpdate{Provisional: ProvisionalUpdate{Pending: []Edge{{Bucket: 60_000}}}}, expectedVersion: 3,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				applyVersion3Update(t, update{Outcome: Outcome{Links: &test.links, Claims: test.claims}}, func(s *Snapshot) {
					require.Equal(t, test.expectedVersion, s.State.FormatVersion)
				})
			})
		})
	}
}

func TestAdditionsOfVersion3HaveTheOrderOfTheirCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		older, newer := RecordKey{Bucket: 60_000}, RecordKey{Bucket: 120_000}
		links := convertLinksToVersion3(LinkUpdate{
			Traces:  StoredTraces{{TraceKey: model.TraceKey{ID: model.TraceID{1}}}},
			Growths: []Growth{{Record: newer, Traces: IndexRanges{{0, 1}}}, {Record: older, Traces: IndexRanges{{0, 1}}}},
		})
		growths := links.Version3Growths
		require.Equal(t, older, growths[0].Record, "the release of version 4 applies growths in order of bucket")

		// The release of version 3 proposes and applies any order.
		growths[0], growths[1] = growths[1], growths[0]
		applyVersion3Update(t, update{Outcome: Outcome{Links: links}}, func(s *Snapshot) {
			additions := s.listAdditions(0)
			require.Len(t, additions, 2)
			require.Equal(t, newer, additions[0].Member.Record)
		})
	})
}
