package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/model"
)

// scanTimeout allows for the scans of other groups, each of which can wait for bad sectors.
const scanTimeout = 10 * time.Minute

var (
	errMergeSuperseded = errors.New("the replica has changed during the merge")
	errScanFailed      = errors.New("a node has not served a scan")
	errNoIntactCopy    = errors.New("no quarantined replica has an intact copy")
)

// replicaMerge is one attempt to rebuild this node's replica in its next state generation.
type replicaMerge struct {
	group *Group
	// sources are the quarantined voters, which include local, and the most advanced intact voter.
	local   *probeResponse
	sources probeResults
	// record is that of the result. Every source's state is read at the position record.Truncated.
	record raftstore.Record
	// replays has an element for each source whose state is older.
	replays map[model.NodeID]*stateReplay
}

func (m *replicaMerge) rebuildReplica(ctx context.Context) error {
	g := m.group
	if m.record.Commit > m.local.Last.Index {
		return fmt.Errorf("entry %d is committed, but the log ends at %d", m.record.Commit, m.local.Last.Index)
	}
	tail, err := m.readEntries(ctx, m.record.Truncated.Index+1, m.local.Last.Index)
	if err != nil {
		return err
	}
	sources, err := m.selectStateSources(ctx)
	if err != nil {
		return err
	}
	if err := m.reserveGeneration(ctx); err != nil {
		return err
	}
	if err := m.mergeAttachedRows(ctx, sources, tail); err != nil {
		return fmt.Errorf("attached rows: %w", err)
	}
	writeRows := func(rows []byte) error {
		prefix := raftstore.MakeStatePrefix(g.id, m.record.Generation)
		return m.writeBatch(ctx, func(batch *Batch) { batch.SetRows(prefix, rows) })
	}
	if err := m.mergeRange(ctx, sources, raftstore.StateKeyTag, writeRows); err != nil {
		return fmt.Errorf("state: %w", err)
	}
	return m.runStep(ctx, func() {
		g.service.config.Logger.Warn("restored a Raft replica from the quarantined ones",
			"group", g.id, "last_index", m.local.Last.Index)
		g.mayHaveHistory = true
		prefix := raftstore.MakeGroupKey(raftstore.LogKeyTag, g.id)
		g.restartReplica(m.record, func(batch *Batch) { batch.SetRows(prefix, tail) })
		g.rows.RequestVerification()
	})
}

// reserveGeneration empties the next generation. A snapshot or a restart of the replica takes it back.
func (m *replicaMerge) reserveGeneration(ctx context.Context) (err error) {
	g := m.group
	m.record.Generation, err = callEventLoop(ctx, g.service, func(reply func(uint32, error)) {
		if g.quarantined == nil || g.record.ID > m.record.ID {
			reply(0, errMergeSuperseded)
			return
		}
		if g.replica != nil {
			g.replica.incoming = incomingSnapshot{} // Its sender has been quarantined, or is behind.
		}
		g.clearNextGeneration()
		g.isMerging = true
		reply(g.record.Generation+1, nil)
	})
	return err
}

// runStep calls step on the event loop unless the merge is superseded, and waits for the writes that it queues.
func (m *replicaMerge) runStep(ctx context.Context, step func()) error {
	s := m.group.service
	_, err := callEventLoop(ctx, s, func(reply func(any, error)) {
		if !m.group.isMerging {
			reply(nil, errMergeSuperseded)
			return
		}
		step()
		s.writes.PushItems(logWrite{onDurable: func() { reply(nil, nil) }})
	})
	return err
}

func (m *replicaMerge) writeBatch(ctx context.Context, write func(*Batch)) error {
	return m.runStep(ctx, func() { m.group.service.writes.PushItems(logWrite{write: write}) })
}

func (m *replicaMerge) scanSource(
	ctx context.Context, source *probeResponse, request scanRequest,
) (*scanResponse, error) {
	if request.Group, request.Last = m.group.id, source.Last; request.Tag == raftstore.StateKeyTag {
		request.Replay = m.replays[source.Node]
	}
	if source.Quarantined == nil {
		request.IntactAppliedIndex = source.AppliedIndex
	}
	config := &m.group.service.config
	response, err := scanMethod.CallWithTimeout(ctx, scanTimeout, config.Transport, source.getPeer(), &request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errScanFailed, err)
	}
	return response, nil
}

