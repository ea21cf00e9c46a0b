package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	// groupSize is the number of partitions in an index object. The partition count grows with the cluster.
	groupSize = 64
	// sectionsPerPartition divides a period's records by hash, so that a lookup reads about 1/8,000 of them.
	sectionsPerPartition = 32
	// concurrentPeriodCount is the number of periods that one search reads at a time.
	concurrentPeriodCount = 64
)

// getSection uses the low bits of the hash, because the high ones select the partition.
func getSection(id *model.TraceID) int { return int(xxh3.Hash(id[:]) % sectionsPerPartition) }

// uploadIndex writes an object with the records of the partitions of target.Group.
// The table comes first and needs all sizes, so the sections wait in a file.
func (s *Service) uploadIndex(ctx context.Context, current *state.State, target object) error {
	disk := s.config.Disk
	if err := host.CreateDirectory(disk, s.config.ScratchDirectory); err != nil {
		return err
	}
	path := disk.PathJoin(s.config.ScratchDirectory, "archive-"+rand.Text())
	defer func() { _ = disk.Remove(path) }() // The next start removes it otherwise.
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table, size, err := s.writeSections(ctx, current, target, file)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return s.putObject(ctx, target.getName(current), size, table, func(output io.Writer) error {
		input, err := disk.Open(path)
		if err != nil {
			return err
		}
		defer input.Close()
		_, err = io.CopyN(output, input, size-int64(len(table)))
		return err
	})
}

// writeSections returns the table and the size of the index object whose sections it writes to output.
func (s *Service) writeSections(
	ctx context.Context, current *state.State, target object, output io.Writer,
) (table []byte, size int64, _ error) {
	name, first := target.getName(current), target.Group*groupSize
	end := min(first+groupSize, current.Settings.PartitionCount)
	size = int64(end-first) * sectionsPerPartition * entrySize
	var sections [sectionsPerPartition][]byte
	for partition := first; partition < end; partition++ {
		records, err := s.config.Assembly.CopyRecords(ctx, model.Partition(partition), target.Period, nil)
		if err != nil {
			return nil, 0, err
		}
		s.config.Gate.YieldToRequests()
		for id, record := range records.IterateRecords {
			index := getSection(id)
			sections[index] = append(sections[index], record...)
		}
		sorted := records[:0]
		for index, section := range sections {
			table = appendEntry(table, name, len(table)/entrySize, size, section)
			sorted, size, sections[index] = append(sorted, section...), size+int64(len(section)), section[:0]
		}
		_, err = output.Write(sorted)
		bufferpool.Put(records)
		if err != nil {
			return nil, 0, err
		}
	}
	return table, size, nil
}

// FindRecords returns the records of id in the periods that overlap timeRange, which must be within the archive and
// closed. Periods that the archive has missed are skipped. It
// calls recordProgress, concurrently, for each period that it has read.
func (s *Service) FindRecords(
	ctx context.Context, current *state.State, id model.TraceID, timeRange model.TimeRange, recordProgress func(),
) (assembly.Records, error) {
	var results []*assembly.Records
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrentPeriodCount)
	for start := timeRange.From; start < timeRange.To && ctx.Err() == nil; start = current.GetArchivePeriod(start).To {
		period, result := current.GetArchivePeriod(start), new(assembly.Records)
		if len(current.Archive.ListMissed(period)) > 0 {
			continue
		}
		results = append(results, result)
		reads.Go(func() (err error) {
			if *result, err = s.readPeriod(ctx, current, id, period, timeRange.To); err == nil {
				recordProgress()
			}
			return err
		})
	}
	isCancelled := ctx.Err()
	if err := cmp.Or(reads.Wait(), isCancelled); err != nil {
		return nil, err
	}
	var records assembly.Records
	for _, result := range results {
		records = append(records, *result...)
	}
	return records, nil
}

// readPeriod reads a period that is not uploaded yet from the checkpoints, up to end.
func (s *Service) readPeriod(
	ctx context.Context, current *state.State, id model.TraceID, period model.TimeRange, end model.Time,
) (records assembly.Records, _ error) {
	partition := id.GetPartition(current.Settings.PartitionCount)
	var checkpointError error
	if period.From >= current.Archive.Cursor {
		closed := model.TimeRange{From: period.From, To: min(period.To, end)}
		if records, checkpointError = s.config.Assembly.CopyRecords(ctx, partition, closed, &id); checkpointError == nil {
			return records, nil
		}
	}
	name := object{Period: period, Group: int(partition) / groupSize}.getName(current)
	section, _, err := s.readSection(ctx, name, int(partition)%groupSize*sectionsPerPartition+getSection(&id))
	if err != nil {
		return nil, cmp.Or(checkpointError, err)
	}
	for recordID, record := range assembly.Records(section).IterateRecords {
		if *recordID == id {
			records = append(records, record...)
		}
	}
	return records, nil
}
