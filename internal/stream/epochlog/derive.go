package epochlog

import (
	"fmt"
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// logScanner summarizes the blocks of the logs of one stream, in order.
type logScanner struct {
	store    *Store
	stream   model.StreamID
	rules    model.EpochRules
	requests *otlp.Scanner
	columns  *otlp.ColumnScanner
	batch    summary.Batch
	// entries is indexed by generation. It includes those of cancelled blocks, which equal any later ones with their IDs.
	entries map[uint32]*entryTable
}

// DeriveIndex scans a log under rules, writes its index with the runs, and returns it in memory. Reading must not need
// disk space, so only Index.CheckStoredRuns reports a failed write.
func (s *Store) DeriveIndex(derivation Derivation, rules model.EpochRules, requests *otlp.Scanner) (Index, error) {
	index, err := s.scanLog(derivation, rules, requests, nil)
	if err == nil {
		// An index shows that its log is durable, but a killed process may have left the log unsynced.
		err = s.syncLog(derivation.Key)
	}
	if err != nil {
		return Index{}, err
	}
	index.unstoredCause = s.writeWithRuns(index)
	return index, nil
}

// DeriveRuns is DeriveIndex for a reader of only the runs of the partitions that satisfy isSelected. It writes nothing.
func (s *Store) DeriveRuns(
	derivation Derivation, rules model.EpochRules, requests *otlp.Scanner, isSelected func(model.Partition) bool,
) (Index, error) {
	selection := make([]bool, derivation.PartitionCount)
	for partition := range selection {
		selection[partition] = isSelected(model.Partition(partition))
	}
	index, err := s.scanLog(derivation, rules, requests,
		func(id *model.TraceID) bool { return selection[id.GetPartition(len(selection))] })
	index.isSelected, index.unstoredCause = selection, errNoStoredRuns
	return index, err
}

// takeScanner reuses the scanner of an earlier epoch if it can, because most templates recur in every epoch.
func (s *Store) takeScanner(stream model.StreamID, rules model.EpochRules) (scanner *logScanner, err error) {
	scanner, _ = s.idleScanners.Get().(*logScanner)
	if scanner == nil || scanner.stream != stream || scanner.rules.GetVersion() != rules.GetVersion() ||
		len(scanner.entries) > 1 {
		scanner = &logScanner{store: s, stream: stream, rules: rules, entries: map[uint32]*entryTable{}}
		scanner.columns, err = otlp.NewColumnScanner(rules, scanner.getEntry)
	}
	return scanner, err
}

// scanLog returns the index of a log in memory. isSelected is otlp.ColumnScanner.IsSelected.
func (s *Store) scanLog(
	derivation Derivation, rules model.EpochRules, requests *otlp.Scanner, isSelected func(*model.TraceID) bool,
) (Index, error) {
	scanner, err := s.takeScanner(derivation.Stream, rules)
	if err != nil {
		return Index{}, err
	}
	scanner.requests, scanner.columns.IsSelected = requests, isSelected
	var builder IndexBuilder
	// A block is added only once the next one is known not to cancel it.
	var blockSummary BlockSummary
	var definitions []DefinitionRecord
	var blockOffset int64
	err = s.visitBlocks(derivation.Key, 0, derivation.LogSize, func(offset int64, block Block) (err error) {
		if !block.isCancellation() {
			builder.AddBlock(blockOffset, &blockSummary, definitions)
		}
		blockSummary, blockOffset = NewBlockSummary(block), offset
		if definitions, err = scanner.readDefinitions(block); err == nil {
			err = scanner.scanRecords(block, &blockSummary)
		}
		if err != nil {
			return fmt.Errorf("scan the block at offset %d of %v: %w", offset, derivation.Key, err)
		}
		return nil
	})
	if err != nil {
		return Index{}, err
	}
	s.idleScanners.Put(scanner)
	builder.AddBlock(blockOffset, &blockSummary, definitions)
	return s.BuildIndex(&builder, derivation, summary.GetLayout(rules), s.gate.YieldToRequests), nil
}

func (l *logScanner) readDefinitions(block Block) (records []DefinitionRecord, err error) {
	for location := range block.iterateRecords {
		record := decodeRecord(block.getEncodedRecord(location))
		if record.Compression != otlp.Definitions {
			continue
		}
		listing, _, err := columns.CutListing(record.Payload)
		if err == nil && !l.getEntryTable(listing.GetGeneration()).hasEntries(listing) {
			err = l.getEntryTable(listing.GetGeneration()).addDefinitions(record.Payload)
		}
		if err != nil {
			return nil, err
		}
		records = append(records, DefinitionRecord{location, slices.Clone(listing)})
	}
	return records, nil
}

func (l *logScanner) getEntryTable(generation uint32) *entryTable {
	if l.entries[generation] == nil {
		l.entries[generation] = new(entryTable)
	}
	return l.entries[generation]
}

func (l *logScanner) getEntry(generation uint32, id columns.EntryID) ([]byte, error) {
	if entry := l.getEntryTable(generation).findEntry(id); entry != nil {
		return entry, nil
	}
	return nil, newUndefinedEntryError(generation, id)
}

func (l *logScanner) scanRecords(block Block, contents *BlockSummary) (err error) {
	for location := range block.iterateRecords {
		l.store.gate.YieldToRequests()
		record := decodeRecord(block.getEncodedRecord(location))
		switch record.Compression {
		case otlp.Definitions:
			continue
		case otlp.Columns:
			err = l.columns.ScanRecord(record.Payload, &l.batch)
		default:
			err = record.useRequest(func(request []byte) error { return l.requests.ScanLogged(request, l.rules, &l.batch) })
		}
		if err != nil {
			return fmt.Errorf("record at offset %d: %w", location.Offset, err)
		}
		contents.AddRecord(location, record.ArrivalOffset, &l.batch, nil)
	}
	return nil
}
