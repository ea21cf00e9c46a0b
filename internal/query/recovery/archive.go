package recovery

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"flowdedup/internal/archive"
	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/stream"
)

const (
	// searchMemory is for the sections that a search of the archive reads at a time.
	searchMemory = 4 << 20
	// optionalSearchTimeout is below the time after which a request without progress fails.
	optionalSearchTimeout = 4 * time.Second
)

// TryArchive calls search, which reads the archive. If isOptional is true, a failed or slow search is skipped, and the
// answer must say so.
func TryArchive(
	ctx context.Context, r *query.Request, isOptional bool, search func(context.Context) error,
) (isSkipped bool, _ error) {
	if !isOptional {
		return false, search(ctx)
	}
	r.RecordProgress()
	defer r.RecordProgress()
	searchContext, cancel := context.WithTimeout(ctx, optionalSearchTimeout)
	defer cancel()
	return search(searchContext) != nil, ctx.Err()
}

// selectArchived returns the part of timeRange in which the archive, or the checkpoints that wait for it, have records.
func selectArchived(current *state.State, timeRange model.TimeRange) (_ model.TimeRange, isEmpty bool) {
	if !current.Archive.IsEnabled() {
		return timeRange, true
	}
	timeRange.From = max(timeRange.From, current.Archive.From, current.Settings.Origin)
	return timeRange, timeRange.From >= timeRange.To
}

// getRecoverableFrom returns the earliest arrival time that the archive or, without one, the logs have.
func getRecoverableFrom(current *state.State) model.Time {
	if current.Archive.IsEnabled() {
		return current.Archive.From
	}
	return current.GetLookbackStart().Add(current.Settings.Window)
}

// searchArchive returns the windows and the late spans of id in timeRange, which ends before the lookback.
func searchArchive(
	ctx context.Context, r *query.Request, id model.TraceID, timeRange model.TimeRange,
) (windows []assembly.Window, late assembly.LateSpans, _ error) {
	timeRange, isEmpty := selectArchived(r.State, timeRange)
	if isEmpty {
		return nil, late, nil
	}
	if err := r.Archive.CheckURL(r.State); err != nil {
		return nil, late, newArchiveError(err)
	}
	if err := r.RetainMemory(ctx, searchMemory); err != nil {
		return nil, late, err
	}
	defer r.FreeMemory(searchMemory)
	records, err := r.Archive.FindRecords(ctx, r.State, id, timeRange, r.RecordProgress)
	if err != nil {
		return nil, late, newArchiveError(err)
	}
	windows, late = records.Decode(&r.State.Settings, timeRange)
	return windows, late, nil
}

func newArchiveError(cause error) error {
	return query.NewError(http.StatusServiceUnavailable, "the archive cannot be read: %v", cause)
}

// DescribeArchive returns a clause for the error about a trace that was not found, or "" without an archive.
func DescribeArchive(current *state.State) string {
	if !current.Archive.IsEnabled() {
		return ""
	}
	description := fmt.Sprintf("; the archive starts at %s", max(current.Archive.From, current.Settings.Origin))
	var periods []string
	for _, missed := range current.Archive.ListGaps() {
		periods = append(periods, fmt.Sprintf("from %s to %s", missed.From, missed.To))
	}
	if len(periods) > 0 {
		description += ", and has missed the spans that arrived " + strings.Join(periods, " and ")
	}
	return description
}

// spanSource fetches each position from its holders or, once they have released it, from the archive.
type spanSource struct {
	request *query.Request
	fetcher *archive.Fetcher
}

func newSpanSource(r *query.Request) query.StreamReader {
	if !r.State.Archive.IsEnabled() {
		return limitedStreams{r}
	}
	return &spanSource{request: r, fetcher: r.Archive.NewFetcher(r.State)}
}

// FetchForClient requires positions in ascending order of epoch.
func (s *spanSource) FetchForClient(
	ctx context.Context, location stream.TraceLocation, maxSize int,
) (fetched stream.FetchedTrace, err error) {
	current, archivedCount := s.request.State, 0
	for isReleased := true; isReleased; isReleased = errors.Is(err, stream.ErrReleased) {
		if latest := s.request.Metadata.GetState(); latest.Version > current.Version {
			current = latest
		}
		archivedCount = slices.IndexFunc(location.Positions, func(position model.Position) bool {
			return position.Epoch >= current.GetBodyWatermark()
		})
		if archivedCount < 0 {
			archivedCount, fetched, err = len(location.Positions), stream.FetchedTrace{}, nil
			break
		}
		held := stream.TraceLocation{ID: location.ID, Positions: location.Positions[archivedCount:]}
		fetched, err = limitedStreams{s.request}.FetchForClient(ctx, held, maxSize)
	}
	if err != nil || archivedCount == 0 {
		return fetched, err
	}
	for _, fragment := range fetched.Fragments {
		maxSize -= len(fragment)
	}
	location.Positions = location.Positions[:archivedCount]
	archived, err := s.fetchArchived(ctx, current, location, maxSize)
	archived.Fragments = append(archived.Fragments, fetched.Fragments...)
	archived.IsLost = archived.IsLost || fetched.IsLost
	return archived, err
}

// fetchArchived returns stream.ErrReleased if a position has expired or is in a missed period.
func (s *spanSource) fetchArchived(
	ctx context.Context, current *state.State, location stream.TraceLocation, maxSize int,
) (fetched stream.FetchedTrace, err error) {
	for _, position := range location.Positions {
		arrival := current.Settings.GetEpochStart(position.Epoch)
		if !current.Archive.IsEnabled() || arrival < s.request.State.Archive.From ||
			len(current.Archive.ListMissed(model.TimeRange{From: arrival, To: arrival + 1})) > 0 {
			return fetched, stream.ErrReleased
		}
	}
	if err := s.request.Archive.CheckURL(current); err != nil {
		return fetched, newArchiveError(err)
	}
	fetched, err = s.fetcher.FetchTrace(ctx, location, maxSize)
	if err != nil && !errors.Is(err, stream.ErrTooLarge) {
		return fetched, newArchiveError(err)
	}
	s.request.RecordProgress()
	return fetched, err
}
