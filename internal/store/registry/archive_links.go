package registry

import (
	"math"
	"math/rand/v2"
	"slices"

	"flowdedup/internal/platform/model"
)

// Each commit that gives groups new members or links also writes a row that names those groups. The leader later
// searches the archive and the shards for their unresolved links. These rows hold no cursor, so nothing waits for them.

// archivePackQueue is the Writer.packQueue of traces from the archive. No task has it.
const archivePackQueue Queue = math.MaxInt8

// ArchiveWork is a row that names groups whose unresolved links may lead into the archive.
type ArchiveWork struct {
	// Key is for LinkUpdate.FinishedArchiveWork.
	Key     []byte
	Records []RecordKey
}

// NewArchiveWriter is NewWriter for traces from the archive, whose pack is deleted a lookback after the bucket of now.
func (s *Shard) NewArchiveWriter(now model.Time) *Writer {
	w := s.NewWriter(now)
	w.packQueue = archivePackQueue
	return w
}

// PutArchiveWork makes ListArchiveWork return records once the time after has passed. It follows all calls of Flush.
func (w *Writer) PutArchiveWork(after model.Time, records []RecordKey) {
	w.rows.isAtomic = true
	for chunk := range slices.Chunk(records, maxRowMembers) {
		var row key
		for _, record := range chunk {
			row = row.addRecord(record)
		}
		w.rows.addRow(newKey(archiveWorkTable).addTime(after).addInteger(rand.Uint64()), row)
	}
}

// addArchiveWork names the groups that get links or members with the writer's last command, which has body.
func (w *Writer) addArchiveWork(body *update) {
	if current := w.shard.view.GetState(); !current.Archive.IsEnabled() && !current.AllowsFormat(model.FormatVersion7) {
		return
	}
	var records []RecordKey
	for _, record := range w.records {
		if record.UnresolvedCount > 0 {
			records = append(records, record.Key)
		}
	}
	if body.Links != nil {
		for _, growth := range body.Links.Growths {
			records = append(records, growth.Record)
		}
	}
	w.PutArchiveWork(body.Time, records)
}

// ListArchiveWork returns the first rows whose times are less than before, until they have recordLimit records.
func (s *Snapshot) ListArchiveWork(before model.Time, recordLimit int) (rows []ArchiveWork) {
	s.scanRows(newKey(archiveWorkTable), newKey(archiveWorkTable).addTime(before), func(rowKey, value *decoder) bool {
		work := ArchiveWork{Key: append(newKey(archiveWorkTable), rowKey.data...)}
		for ; value.hasMore(); recordLimit-- {
			work.Records = append(work.Records, value.readRecord())
		}
		rows = append(rows, work)
		return recordLimit > 0
	})
	return rows
}

// DeferredLink is a link whose search needs an object of the archive that cannot be read.
type DeferredLink struct {
	Record   RecordKey
	Target   model.TraceID
	IsDirect bool
	// SourceStarts has the window starts of the members with the link.
	SourceStarts []model.Time
	// UnreadTo is the end of the latest period with such an object.
	UnreadTo model.Time
}

// getDeferredLinksKey returns a key beyond those that ListArchiveWork and the expiry reach.
func getDeferredLinksKey(writtenAt model.Time) key {
	return newKey(archiveWorkTable).addTime(math.MaxInt64).addTime(writtenAt)
}

// PutDeferredLinks follows PutArchiveWork, which makes it a part of the writer's last command.
func (w *Writer) PutDeferredLinks(now model.Time, links []DeferredLink) {
	for chunk := range slices.Chunk(links, maxRowMembers) {
		var row key
		for _, link := range chunk {
			flaggedCount := uint64(len(link.SourceStarts)) << 1
			if link.IsDirect {
				flaggedCount |= 1
			}
			row = appendVarints(row.addRecord(link.Record).addID(link.Target).addTime(link.UnreadTo), flaggedCount)
			for _, start := range link.SourceStarts {
				row = row.addTime(start)
			}
		}
		w.rows.addRow(getDeferredLinksKey(now).addInteger(rand.Uint64()), row)
	}
}

