package archive

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
	"flowdedup/internal/stream/epochlog"
)

// concurrentLogCount is the number of logs that one fetch reads at a time.
const concurrentLogCount = 16

// uploadLogs writes an object with an entry for each epoch. Its section is the log's directory, which the log follows.
// Each directory is read twice, because those of a period can take tens of megabytes.
func (s *Service) uploadLogs(ctx context.Context, current *state.State, target object, extents []state.Extent) error {
	name := target.getName(current)
	first, last := getEpochs(current, target.Period)
	size, remaining := int64(last-first+1)*entrySize, extents
	var table []byte
	for epoch := first; epoch <= last; epoch++ {
		if len(remaining) == 0 || remaining[0].Epoch != epoch {
			table = appendEntry(table, name, int(epoch-first), size, nil)
			continue
		}
		directory, err := s.config.Streams.EncodeDirectory(epochlog.Key{Stream: target.Stream, Epoch: epoch})
		if err != nil {
			return err
		}
		table = appendEntry(table, name, int(epoch-first), size, directory)
		size, remaining = size+int64(len(directory))+remaining[0].Size, remaining[1:]
	}
	return s.putObject(ctx, name, size, table, func(output io.Writer) error {
		for _, extent := range extents {
			if err := s.writeEpoch(output, target.Stream, extent); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Service) writeEpoch(output io.Writer, id model.StreamID, extent state.Extent) error {
	key := epochlog.Key{Stream: id, Epoch: extent.Epoch}
	directory, err := s.config.Streams.EncodeDirectory(key)
	if err == nil {
		_, err = output.Write(directory)
	}
	if err == nil {
		err = s.config.Streams.WriteLog(output, key, extent.Size)
	}
	return err
}

// Fetcher reads spans from the archive, and keeps the definitions that it has read.
type Fetcher struct {
	service *Service
	state   *state.State
	logs    epochlog.RemoteReader
}

// NewFetcher returns a fetcher for one read request.
func (s *Service) NewFetcher(current *state.State) *Fetcher {
	return &Fetcher{service: s, state: current}
}

// fetch is one call of Fetcher.FetchTrace.
type fetch struct {
	*Fetcher
	location      stream.TraceLocation
	fragments     [][]byte
	remainingSize atomic.Int64
	isLost        atomic.Bool
}

// FetchTrace is stream.Service.FetchForClient for archived positions. A missing object gives fs.ErrNotExist.
func (f *Fetcher) FetchTrace(
	ctx context.Context, location stream.TraceLocation, maxSize int,
) (stream.FetchedTrace, error) {
	call := &fetch{Fetcher: f, location: location, fragments: make([][]byte, len(location.Positions))}
	call.remainingSize.Store(int64(maxSize))
	indexesByLog := map[epochlog.Key][]int{}
	for index, position := range location.Positions {
		key := epochlog.Key{Stream: position.Stream, Epoch: position.Epoch}
		indexesByLog[key] = append(indexesByLog[key], index)
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrentLogCount)
	for key, indexes := range indexesByLog {
		reads.Go(func() error { return call.readLog(ctx, key, indexes) })
	}
	err := reads.Wait()
	return stream.FetchedTrace{Fragments: call.fragments, IsLost: call.isLost.Load()}, err
}

// readLog sets the fragments with indexes, whose positions are in the log of key.
func (f *fetch) readLog(ctx context.Context, key epochlog.Key, indexes []int) error {
	period := f.state.GetArchivePeriod(f.state.Settings.GetEpochStart(key.Epoch))
	name := object{Period: period, Stream: key.Stream}.getName(f.state)
	section, logOffset, err := f.service.readSection(ctx, name, int(key.Epoch-f.state.Settings.GetEpoch(period.From)))
	directory := &epochlog.Directory{Key: key}
	if err == nil && len(section) > 0 {
		directory, err = epochlog.DecodeDirectory(key, section)
	}
	if err != nil {
		return err
	}
	getOrdinal := func(index int) uint32 { return f.location.Positions[index].Ordinal }
	slices.SortFunc(indexes, func(a, b int) int { return int(getOrdinal(a)) - int(getOrdinal(b)) })
	var ordinals []uint32
	for _, index := range indexes {
		if int(getOrdinal(index)) >= len(directory.Records) {
			f.isLost.Store(true) // Every copy was lost before the upload.
			break
		}
		ordinals = append(ordinals, getOrdinal(index))
	}
	extractor := f.logs.OpenExtractor(directory, func(offset int64, size int) ([]byte, error) {
		return f.service.readRange(ctx, name, logOffset+offset, size)
	})
	defer extractor.Close()
	for number := range ordinals {
		// A range read has at most maxReadAhead records, which bounds its memory.
		const maxReadAhead = 16
		next := ordinals[number:min(number+maxReadAhead, len(ordinals))]
		err := extractor.VisitTraces(next, []model.TraceID{f.location.ID}, func(_ int, fragment []byte) int {
			if f.remainingSize.Add(-int64(len(fragment))) >= 0 {
				f.fragments[indexes[number]] = slices.Clone(fragment)
			}
			return 1
		})
		if err != nil {
			return fmt.Errorf("object %s: %w", name, err)
		}
		if f.remainingSize.Load() < 0 {
			return stream.ErrTooLarge
		}
	}
	return nil
}
