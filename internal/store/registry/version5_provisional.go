package registry

import "flowdedup/internal/platform/model"

// Only a leader of format version 5 creates provisional groups, pending links and waiting tasks. This file applies its
// commands, and reads and deletes that state.

// provisionalOffset is added to RecordKey.Bucket of a provisional group, which puts it after every readable bucket.
const provisionalOffset model.Time = 1 << 62

// GetProvisionalKey returns the key of the provisional group of bucket. That group is not readable and has no
// representative. It stores the sources of the bucket's pending links and the traces that are connected to them.
func GetProvisionalKey(bucket model.Time) RecordKey {
	return RecordKey{Bucket: bucket + provisionalOffset}
}

// IsProvisional reports whether k is a result of GetProvisionalKey.
func (k RecordKey) IsProvisional() bool { return k.Bucket >= provisionalOffset }

// GetBucketStart returns the start of the bucket of a record or of a provisional group.
func (k RecordKey) GetBucketStart() model.Time { return k.Bucket % provisionalOffset }

// NewProvisionalHeader returns the header of the empty provisional group with key record. Member 0 of every group is
// in its header, so this one has a placeholder there, whose start bounds the reach as a representative's does.
func NewProvisionalHeader(record RecordKey) *Header {
	return &Header{Representative: model.TraceKey{Start: record.GetBucketStart()}, MemberCount: 1}
}

// Edge is a link between two windows, which is stored with the provisional group of Bucket.
type Edge struct {
	_        struct{} `cbor:",toarray"`
	Bucket   model.Time
	From, To model.TraceKey
}

func (e Edge) getKey(t table) key { return newKey(t).addTime(e.Bucket).addTrace(e.From).addTrace(e.To) }

func (d *decoder) readEdge() Edge {
	return Edge{Bucket: d.readTime(), From: d.readTrace(), To: d.readTrace()}
}

// ProvisionalUpdate is the part of a LinkUpdate that concerns provisional groups.
type ProvisionalUpdate struct {
	// Edges are final, and join their windows in both directions.
	Edges []Edge `cbor:",omitempty"`
	// Pending lists links from the source To to the target From, whose ID can still open a nearer window.
	Pending []Edge `cbor:",omitempty"`
	// Decided lists the pending links to delete.
	Decided []Edge `cbor:",omitempty"`
	// Anchor raises ShardState.ProvisionalAnchor.
	Anchor model.Time `cbor:",omitempty"`
}

// GetSealedTo returns a time up to which every bucket is sealed in this shard. See also GetSealedRange.
func (s *ShardState) GetSealedTo() model.Time {
	if s.ProvisionalFrom == 0 {
		return s.Progress.Cursor
	}
	return min(s.Progress.Cursor, s.ProvisionalFrom)
}

func (m *machine) applyProvisionalUpdate(update ProvisionalUpdate) {
	m.State.ProvisionalAnchor = max(m.State.ProvisionalAnchor, update.Anchor)
	for _, edge := range update.Edges {
		m.batch.Set(edge.getKey(edgeTable), nil)
		edge.From, edge.To = edge.To, edge.From
		m.batch.Set(edge.getKey(edgeTable), nil)
	}
	for _, link := range update.Pending {
		m.batch.Set(link.getKey(pendingTable), nil)
		if m.State.ProvisionalFrom == 0 || link.Bucket < m.State.ProvisionalFrom {
			m.State.ProvisionalFrom = link.Bucket
			m.State.raiseToBaseVersion()
		}
	}
	for _, link := range update.Decided {
		m.batch.Delete(link.getKey(pendingTable))
	}
}

