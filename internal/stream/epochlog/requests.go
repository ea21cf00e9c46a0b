package epochlog

import (
	"cmp"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// VisitSpans calls visit with TracesData messages that hold all spans in the intact start of the log of key, including
// those of cancelled blocks. It needs no index. data is valid only during the call.
func (s *Store) VisitSpans(key Key, visit func(data []byte) error) error {
	size, err := s.MeasureLog(key)
	if err != nil || size == 0 {
		return err
	}
	scanner, err := s.takeScanner(key.Stream, model.EpochRules{Current: &model.IdentityRules{}})
	if err != nil {
		return err
	}
	var extractor otlp.Extractor
	return s.visitBlocks(key, 0, size, func(_ int64, block Block) error {
		_, err := scanner.readDefinitions(block)
		for location := range block.iterateRecords {
			switch record := decodeRecord(block.getEncodedRecord(location)); {
			case err != nil || record.Compression == otlp.Definitions:
			case record.Compression == otlp.Columns:
				err = scanner.visitTraces(record.Payload, &extractor, visit)
			default:
				err = record.useRequest(visit)
			}
		}
		return err
	})
}

// visitTraces calls visit with the spans of each trace in record, which has the encoding otlp.Columns.
func (l *logScanner) visitTraces(record []byte, extractor *otlp.Extractor, visit func(data []byte) error) error {
	if err := l.columns.ScanRecord(record, &l.batch); err != nil {
		return err
	}
	var ids []model.TraceID
	isListed := map[model.TraceID]bool{}
	for _, run := range l.batch.IterateRuns() {
		if id := *run.GetTraceID(); run.GetKind() == summary.Spans && !isListed[id] {
			ids, isListed[id] = append(ids, id), true
		}
	}
	var visitError error
	err := extractor.VisitColumnTraces(record, l.getEntry, ids, func(index int, fragment []byte) int {
		if visitError = visit(fragment); visitError != nil {
			return len(ids)
		}
		return index + 1
	})
	return cmp.Or(err, visitError)
}

// MoveFile moves file to destination, which must be on the same file system. It syncs neither directory.
func (s *Store) MoveFile(file File, destination *Store) error {
	return s.renameFile(file, destination, file)
}