// ListDeferredLinks returns the first rows whose times are less than before, until they have linkLimit links. keys is
// for LinkUpdate.FinishedArchiveWork.
func (s *Snapshot) ListDeferredLinks(before model.Time, linkLimit int) (keys [][]byte, links []DeferredLink) {
	s.scanRows(getDeferredLinksKey(0), getDeferredLinksKey(before), func(rowKey, value *decoder) bool {
		keys = append(keys, append(newKey(archiveWorkTable), rowKey.data...))
		for value.hasMore() {
			link := DeferredLink{Record: value.readRecord(), Target: value.readID(), UnreadTo: value.readTime()}
			flaggedCount := value.readVarint()
			for link.IsDirect = flaggedCount&1 != 0; flaggedCount > 1 && value.hasMore(); flaggedCount -= 2 {
				link.SourceStarts = append(link.SourceStarts, value.readTime())
			}
			links = append(links, link)
		}
		return len(links) < linkLimit
	})
	return keys, links
}

// ArchiveProgress describes the search of the archive for the links of one group.
type ArchiveProgress struct {
	// MemberCount is the number of the first members whose links were searched for.
	MemberCount int
	// NotBefore is the time that the archive must reach before those of the others are.
	NotBefore model.Time
}

// GetArchiveProgress returns the last value that Writer.PutArchiveProgress has stored for record, or zero.
func (s *Snapshot) GetArchiveProgress(record RecordKey) (progress ArchiveProgress) {
	if row := (decoder{data: s.getRow(newKey(archiveCountTable).addRecord(record))}); row.hasMore() {
		progress = ArchiveProgress{MemberCount: int(row.readVarint()), NotBefore: model.Time(row.readVarint())}
	}
	return progress
}

// PutArchiveProgress follows PutArchiveWork, which makes it a part of the writer's last command.
func (w *Writer) PutArchiveProgress(record RecordKey, progress ArchiveProgress) {
	value := appendVarints(nil, uint64(progress.MemberCount), uint64(progress.NotBefore))
	w.rows.addRow(newKey(archiveCountTable).addRecord(record), value)
}

// GetArchiveLookupCount returns the number of the links of the shard's groups in bucket that were searched for.
func (s *Snapshot) GetArchiveLookupCount(bucket model.Time) int {
	if row := (decoder{data: s.getRow(newKey(archiveCountTable).addTime(bucket))}); row.hasMore() {
		return int(row.readVarint())
	}
	return 0
}

// PutArchiveLookupCount sets the result of GetArchiveLookupCount. It follows PutArchiveWork too.
func (w *Writer) PutArchiveLookupCount(bucket model.Time, linkCount int) {
	w.rows.addRow(newKey(archiveCountTable).addTime(bucket), appendVarints(nil, uint64(linkCount)))
}

// ListUnresolvedTargets returns the first members of record with indexes in [from, to), and for each the targets of its
// links that the group lacks. It reads about linkLimit links. header is that of record.
func (s *traceSnapshot) ListUnresolvedTargets(
	record RecordKey, header *Header, from, to, linkLimit int,
) (members []model.TraceKey, targets [][]model.TraceID) {
	traces := s.readMembers(memberRange{Record: record, From: from, To: to}, header)
	locations := make([]Location, len(traces))
	for index, trace := range traces {
		locations[index] = trace.Location
	}
	targets = s.ListLinkTargets(locations, linkLimit)
	all := slices.Concat(targets...)
	isUnresolved := make(map[model.TraceID]bool, min(header.UnresolvedCount, len(all)))
	s.visitRows(len(all), func(index int) key { return getUnresolvedKey(record, all[index]) },
		func(index int, versions []byte) {
			if len(versions) == integerSize {
				isUnresolved[all[index]] = true
			}
		})
	for index := range targets {
		targets[index] = slices.DeleteFunc(targets[index], func(id model.TraceID) bool { return !isUnresolved[id] })
	}
	return traces[:len(targets)].listKeys(), targets
}

func (m *machine) deleteArchiveWork(keys [][]byte) {
	for _, rowKey := range keys {
		m.batch.Delete(rowKey)
	}
}