// deleteProvisionalGroups deletes the provisional groups before the oldest pending link, unless a task may read them.
func (m *machine) deleteProvisionalGroups() {
	from, to := m.State.ProvisionalFrom, provisionalOffset-1
	if from == 0 || min(m.State.QueueHeads[DirectLinks], m.State.QueueHeads[IndirectLinks]) != noAnchor {
		return
	}
	links, buckets := m.ListPendingLinks(1), m.ListProvisionalBuckets()
	if m.State.ProvisionalFrom = 0; len(links) > 0 {
		m.State.ProvisionalFrom, to = links[0].Bucket, links[0].Bucket
	}
	if from == to {
		return
	}
	for _, bucket := range buckets {
		if bucket < to {
			m.deleteGroup(GetProvisionalKey(bucket))
		}
	}
	m.batch.DeleteRange(newKey(edgeTable).addTime(from), newKey(edgeTable).addTime(to))
}

func (m *machine) deleteGroup(record RecordKey) {
	m.deleteVersion3IndexRows(record)
	for _, t := range []table{headerTable, listTable, memberTable, unresolvedTable} {
		m.batch.DeleteRange(newKey(t).addTime(record.Bucket), newKey(t).addTime(record.Bucket+1))
	}
}

// ListProvisionalBuckets returns the starts of the buckets that have a provisional group.
func (s *Snapshot) ListProvisionalBuckets() (buckets []model.Time) {
	if s.State.ProvisionalFrom == 0 {
		return nil
	}
	s.scanRows(newKey(headerTable).addTime(provisionalOffset), newKey(headerTable).getEnd(),
		func(rowKey, _ *decoder) bool {
			buckets = append(buckets, rowKey.readRecord().GetBucketStart())
			return true
		})
	return buckets
}

// ListPendingLinks returns the first limit pending links, ordered by bucket and target.
func (s *Snapshot) ListPendingLinks(limit int) (links []Edge) {
	lower := newKey(pendingTable).addTime(s.State.ProvisionalFrom)
	s.scanRows(lower, newKey(pendingTable).getEnd(), func(rowKey, _ *decoder) bool {
		links = append(links, rowKey.readEdge())
		return len(links) < limit
	})
	return links
}

// ListWaitingTasks returns the first tasks of a deferred queue that wait for Task.Due. It stops once they have
// memberLimit members.
func (s *Snapshot) ListWaitingTasks(queue Queue, memberLimit int) (tasks []Task) {
	s.scanTasks(queue, noAnchor, func(task Task, members *decoder) bool {
		if task.Action != AddLargeMember {
			task.Members = members.readMembers()
			tasks, memberLimit = append(tasks, task), memberLimit-len(task.Members)
		}
		return memberLimit > 0
	})
	return tasks
}

// ListProvisionalNeighbors returns the windows that the edges of buckets join with trace.
func (s *Snapshot) ListProvisionalNeighbors(buckets []model.Time, trace model.TraceKey) (neighbors []model.TraceKey) {
	for _, bucket := range buckets {
		s.scanPrefix(newKey(edgeTable).addTime(bucket).addTrace(trace), func(rowKey, _ *decoder) bool {
			neighbors = append(neighbors, rowKey.readEdge().To)
			return true
		})
	}
	return neighbors
}

// IterateProvisionalTraces yields the members of the provisional groups.
func (s *traceSnapshot) IterateProvisionalTraces(yield func(model.TraceKey) bool) {
	s.scanRows(newKey(memberTable).addTime(provisionalOffset), newKey(memberTable).getEnd(),
		func(rowKey, row *decoder) bool {
			for trace := range s.iterateMemberRow(rowKey.readTime(), row, 0) {
				if !yield(trace.TraceKey) {
					return false
				}
			}
			return true
		})
}

// SelectBranchingEdges reports, for each of edges, whether an edge of buckets joins its From with a window other than
// its To.
func (s *Snapshot) SelectBranchingEdges(buckets []model.Time, edges []Edge) []bool {
	isSelected := make([]bool, len(edges))
	for _, bucket := range buckets {
		getPrefix := func(index int) key { return newKey(edgeTable).addTime(bucket).addTrace(edges[index].From) }
		s.visitPrefixes(len(edges), getPrefix, func(index int, rowKey, _ []byte) bool {
			isSelected[index] = isSelected[index] || (&decoder{data: rowKey[1:]}).readEdge().To != edges[index].To
			return !isSelected[index]
		})
	}
	return isSelected
}
