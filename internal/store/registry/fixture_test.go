package registry_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/consensus/consensustest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/registry/registrytest"
)

const (
	origin   = registrytest.Origin
	bucket   = registrytest.Bucket
	interval = registrytest.Interval
)

// fixture acts as the assembler and the materializer of shard 0.
type fixture struct {
	registrytest.Cluster
	t      testing.TB
	shards map[model.NodeID]*registry.Shard
}

func startFixture(t testing.TB) *fixture {
	f := &fixture{t: t, shards: map[model.NodeID]*registry.Shard{}}
	f.Start(t, 1, func(instance *consensustest.Instance, service *registry.Service) {
		f.shards[instance.Process.Node] = service.ListShards()[0]
	})
	return f
}

func makeID(number int) (id [16]byte) {
	binary.BigEndian.PutUint64(id[8:], uint64(number)+1)
	return id
}

func makeMember(flow int, start model.Time) registry.Member {
	return registry.Member{
		Record: registry.RecordKey{Bucket: start - start%bucket, Fingerprint: makeID(flow)},
		Trace:  model.TraceKey{ID: makeID(flow), Start: start},
	}
}

// makeReport returns a report with one trace at start for each of flowCount flows.
func makeReport(start model.Time, flowCount int, partitions ...model.Partition) *model.Report {
	from := start - start%interval
	report := &model.Report{Partitions: partitions, Range: model.TimeRange{From: from, To: from + interval}}
	for flow := range flowCount {
		report.Claims = append(report.Claims, model.Claim{
			Fingerprint: makeID(flow), IsComplete: true, Trace: makeMember(flow, start).Trace,
			TraceCount: 1, ErrorCount: uint64(flow % 2), Durations: model.Histogram{{Index: 7, Count: 1}},
		})
	}
	return report
}

func (f *fixture) submitReport(report *model.Report) []model.Time {
	result, err := f.Client.SubmitReport(f.t.Context(), 0, report)
	require.NoError(f.t, err)
	return result.Cursors
}

func (f *fixture) submitEmptyReport(to model.Time) {
	f.submitReport(&model.Report{Partitions: []model.Partition{0, 1}, Range: model.TimeRange{From: origin, To: to}})
}

func (f *fixture) getLeader() *registry.Shard {
	id := consensus.GetShardGroup(0)
	f.WaitUntil("the preferred node leads", func() bool { return f.Nodes[0].GetStatus(id).IsSettled })
	f.GetSummary(0)
	return f.shards[f.Nodes[0].Node]
}

func (f *fixture) listTasks(queue registry.Queue) (ids []registry.TaskID, members []registry.Member) {
	require.NoError(f.t, f.getLeader().Read(func(snapshot *registry.Snapshot) {
		for _, task := range snapshot.ListTasks(queue, 2*origin, 1<<30) {
			ids, members = append(ids, task.ID), append(members, task.Members...)
		}
	}))
	return ids, members
}

func (f *fixture) putRecord(writer *registry.Writer, member registry.Member, data []byte, links ...model.TraceID) {
	trace := registry.StoredTrace{TraceKey: member.Trace, Location: writer.PutTrace(links, data)}
	writer.PutRepresentative(registry.Representative{
		Record: member.Record, Trace: trace, IsComplete: true, LinkTargets: links, Shape: member.Record.Fingerprint[:],
	})
}

// commit uses the commands of the fixture's format version.
func (f *fixture) commit(writer *registry.Writer, outcome registry.Outcome) error {
	if f.GetState().FormatVersion == model.FormatVersion3 {
		return writer.CommitVersion3(f.t.Context(), outcome)
	}
	return writer.Commit(f.t.Context(), outcome)
}

// storeClaims stores every queued claim with data and links.
func (f *fixture) storeClaims(data []byte, links ...model.TraceID) {
	ids, claims := f.listTasks(registry.CompleteClaims)
	writer := f.getLeader().NewWriter(f.GetSummary(0).Progress.Reported, ids...)
	for _, claim := range claims {
		f.putRecord(writer, claim, data, links...)
	}
	require.NoError(f.t, f.commit(writer, registry.Outcome{Finished: ids}))
}

// sealBuckets finishes the reports and the link work before to.
func (f *fixture) sealBuckets(to model.Time) {
	f.submitEmptyReport(to)
	ids, _ := f.listTasks(registry.CompleteRepresentatives)
	links := &registry.LinkUpdate{Version: f.GetSummary(0).LinkVersion, Activated: ids, Cursor: to}
	outcome := registry.Outcome{Links: links}
	for _, id := range ids {
		outcome.Finished = append(outcome.Finished, id.GetActivatedID())
	}
	require.NoError(f.t, f.commit(f.getLeader().NewWriter(to), outcome))
	require.Equal(f.t, to, f.GetSummary(0).Progress.Cursor)
}

func (f *fixture) getRecord(key registry.RecordKey) *registry.Record {
	records, err := f.Client.GetRecords(f.t.Context(), []registry.RecordKey{key}, registry.HeaderOnly)
	require.NoError(f.t, err)
	return records[0]
}
