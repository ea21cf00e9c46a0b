package bootstrap

import (
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// maxFinishedStreamCount bounds the entries of WriterHistory.Streams that the state no longer lists.
const maxFinishedStreamCount = 128

// WriterHistory lists the streams that the processes of one data directory have written, and the terms in which they
// did. Unlike processHistory, it outlasts the process and the logs.
type WriterHistory struct {
	ClusterID     uint64
	IncarnationID uint64 `cbor:"InstanceID"`
	EpochLength   time.Duration
	Terms         []state.Term
	// Streams is in the order of addition.
	Streams []*WrittenStream
}

// WrittenStream is an entry of a WriterHistory.
type WrittenStream struct {
	ID         model.StreamID
	Holders    [2]state.Replica
	FirstEpoch model.Epoch
	// ReleasedBefore is after the epoch of every released log, or zero if there is none.
	ReleasedBefore model.Epoch
}

// EncodeFile returns the input of DecodeWriterHistory.
func (h *WriterHistory) EncodeFile() []byte { return state.EncodeFile(model.FormatVersion5, h) }

// DecodeWriterHistory returns an empty history with an error if data is damaged.
func DecodeWriterHistory(data []byte) (history WriterHistory, err error) {
	if err := state.DecodeFile(data, &history); err != nil {
		return WriterHistory{}, err
	}
	return history, nil
}

// FindStream returns the entry for id, or nil.
func (h *WriterHistory) FindStream(id model.StreamID) *WrittenStream {
	if index := slices.IndexFunc(h.Streams, func(stream *WrittenStream) bool { return stream.ID == id }); index >= 0 {
		return h.Streams[index]
	}
	return nil
}

// RecordState adds the terms of cluster and the streams of writer's directory, and reports whether h has changed.
func (h *WriterHistory) RecordState(cluster Incarnation, writer model.Process) (isChanged bool) {
	current := cluster.State
	if !current.IsRegistered(writer) || len(current.Terms) == 0 {
		return false
	}
	isChanged = h.IncarnationID != cluster.ID || !slices.Equal(h.Terms, current.Terms)
	if h.IncarnationID != cluster.ID {
		h.Streams = nil // Each incarnation assigns its own stream IDs.
	}
	h.ClusterID, h.IncarnationID, h.Terms = current.ClusterID, cluster.ID, current.Terms
	h.EpochLength = current.Settings.EpochLength
	for id, stream := range current.Streams {
		if stream.Writer.Node == writer.Node && stream.Writer.StoreID == writer.StoreID && h.FindStream(id) == nil {
			holders := [2]state.Replica{
				{Node: writer.Node, StoreID: writer.StoreID}, {Node: stream.Follower.Node, StoreID: stream.Follower.StoreID},
			}
			h.Streams = append(h.Streams, &WrittenStream{ID: id, Holders: holders, FirstEpoch: stream.FirstEpoch})
			isChanged = true
		}
	}
	for len(h.Streams) > maxFinishedStreamCount && current.Streams[h.Streams[0].ID] == nil {
		// The next entry covers the epochs of the dropped one, so that a loss is still marked.
		if dropped, next := h.Streams[0], h.Streams[1]; dropped.ReleasedBefore != 0 {
			next.FirstEpoch = min(next.FirstEpoch, dropped.FirstEpoch)
			next.ReleasedBefore = max(next.ReleasedBefore, dropped.ReleasedBefore)
		}
		h.Streams = h.Streams[1:]
	}
	return isChanged
}

// FindExclusion returns the streams of h that cluster lacks, or nil. logEnds has the epoch after each stream's last
// remaining log. Exclusion.Arrivals is empty if none of the streams has had a request.
func (h *WriterHistory) FindExclusion(cluster Incarnation, logEnds map[model.StreamID]model.Epoch) *Exclusion {
	current := cluster.State
	if len(h.Streams) == 0 {
		return nil
	}
	if h.ClusterID != current.ClusterID {
		return h.buildExclusion(cluster, logEnds, current.Settings.Origin, func(*WrittenStream, model.Time) bool {
			return true
		})
	}
	if h.IncarnationID != cluster.ID {
		return nil // The requests of a drill do not belong to the original cluster.
	}
	commonEnd := state.FindCommonEnd(h.Terms, current.Terms)
	hasCommonTerm := slices.ContainsFunc(h.Terms, func(term state.Term) bool {
		return slices.Contains(current.Terms, term)
	})
	exclusion := h.buildExclusion(cluster, logEnds, commonEnd.Cursor, func(stream *WrittenStream, end model.Time) bool {
		if !hasCommonTerm && len(current.Terms) > 0 && end > current.Terms[0].Time.Add(2*current.GetLeaseDuration()) {
			return true // A lease from the cluster would have come with that term.
		}
		return stream.ID > commonEnd.LastStreamID || commonEnd.IsRecovery && hasLostStream(current, stream, end, commonEnd)
	})
	// Holders without a quorum acknowledge requests after declare-lost too, until their lease ends.
	for _, loss := range current.Losses {
		if exclusion != nil {
			break
		}
		exclusion = h.buildExclusion(cluster, logEnds, loss.To, func(stream *WrittenStream, end model.Time) bool {
			return current.Settings.GetEpochStart(stream.FirstEpoch) < loss.To && loss.To < end &&
				end <= loss.To.Add(current.GetLeaseDuration()) && areHoldersRemoved(current, stream)
		})
	}
	return exclusion
}

// buildExclusion returns the requests from start on of the streams that isMissing selects, or nil if it selects none.
func (h *WriterHistory) buildExclusion(
	cluster Incarnation, logEnds map[model.StreamID]model.Epoch, start model.Time,
	isMissing func(stream *WrittenStream, end model.Time) bool,
) *Exclusion {
	exclusion, settings := cluster.newExclusion(), model.Settings{EpochLength: h.EpochLength}
	exclusion.FirstEpoch = settings.GetEpoch(start)
	for _, stream := range h.Streams {
		from, to := max(stream.FirstEpoch, exclusion.FirstEpoch), max(stream.ReleasedBefore, logEnds[stream.ID])
		if !isMissing(stream, settings.GetEpochStart(to)) {
			continue
		}
		exclusion.Streams = append(exclusion.Streams, stream.ID)
		if from < to {
			exclusion.AddArrivals(model.TimeRange{From: settings.GetEpochStart(from), To: settings.GetEpochStart(to)})
		}
	}
	if len(exclusion.Streams) == 0 {
		return nil
	}
	exclusion.HasAllLogs = exclusion.Arrivals == model.TimeRange{}
	return exclusion
}

// hasLostStream reports whether state has continued from recovery without both holders of stream, whose requests have
// arrived before end.
func hasLostStream(state *state.State, stream *WrittenStream, end model.Time, recovery state.Term) bool {
	if known := state.Streams[stream.ID]; known != nil {
		return len(known.Copies) == 0
	}
	// A follower may have been removed after it had delivered the stream. Losses expire, so a later request counts too.
	hasLoss := slices.ContainsFunc(state.Losses, model.TimeRange{From: recovery.Cursor, To: recovery.Time}.Overlaps)
	return areHoldersRemoved(state, stream) && (hasLoss || end > recovery.Time.Add(state.GetLeaseDuration()))
}

func areHoldersRemoved(state *state.State, stream *WrittenStream) bool {
	return slices.Contains(state.Removed, stream.Holders[0]) && slices.Contains(state.Removed, stream.Holders[1])
}
