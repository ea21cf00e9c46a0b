package epochlog

import (
	"fmt"
	"sync"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/compact"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// maxReadGap is the distance in bytes up to which one read of two records takes less CPU time than two reads.
const maxReadGap = 64 << 10

var spanExtractors = sync.Pool{New: func() any { return new(otlp.Extractor) }}

// pageReader is an open log.
type pageReader interface {
	readPages(start, end int64) (pageRange, error)
	close()
}

// Extractor reads traces from the requests of one log. It is not safe for concurrent use.
type Extractor struct {
	memory        extractionMemory
	log           pageReader
	recentEntries *entryCache
	directory     *Directory
	spans         *otlp.Extractor
	pages         pageRange
	// entries is the table of generation, or nil.
	entries    *entryTable
	generation uint32
}

// OpenExtractor opens the log of directory. The caller must close the result.
func (s *Store) OpenExtractor(directory *Directory) (*Extractor, error) {
	log, err := s.openFile(File{directory.Key, LogFile})
	if err != nil {
		return nil, err
	}
	host.EnableDirectIO(log.file)
	return &Extractor{
		log: log, directory: directory, recentEntries: &s.recentEntries, spans: spanExtractors.Get().(*otlp.Extractor),
		memory: s.extractionMemory,
	}, nil
}

// SetTables sets otlp.Extractor.GetTable until Close.
func (e *Extractor) SetTables(getTable func(index int) *compact.Table) { e.spans.GetTable = getTable }

// Close closes the log and recycles the buffers.
func (e *Extractor) Close() {
	e.log.close()
	bufferpool.Put(e.pages.buffer)
	e.SetTables(nil)
	spanExtractors.Put(e.spans)
	e.memory.release()
	*e = Extractor{}
}

// VisitTraces is otlp.Extractor.VisitTraces for the request with ordinals[0]. The other ordinals ascend, and are those
// of the next calls: it reads the nearby ones ahead.
func (e *Extractor) VisitTraces(ordinals []uint32, ids []model.TraceID, visit otlp.FragmentVisitor) error {
	location := e.directory.Records[ordinals[0]]
	// A short file or a bad sector must not hide the intact records before it.
	if !e.pages.hasRecord(location) && e.readAhead(ordinals) != nil {
		if err := e.readAhead(ordinals[:1]); err != nil {
			return err
		}
	}
	record, err := e.pages.getRecord(e.directory.Key, location)
	if err != nil {
		return err
	}
	if record.Compression == otlp.Columns {
		return e.spans.VisitColumnTraces(record.Payload, e.readDefinition, ids, visit)
	}
	request := record.Payload
	if record.Compression != otlp.None {
		if request, err = otlp.DecompressWithAllocator(record.Compression, request, &e.memory); err != nil {
			return err
		}
		defer bufferpool.Put(request)
	}
	return e.spans.VisitTraces(request, ids, visit)
}

// readAhead replaces e.pages with the records of ordinals, up to the first gap above maxReadGap.
func (e *Extractor) readAhead(ordinals []uint32) (err error) {
	start := e.directory.Records[ordinals[0]].Offset
	end := start
	for _, ordinal := range ordinals {
		location := e.directory.Records[ordinal]
		if location.Offset-end > maxReadGap {
			break
		}
		end = location.getEnd()
	}
	bufferpool.Put(e.pages.buffer)
	e.memory.reserve(int(end - start))
	e.pages, err = e.log.readPages(start, end)
	return err
}

func (e *Extractor) readDefinition(generation uint32, id columns.EntryID) ([]byte, error) {
	if e.entries == nil || e.generation != generation {
		e.entries, e.generation = e.recentEntries.getTable(dictionaryKey{e.directory.Key.Stream, generation}), generation
	}
	if entry := e.entries.findEntry(id); entry != nil {
		return entry, nil
	}
	location, err := e.directory.findDefinition(generation, id)
	if err != nil {
		return nil, err
	}
	pages, err := e.log.readPages(location.Offset, location.getEnd())
	if err != nil {
		return nil, err
	}
	defer bufferpool.Put(pages.buffer)
	record, err := pages.getRecord(e.directory.Key, location)
	if err == nil {
		err = e.entries.addDefinitions(record.Payload)
	}
	return e.entries.findEntry(id), err
}

func (l RecordLocation) getEnd() int64 { return l.Offset + int64(l.Size) }

// pageRange is the part of a log that starts at offset. buffer is from bufferpool, and holds data.
type pageRange struct {
	offset       int64
	data, buffer []byte
}

// readPages returns the aligned range that covers [start, end).
func (f inputFile) readPages(start, end int64) (pageRange, error) {
	pages := pageRange{offset: alignDown(start)}
	pages.data, pages.buffer = getAlignedBuffer(int(alignUp(end) - pages.offset))
	if err := f.readAt(pages.data, pages.offset); err != nil {
		bufferpool.Put(pages.buffer)
		return pageRange{}, err
	}
	return pages, nil
}

func (p *pageRange) hasRecord(location RecordLocation) bool {
	return p.offset <= location.Offset && location.getEnd() <= p.offset+int64(len(p.data))
}

// getRecord verifies and returns the record at location in the log of key. It refers to the memory of p.
func (p *pageRange) getRecord(key Key, location RecordLocation) (Record, error) {
	encoded := p.data[location.Offset-p.offset:][:location.Size]
	if !isRecordIntact(encoded, location) {
		return Record{}, fmt.Errorf("%w: invalid record at offset %d of %v", ErrMissing, location.Offset, key)
	}
	return decodeRecord(encoded), nil
}