// readEntries returns the keys and values of the local log's entries first to last, from any source.
func (m *replicaMerge) readEntries(ctx context.Context, first, last uint64) (rows []byte, err error) {
	for first <= last {
		previousFirst := first
		for _, source := range m.sources {
			// A log that ends in the same term is a prefix of the local one. Any other shares its committed entries.
			end := min(last, source.Last.Index)
			if source.Last.Term != m.local.Last.Term {
				end = min(end, max(source.Record.Commit, source.getAppliedPosition().Index))
			}
			if end < first {
				continue
			}
			response, err := m.scanSource(ctx, source, scanRequest{
				Tag:   raftstore.LogKeyTag,
				Lower: binary.BigEndian.AppendUint64(nil, first), Upper: binary.BigEndian.AppendUint64(nil, end+1),
			})
			if err != nil {
				return nil, err
			}
			if entries, err := raftstore.DecodeEntries(response.Rows, first); err == nil {
				rows, first = append(rows, response.Rows...), first+uint64(len(entries))
			}
		}
		if first == previousFirst {
			return nil, fmt.Errorf("%w of entry %d", errNoIntactCopy, first)
		}
	}
	return rows, nil
}

// selectStateSources returns the sources whose states can be advanced to record.Truncated, and sets replays.
func (m *replicaMerge) selectStateSources(ctx context.Context) (selected probeResults, err error) {
	var rowSources []Peer
	for _, source := range m.sources {
		rowSources = append(rowSources, Peer{Node: source.Node, Address: source.Address})
	}
	m.replays = map[model.NodeID]*stateReplay{}
	for _, source := range m.sources {
		if source.getAppliedPosition().Index == 0 {
			continue
		}
		entries, err := m.readEntries(ctx, source.getAppliedPosition().Index+1, m.record.Truncated.Index)
		if errors.Is(err, errNoIntactCopy) {
			continue
		} else if err != nil {
			return nil, err
		}
		if selected = append(selected, source); len(entries) > 0 {
			m.replays[source.Node] = &stateReplay{Entries: entries, RowSources: rowSources}
		}
	}
	return selected, nil
}

// mergeRange passes all rows with tag to visit. It continues after each key with the source that reads furthest from
// there. So some source has always read across the gap between two keys, and none is omitted.
func (m *replicaMerge) mergeRange(ctx context.Context, sources probeResults, tag byte, visit func([]byte) error) error {
	for request := (scanRequest{Tag: tag}); ; {
		best, failures := &scanResult{}, []string{}
		for _, source := range sources {
			response, err := m.scanSource(ctx, source, request)
			if err != nil {
				return err
			}
			result, err := decodeScanResult(response, m.group.id)
			if err != nil {
				return err
			}
			failures = append(failures, response.Failure)
			if !best.IsComplete && (result.IsComplete || bytes.Compare(result.lastKey, best.lastKey) > 0) {
				best, result = result, best
			}
			if tag == raftstore.StateKeyTag && !result.agreesWith(best) {
				return fmt.Errorf("the replicas differ between the keys %x and %x", request.Lower, best.lastKey)
			}
		}
		if best.lastKey == nil && !best.IsComplete {
			return fmt.Errorf("%w of the keys from %x on: %q", errNoIntactCopy, request.Lower, failures)
		}
		if err := visit(best.Rows); err != nil || best.IsComplete {
			return err
		}
		request.Lower = append(slices.Clone(best.lastKey), 0)
	}
}

type scanResult struct {
	scanResponse
	lastKey []byte
	// checksums has an element for each row. It ignores the order of the value's bytes, because maps are not sorted.
	checksums []uint64
}

func decodeScanResult(response *scanResponse, group GroupID) (*scanResult, error) {
	result := &scanResult{scanResponse: *response}
	_, err := raftstore.VisitRows(response.Rows, func(key, value []byte, _ int) {
		if group == MetadataGroup {
			value = nil // Each replica compresses its own order of the maps.
		}
		checksum := xxh3.HashSeed(key, uint64(len(value)))
		for _, element := range value {
			checksum += uint64(element)
		}
		result.lastKey, result.checksums = key, append(result.checksums, checksum)
	})
	return result, err
}

// agreesWith reports whether r and longer, which start at the same key, can be scans of one state.
func (r *scanResult) agreesWith(longer *scanResult) bool {
	expected := longer.checksums
	if !r.IsComplete {
		expected = expected[:min(len(expected), len(r.checksums))]
	}
	return slices.Equal(r.checksums, expected)
}
