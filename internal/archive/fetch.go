package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
	"flowdedup/internal/stream/epochlog"
)

const (
	// concurrentLogCount is the number of logs that one fetch reads at a time.
	concurrentLogCount = 32
	// maxReadAhead limits the records of a range read, and so its memory.
	maxReadAhead = 16
)

// Fetcher reads spans from the archive, and keeps the definitions that it has read. It is not safe for concurrent use.
type Fetcher struct {
	service *Service
	state   *state.State
	// readers has one for each period, because a restored cluster reuses the IDs of streams.
	readers map[model.TimeRange]*epochlog.RemoteReader
}

// NewFetcher returns a fetcher for one read request.
func (s *Service) NewFetcher(current *state.State) *Fetcher {
	return &Fetcher{service: s, state: current, readers: map[model.TimeRange]*epochlog.RemoteReader{}}
}

// FetchTrace is stream.Service.FetchForClient for archived positions. A missing object gives fs.ErrNotExist.
func (f *Fetcher) FetchTrace(
	ctx context.Context, location stream.TraceLocation, maxSize int,
) (stream.FetchedTrace, error) {
	readObject := func(_ context.Context, _ object, read func() error) error { return read() }
	traces, err := f.fetchTraces(ctx, []stream.TraceLocation{location}, maxSize, readObject)
	return traces[0], err
}

// FetchTraces is stream.Service.FetchTraces for distinct windows. The positions in damaged objects are lost. Another
// object that cannot be read gives a state.UnreadArchiveError.
func (s *Service) FetchTraces(
	ctx context.Context, locations []stream.TraceLocation, maxSize int,
) ([]stream.FetchedTrace, error) {
	current := s.config.View.GetState()
	call := s.newPartialRead(current)
	traces, err := s.NewFetcher(current).fetchTraces(ctx, locations, maxSize, call.readObject)
	if err != nil || len(call.unread) == 0 {
		return traces, err
	}
	unread := &state.UnreadArchiveError{Periods: map[model.TraceID][]state.UnreadPeriod{}}
	for _, location := range locations {
		for _, position := range location.Positions {
			target := getLogObject(current, epochlog.Key{Stream: position.Stream, Epoch: position.Epoch})
			if period, isUnread := call.unread[target]; isUnread {
				unread.Periods[location.ID] = []state.UnreadPeriod{period}
			}
		}
	}
	return nil, unread
}

func getLogObject(current *state.State, key epochlog.Key) object {
	period := current.GetArchivePeriod(current.Settings.GetEpochStart(key.Epoch))
	return newObject(current, period).selectStream(key.Stream)
}

// fragmentRead is the read of one trace's spans from the request with ordinal.
type fragmentRead struct {
	ordinal uint32
	id      model.TraceID
	result  *[]byte
}

// fetch is one call of Fetcher.fetchTraces.
type fetch struct {
	*Fetcher
	remainingSize atomic.Int64
}

// fetchTraces reads each log through readObject.
func (f *Fetcher) fetchTraces(
	ctx context.Context, locations []stream.TraceLocation, maxSize int,
	readObject func(context.Context, object, func() error) error,
) ([]stream.FetchedTrace, error) {
	traces, readsByLog := make([]stream.FetchedTrace, len(locations)), map[epochlog.Key][]fragmentRead{}
	for traceIndex, location := range locations {
		fragments := make([][]byte, len(location.Positions))
		for index, position := range location.Positions {
			key := epochlog.Key{Stream: position.Stream, Epoch: position.Epoch}
			readsByLog[key] = append(readsByLog[key], fragmentRead{position.Ordinal, location.ID, &fragments[index]})
		}
		traces[traceIndex].Fragments = fragments
	}
	call := &fetch{Fetcher: f}
	call.remainingSize.Store(int64(maxSize))
	logs, ctx := errgroup.WithContext(ctx)
	logs.SetLimit(concurrentLogCount)
	for key, reads := range readsByLog {
		target := getLogObject(f.state, key)
		reader := cmp.Or(f.readers[target.Period], new(epochlog.RemoteReader))
		f.readers[target.Period] = reader
		logs.Go(func() error {
			return readObject(ctx, target, func() error { return call.readLog(ctx, reader, target, key, reads) })
		})
	}
	err := logs.Wait()
	for index := range traces {
		traces[index].IsLost = slices.ContainsFunc(traces[index].Fragments, func(data []byte) bool { return data == nil })
	}
	return traces, err
}

// readLog performs reads, which are of the log of key. It skips those whose every copy was lost before the upload.
func (f *fetch) readLog(
	ctx context.Context, reader *epochlog.RemoteReader, target object, key epochlog.Key, reads []fragmentRead,
) (err error) {
	name, period := target.getName(f.state), target.Period
	defer func() { f.service.recordFailure(name, period, err) }()
	var section []byte
	var logOffset int64
	err = f.service.visitSections(ctx, name, []int{int(key.Epoch - f.state.Settings.GetEpoch(period.From))},
		func(_ int, data []byte, end int64) { section, logOffset = data, end })
	if errors.Is(err, fs.ErrNotExist) && !errors.Is(err, host.ErrMissingDirectory) &&
		slices.ContainsFunc(f.state.Archive.ListGaps(), period.Overlaps) {
		return nil // The object was never written, and the period is reported as missed.
	}
	if err != nil || len(section) == 0 {
		return err
	}
	directory, err := epochlog.DecodeDirectory(key, section)
	if err != nil {
		return err
	}
	extractor := reader.OpenExtractor(directory, func(offset int64, size int) ([]byte, error) {
		return f.service.readRange(ctx, name, logOffset+offset, size)
	})
	defer extractor.Close()
	reads = slices.DeleteFunc(reads, func(read fragmentRead) bool { return int(read.ordinal) >= len(directory.Records) })
	if err := f.extractFragments(extractor, reads); err != nil {
		return fmt.Errorf("object %s: %w", name, err)
	}
	return nil
}

// extractFragments performs reads, and parses each request once.
func (f *fetch) extractFragments(extractor *epochlog.Extractor, reads []fragmentRead) error {
	slices.SortFunc(reads, func(a, b fragmentRead) int { return cmp.Compare(a.ordinal, b.ordinal) })
	var ordinals []uint32
	for _, read := range reads {
		ordinals = append(ordinals, read.ordinal)
	}
	for ordinals = slices.Compact(ordinals); len(ordinals) > 0; ordinals = ordinals[1:] {
		var ids []model.TraceID
		for len(ids) < len(reads) && reads[len(ids)].ordinal == ordinals[0] {
			ids = append(ids, reads[len(ids)].id)
		}
		visit := func(index int, fragment []byte) (nextIndex int) {
			if f.remainingSize.Add(-int64(len(fragment))) < 0 {
				return len(ids)
			}
			*reads[index].result = slices.Clone(fragment)
			return index + 1
		}
		if err := extractor.VisitTraces(ordinals[:min(maxReadAhead, len(ordinals))], ids, visit); err != nil {
			return err
		}
		if f.remainingSize.Load() < 0 {
			return stream.ErrTooLarge
		}
		reads = reads[len(ids):]
	}
	return nil
}
