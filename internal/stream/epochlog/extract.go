package epochlog

import (
	"encoding/binary"
	"fmt"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// Directory locates the records of one log. It is immutable.
type Directory struct {
	// Records is indexed by ordinal.
	Records     []RecordLocation
	definitions definitionTable
}

// ReadDirectory decodes the location section.
func (x Index) ReadDirectory() (*Directory, error) {
	section, err := x.appendSection(nil, locationSection)
	defer bufferpool.Put(section)
	if err != nil {
		return nil, err
	}
	rest, recordCount := section, len(section)/locationSize
	if !x.IsVersion3() {
		rest, recordCount = section[4:], int(binary.LittleEndian.Uint32(section))
	}
	directory := &Directory{Records: make([]RecordLocation, recordCount)}
	for ordinal := range directory.Records {
		directory.Records[ordinal], rest = decodeLocation(rest), rest[locationSize:]
	}
	for len(rest) > 0 {
		record := DefinitionRecord{location: decodeLocation(rest)}
		if record.listing, rest, err = columns.CutListing(rest[locationSize:]); err != nil {
			return nil, fmt.Errorf("index of %v: %w", x.key, err)
		}
		directory.definitions.addRecord(record)
	}
	return directory, nil
}

func appendLocation(section []byte, location RecordLocation) []byte {
	section = binary.LittleEndian.AppendUint64(section, uint64(location.Offset))
	section = binary.LittleEndian.AppendUint32(section, location.Size)
	return binary.LittleEndian.AppendUint32(section, location.Checksum)
}

func decodeLocation(entry []byte) RecordLocation {
	return RecordLocation{
		Offset:   int64(binary.LittleEndian.Uint64(entry)),
		Size:     binary.LittleEndian.Uint32(entry[8:]),
		Checksum: binary.LittleEndian.Uint32(entry[12:]),
	}
}

// Extractor keeps its buffers and its last log file between requests. The zero value is ready. Its user calls CloseLog
// before it becomes idle.
type Extractor struct {
	otlp.Extractor
	log inputFile
}

// CloseLog closes the last log file, if there is one.
func (e *Extractor) CloseLog() {
	e.log.close()
	e.log = inputFile{}
}

func (e *Extractor) openLog(store *Store, key Key) error {
	if e.log.store == store && e.log.key == key {
		return nil
	}
	e.CloseLog()
	log, err := store.openFile(File{key, LogFile})
	if err == nil {
		host.EnableDirectIO(log.file)
		e.log = log
	}
	return err
}

// ExtractTraces returns what extractor.ExtractTraces returns for the request at location in the log of key.
func (s *Store) ExtractTraces(
	key Key, directory *Directory, location RecordLocation, extractor *Extractor, ids []model.TraceID,
) (fragments [][]byte, err error) {
	if err := extractor.openLog(s, key); err != nil {
		return nil, err
	}
	log := extractor.log
	err = log.useRecord(location, func(record Record) error {
		if record.Compression == otlp.Columns {
			fragments, err = extractor.ExtractFromColumns(record.Payload, directory.definitions.newReader(log.readEntries), ids)
			return err
		}
		return record.useRequest(func(request []byte) error {
			fragments, err = extractor.ExtractTraces(request, ids)
			return err
		})
	})
	if err != nil {
		extractor.CloseLog() // A repair may replace the file.
	}
	return fragments, err
}

// readEntries returns the entries of a Definitions record.
func (f inputFile) readEntries(location RecordLocation) (entries [][]byte, err error) {
	cache, key := &f.store.recentDefinitions, definitionKey{f.key, location}
	if entries = cache.findEntries(key); entries != nil {
		return entries, nil
	}
	err = f.useRecord(location, func(record Record) error {
		entries, err = columns.DecodeDefinitions(record.Payload)
		return err
	})
	if err == nil {
		cache.addEntries(key, entries)
	}
	return entries, err
}

// useRecord passes a record of a log to use, until whose return it is valid.
func (f inputFile) useRecord(location RecordLocation, use func(Record) error) error {
	start := alignDown(location.Offset)
	pages, buffer := getAlignedBuffer(int(alignUp(location.Offset+int64(location.Size)) - start))
	defer bufferpool.Put(buffer)
	if err := f.readAt(pages, start); err != nil {
		return err
	}
	encoded := pages[location.Offset-start:][:location.Size]
	if !isRecordIntact(encoded, location) {
		return fmt.Errorf("%w: invalid record at offset %d of %v", ErrMissing, location.Offset, f.key)
	}
	return use(decodeRecord(encoded))
}
