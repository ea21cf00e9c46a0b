package state

import (
	"fmt"
	"math"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
)

// maxArchivePeriod makes a day 1,440 periods, which a lookup without a hint reads.
const maxArchivePeriod = time.Minute

// Archive describes the objects that keep spans recoverable beyond the lookback. Its times are bounds of periods.
type Archive struct {
	URL       string
	Retention time.Duration
	// Nodes lists the live members that have URL, in ascending order, except that NodesWithoutAccess come last. The first
	// one coordinates the uploads.
	Nodes []model.NodeID
	// NodesWithoutAccess lists those with an ArchiveStatus.AccessFailure.
	NodesWithoutAccess []model.NodeID `cbor:",omitempty"`
	// IsDisabled is true while no node has a URL. Cursor then retains nothing.
	IsDisabled bool `cbor:",omitempty"`
	// Each period from From to Cursor is either complete in the archive or in Missed. The nodes retain the logs and the
	// checkpoint segments from Cursor on.
	From, Cursor model.Time
	Missed       []model.TimeRange `cbor:",omitempty"`
	// Empty has the complete periods that have no objects, because no stream was open. It needs model.FormatVersion7.
	Empty []model.TimeRange `cbor:",omitempty"`
	// Incomplete has the uploaded periods that may lack spans, because they overlapped State.Losses by then.
	Incomplete []model.TimeRange `cbor:",omitempty"`
	// WriterID is in the names of the objects from Cursor on. It is zero until model.FormatVersion7 and a restore, and
	// then random for each IncarnationID. PreviousWriterID is that of the restored backup.
	IncarnationID, WriterID, PreviousWriterID uint64 `cbor:",omitempty"`
	// WriterPeriods has the periods before Cursor whose objects have a writer ID other than zero.
	WriterPeriods map[uint64][]model.TimeRange `cbor:",omitempty"`
	// ReleasingNode has lacked the disk space to wait for Cursor, and releases its logs before ReleasedTo. Their other
	// holders upload them. It needs model.FormatVersion7.
	ReleasingNode model.NodeID `cbor:",omitempty"`
	ReleasedTo    model.Time   `cbor:",omitempty"`
	// DeletedBefore is the time before which no period is known to have an object. It trails From.
	DeletedBefore model.Time `cbor:",omitempty"`
	// FormerURLs lists the archives that the cluster has replaced. It neither reads nor deletes their objects.
	FormerURLs []string `cbor:",omitempty"`
}

// ArchiveStatus is the part of a heartbeat that only a node with an archive sends.
type ArchiveStatus struct {
	URL       string
	Retention time.Duration
	// URLFailure is empty once the node has shown that URL works. It checks only a URL other than Archive.URL.
	URLFailure string `cbor:",omitempty"`
	// Uploaded lists the complete periods from Archive.Cursor on that the node knows of as a coordinator.
	Uploaded []model.TimeRange `cbor:",omitempty"`
	// WriterID is the Archive.WriterID of Uploaded. Those of its periods in which no stream was open are in Inherited if
	// Archive.PreviousWriterID has objects, and otherwise in Empty.
	WriterID         uint64            `cbor:",omitempty"`
	Inherited, Empty []model.TimeRange `cbor:",omitempty"`
	// IncarnationID is zero for the first incarnation.
	IncarnationID uint64 `cbor:",omitempty"`
	// Failure is the coordinator's last error, until its pending periods succeed.
	Failure string `cbor:",omitempty"`
	// BypassedFailure is the error of a node that has failed to write objects for this coordinator for two periods.
	BypassedFailure string `cbor:",omitempty"`
	// AccessFailure is empty unless the node can read none of the uploaded objects that it has tried.
	// IsAccessFailureLasting is true once that has continued for two periods.
	AccessFailure          string `cbor:",omitempty"`
	IsAccessFailureLasting bool   `cbor:",omitempty"`
	// Unreadable has the objects that the node has failed to read and tries again, and Damaged those with wrong content.
	Unreadable, Damaged UnreadableObjects `cbor:",omitzero"`
	// DeletedBefore is Archive.DeletedBefore as the node knows it from its own deletions, and DeletionFailure the error of
	// its last attempt as a coordinator.
	DeletedBefore   model.Time `cbor:",omitempty"`
	DeletionFailure string     `cbor:",omitempty"`
}

