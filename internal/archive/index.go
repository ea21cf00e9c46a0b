package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/bloom"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	// groupSize is the number of partitions in an index object. The partition count grows with the cluster.
	groupSize = 64
	// sectionsPerPartition divides a period's records by hash, so that a lookup reads about 1/8,000 of them.
	sectionsPerPartition = 32
)

// getSection uses the low bits of the hash, because the high ones select the partition.
func getSection(id *model.TraceID) int { return int(xxh3.Hash(id[:]) % sectionsPerPartition) }

// getFilterHash is independent of the hash that selects the partition and the section.
func getFilterHash(id *model.TraceID) uint64 { return xxh3.HashSeed(id[:], 1) }

// countSections returns the number of sections with records in the index object of group. As many filters follow them.
func countSections(current *state.State, group int) int {
	return min(groupSize, current.Settings.PartitionCount-group*groupSize) * sectionsPerPartition
}

// buildFilter returns the filter of the trace IDs of records, which is empty if they are.
func buildFilter(records assembly.Records) bloom.Filter {
	var hashes []uint64
	for id := range records.IterateRecords {
		hashes = append(hashes, getFilterHash(id))
	}
	if len(hashes) == 0 {
		return nil
	}
	filter := bloom.NewFilter(len(hashes))
	for _, hash := range hashes {
		filter.AddHash(hash)
	}
	return filter
}

// uploadIndex writes an object with the records of the partitions of target.Group.
// The table comes first and needs all sizes, so the sections wait in a file.
func (s *Service) uploadIndex(ctx context.Context, current *state.State, target object, put objectWriter) error {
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
	return put(size, table, func(output io.Writer) error {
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
	name, sectionCount := target.getName(current), countSections(current, target.Group)
	size = 2 * int64(sectionCount) * entrySize
	var sections [sectionsPerPartition][]byte
	var filters [][]byte
	for partition := target.Group * groupSize; len(filters) < sectionCount; partition++ {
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
			filters = append(filters, buildFilter(section))
			sorted, size, sections[index] = append(sorted, section...), size+int64(len(section)), section[:0]
		}
		_, err = output.Write(sorted)
		bufferpool.Put(records)
		if err != nil {
			return nil, 0, err
		}
	}
	for _, filter := range filters {
		table, size = appendEntry(table, name, len(table)/entrySize, size, filter), size+int64(len(filter))
	}
	_, err := output.Write(slices.Concat(filters...))
	return table, size, err
}
