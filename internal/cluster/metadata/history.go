package metadata

import "flowdedup/internal/cluster/state"

const (
	// maxHistoryBytes bounds history.deltas.
	maxHistoryBytes = 8 << 20
	// maxSnapshotAge is the number of versions for which an encoded snapshot is reused.
	maxSnapshotAge = 16
)

// history is a state with its latest deltas, for the nodes that are behind. It is not safe for concurrent use.
type history struct {
	state *state.State
	// deltas holds up to maxCount deltas, of the consecutive versions that end at state.Version.
	deltas              []historyDelta
	maxCount, byteCount int
	// snapshot is the cached encoding of snapshotVersion.
	snapshot        []byte
	snapshotVersion uint64
}

// historyDelta is an encoded delta, and the State.GetTermID of its base.
type historyDelta struct {
	encoded    []byte
	baseTermID uint64
}

func newHistory(maxCount int) history { return history{state: &state.State{}, maxCount: maxCount} }

// applyDelta does nothing if encoded does not continue h.state.
func (h *history) applyDelta(encoded []byte) (isApplied bool, err error) {
	next, err := state.ApplyDeltas(h.state, encoded)
	if err != nil || next == h.state {
		return false, err
	}
	if next.Version == h.state.Version+1 {
		h.appendDelta(encoded)
	} else {
		*h = newHistory(h.maxCount)
	}
	h.state = next
	return true, nil
}

func (h *history) appendDelta(encoded []byte) {
	h.deltas = append(h.deltas, historyDelta{encoded, h.state.GetTermID()})
	h.byteCount += len(encoded)
	for len(h.deltas) > h.maxCount || h.byteCount > maxHistoryBytes {
		h.byteCount -= len(h.deltas[0].encoded)
		h.deltas[0] = historyDelta{}
		h.deltas = h.deltas[1:]
	}
}

// listDeltas returns the encoded deltas that lead to h.state from a state with version and termID. Histories
// that have diverged reuse versions, so a state with another termID gets a snapshot. termID is zero if it is unknown.
func (h *history) listDeltas(version, termID uint64) [][]byte {
	if version >= h.state.Version {
		return nil
	}
	oldestBase := h.state.Version - uint64(len(h.deltas))
	if version != 0 && version >= oldestBase {
		if deltas := h.deltas[version-oldestBase:]; termID == 0 || termID == deltas[0].baseTermID {
			return appendEncodedDeltas(nil, deltas)
		}
	}
	// A snapshot replaces only an older version.
	if h.snapshot == nil || h.snapshotVersion < max(oldestBase, version+1) ||
		h.snapshotVersion+maxSnapshotAge < h.state.Version {
		h.snapshot, h.snapshotVersion = state.EncodeSnapshot(h.state), h.state.Version
	}
	return appendEncodedDeltas([][]byte{h.snapshot}, h.deltas[h.snapshotVersion-oldestBase:])
}

func appendEncodedDeltas(encoded [][]byte, deltas []historyDelta) [][]byte {
	for _, delta := range deltas {
		encoded = append(encoded, delta.encoded)
	}
	return encoded
}