// UnreadableObjects has the periods of some objects, and the error of one.
type UnreadableObjects struct {
	Periods []model.TimeRange
	Failure string
}

// UnreadPeriod is a period with an object whose read has failed, and may succeed later.
type UnreadPeriod struct {
	model.TimeRange
	IsLasting bool
}

// UnreadArchiveError has the trace IDs for which a result is incomplete, because they need objects that cannot be read
// while the archive itself can. The result is valid for all other IDs.
type UnreadArchiveError struct {
	Periods map[model.TraceID][]UnreadPeriod
}

func (e *UnreadArchiveError) Error() string {
	return fmt.Sprintf("%d traces need objects of the archive that cannot be read", len(e.Periods))
}

// GetWriterID returns the writer ID in the names of the objects of period.
func (a *Archive) GetWriterID(period model.TimeRange) uint64 {
	if period.From >= a.Cursor {
		return a.WriterID
	}
	for id, periods := range a.WriterPeriods {
		if slices.ContainsFunc(periods, period.Overlaps) {
			return id
		}
	}
	return 0
}

// ListGaps returns the periods that may lack spans.
func (a *Archive) ListGaps() []model.TimeRange { return joinRanges(a.Missed, a.Incomplete) }

// ListAbsent returns the periods whose objects must not be read.
func (a *Archive) ListAbsent() []model.TimeRange { return joinRanges(a.Missed, a.Empty) }

func joinRanges(ranges, added []model.TimeRange) []model.TimeRange {
	for _, periods := range added {
		ranges = model.AddRange(ranges, periods)
	}
	return ranges
}

// IsEnabled reports whether a, which may be nil, receives uploads.
func (a *Archive) IsEnabled() bool { return a != nil && !a.IsDisabled }

// ListMissed returns the ranges of a.Missed that overlap timeRange.
func (a *Archive) ListMissed(timeRange model.TimeRange) []model.TimeRange {
	return slices.DeleteFunc(slices.Clone(a.Missed), func(missed model.TimeRange) bool {
		return !missed.Overlaps(timeRange)
	})
}

// GetArchivePeriod returns the period of the archive that contains t. A period consists of whole epochs.
func (s *State) GetArchivePeriod(t model.Time) model.TimeRange {
	length := max(min(s.Settings.Bucket, maxArchivePeriod).Truncate(s.Settings.EpochLength), s.Settings.EpochLength)
	start := t.Truncate(length)
	return model.TimeRange{From: start, To: start.Add(length)}
}

// GetWatermark returns the time from which a, which may be nil, still needs logs and checkpoint segments.
func (a *Archive) GetWatermark() model.Time {
	if !a.IsEnabled() {
		return math.MaxInt64
	}
	return a.Cursor
}

// GetLogWatermark returns the oldest epoch whose logs node keeps. For an empty node, it returns the oldest whose logs
// every holder keeps, and repairs.
func (s *State) GetLogWatermark(node model.NodeID) model.Epoch {
	if s.Archive == nil || s.Archive.ReleasedTo == 0 || node != "" && node != s.Archive.ReleasingNode {
		return s.GetBodyWatermark()
	}
	return max(s.GetBodyWatermark(), s.Settings.GetEpoch(s.Archive.ReleasedTo))
}

// GetLookbackStart returns the oldest arrival time whose requests a materializer can still need.
func (s *State) GetLookbackStart() model.Time {
	return s.Cursor.Add(-s.Settings.Window - s.Settings.Lookback)
}
