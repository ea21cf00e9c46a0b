package epochlog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/platform/bufferpool"
)

// Directory locates the records of one log. It is immutable.
type Directory struct {
	Key Key
	// Records is indexed by ordinal.
	Records     []RecordLocation
	definitions []DefinitionRecord
}

// ReadDirectory decodes the location section.
func (x Index) ReadDirectory() (*Directory, error) {
	section, err := x.appendSection(nil, locationSection)
	defer bufferpool.Put(section)
	if err != nil {
		return nil, err
	}
	return decodeDirectory(x.key, section, x.IsVersion3())
}

func decodeDirectory(key Key, section []byte, isVersion3 bool) (_ *Directory, err error) {
	rest, recordCount := section, len(section)/locationSize
	if !isVersion3 {
		rest, recordCount = section[4:], int(binary.LittleEndian.Uint32(section))
	}
	directory := &Directory{Key: key, Records: make([]RecordLocation, recordCount)}
	for ordinal := range directory.Records {
		directory.Records[ordinal], rest = decodeLocation(rest), rest[locationSize:]
	}
	for rest = slices.Clone(rest); len(rest) > 0; {
		record := DefinitionRecord{location: decodeLocation(rest)}
		if record.listing, rest, err = columns.CutListing(rest[locationSize:]); err != nil {
			return nil, fmt.Errorf("index of %v: %w", key, err)
		}
		directory.definitions = append(directory.definitions, record)
	}
	return directory, nil
}

// GetMemorySize returns the approximate bytes of d.
func (d *Directory) GetMemorySize() int64 {
	const directoryOverhead, definitionOverhead = 256, 40
	size := directoryOverhead + len(d.Records)*locationSize
	for _, record := range d.definitions {
		size += definitionOverhead + locationSize + len(record.listing)
	}
	return int64(size)
}

// findDefinition returns the location of the Definitions record that has an entry.
func (d *Directory) findDefinition(generation uint32, id columns.EntryID) (RecordLocation, error) {
	for _, record := range d.definitions {
		for index := range record.listing.GetCount() {
			if record.listing.GetID(index) == id && record.listing.GetGeneration() == generation {
				return record.location, nil
			}
		}
	}
	return RecordLocation{}, newUndefinedEntryError(generation, id)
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
