package salvage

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
	"flowdedup/internal/cluster/raftstore/rows"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// scanTimeout allows for the scans of other groups, each of which can wait for bad sectors.
const scanTimeout = 10 * time.Minute

// ErrScanFailed means that a source has not answered, so that another attempt may succeed.
var ErrScanFailed = errors.New("a node has not served a scan")

var errNoIntactCopy = errors.New("no quarantined replica has an intact copy")

// Source is a voter's replica: a quarantined one, or an intact one whose group has no leader.
type Source struct {
	raftstore.Peer
	IsQuarantined bool
	// Applied is zero if it is unreadable.
	Applied, Last raftstore.Position
	Commit        uint64
}

// Target is the replica that a Merge rebuilds. Its methods fail once anything else has changed it.
type Target interface {
	// ReserveGeneration returns an empty state generation.
	ReserveGeneration(ctx context.Context) (uint32, error)
	// WriteBatch passes write to the log writer, and waits for it.
	WriteBatch(ctx context.Context, write func(*raftstore.Batch)) error
}

// Merge is one attempt to rebuild this node's replica.
type Merge struct {
	Group     raftstore.GroupID
	Target    Target
	Rows      *rows.Group
	Files     *raftstore.RowFiles
	Transport *transport.Transport
	// Sources include Local, this node's quarantined replica, which has the most advanced log.
	Local   *Source
	Sources []*Source
	// Every source's state is read at the position Applied. Commit is the commit index of the result.
	Applied raftstore.Position
	Commit  uint64

	// replays has an element for each source whose state is older than Applied.
	replays map[model.NodeID]*stateReplay
}

// WriteState writes the attached rows and the state at m.Applied to m.Target. It returns the keys and values of the
// later entries of m.Local, in the format of raftstore.AttachedRows.
func (m *Merge) WriteState(ctx context.Context) (tail []byte, err error) {
	if m.Commit > m.Local.Last.Index {
		return nil, fmt.Errorf("entry %d is committed, but the log ends at %d", m.Commit, m.Local.Last.Index)
	}
	if tail, err = m.readEntries(ctx, m.Applied.Index+1, m.Local.Last.Index); err != nil {
		return nil, err
	}
	sources, err := m.selectStateSources(ctx)
	if err != nil {
		return nil, err
	}
	generation, err := m.Target.ReserveGeneration(ctx)
	if err != nil {
		return nil, err
	}
	if err := m.mergeAttachedRows(ctx, sources, tail); err != nil {
		return nil, fmt.Errorf("attached rows: %w", err)
	}
	writeRows := func(rows []byte) error {
		prefix := raftstore.MakeStatePrefix(m.Group, generation)
		return m.Target.WriteBatch(ctx, func(batch *raftstore.Batch) { batch.SetRows(prefix, rows) })
	}
	if err := m.mergeRange(ctx, sources, raftstore.StateKeyTag, writeRows); err != nil {
		return nil, fmt.Errorf("state: %w", err)
	}
	return tail, nil
}

func (m *Merge) scanSource(
	ctx context.Context, source *Source, request scanRequest,
) (*scanResponse, error) {
	request.Group, request.Last = m.Group, source.Last
	if request.Tag == raftstore.StateKeyTag {
		request.Replay = m.replays[source.Node]
	}
	if !source.IsQuarantined {
		request.IntactAppliedIndex = source.Applied.Index
	}
	peer := transport.Peer{Node: source.Node, Address: source.Address}
	response, err := scanMethod.CallWithTimeout(ctx, scanTimeout, m.Transport, peer, &request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrScanFailed, err)
	}
	return response, nil
}

// readEntries returns the keys and values of the local log's entries first to last, from any source.
func (m *Merge) readEntries(ctx context.Context, first, last uint64) (rows []byte, err error) {
	for first <= last {
		previousFirst := first
		for _, source := range m.Sources {
			// A log that ends in the same term is a prefix of the local one. Any other shares its committed entries.
			end := min(last, source.Last.Index)
			if source.Last.Term != m.Local.Last.Term {
				end = min(end, max(source.Commit, source.Applied.Index))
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

// selectStateSources returns the sources whose states can be advanced to m.Applied, and sets replays.
func (m *Merge) selectStateSources(ctx context.Context) (selected []*Source, err error) {
	var rowSources []raftstore.Peer
	for _, source := range m.Sources {
		rowSources = append(rowSources, source.Peer)
	}
	m.replays = map[model.NodeID]*stateReplay{}
	for _, source := range m.Sources {
		if source.Applied.Index == 0 {
			continue
		}
		entries, err := m.readEntries(ctx, source.Applied.Index+1, m.Applied.Index)
		if errors.Is(err, errNoIntactCopy) {
			continue
		} else if err != nil {
			return nil, err
		}
		selected = append(selected, source)
		if len(entries) > 0 {
			m.replays[source.Node] = &stateReplay{Entries: entries, RowSources: rowSources}
		}
	}
	return selected, nil
}

// mergeRange passes all rows with tag to visit. It continues after each key with the source that reads furthest from
// there. So some source has always read across the gap between two keys, and none is omitted.
func (m *Merge) mergeRange(ctx context.Context, sources []*Source, tag byte, visit func([]byte) error) error {
	for request := (scanRequest{Tag: tag}); ; {
		best, failures := &scanResult{}, []string{}
		for _, source := range sources {
			response, err := m.scanSource(ctx, source, request)
			if err != nil {
				return err
			}
			result, err := decodeScanResult(response, m.Group)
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

func decodeScanResult(response *scanResponse, group raftstore.GroupID) (*scanResult, error) {
	result := &scanResult{scanResponse: *response}
	_, err := raftstore.VisitRows(response.Rows, func(key, value []byte, _ int) {
		if group == raftstore.MetadataGroup {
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
