package registry

import (
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/model"
)

// A trace's content is its link targets followed by its TracesData. The head row holds the start of
// the content and is written last. The keys of the chunks with the remainder include a digest of the
// content, so two writers with different contents cannot mix their chunks.
const (
	maxHeadContentSize = 32 << 10
	maxChunkSize       = 1 << 20
)

// traceRow is a row of the trace table. Key excludes the table.
type traceRow struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

// encodeTrace returns the rows of a trace in the order in which they must be written.
func encodeTrace(trace model.TraceKey, linkTargets []model.TraceID, data []byte) (rows []traceRow) {
	content := make(key, 0, len(linkTargets)*idSize+len(data))
	for _, target := range linkTargets {
		content = content.addID(target)
	}
	content = append(content, data...)
	head := appendVarints(nil, uint64(len(linkTargets)), uint64(len(content)))
	if len(content) > maxHeadContentSize {
		digest := xxh3.Hash128(content).Bytes()
		head = append(head, digest[:]...)
		for chunk := range slices.Chunk(content[maxHeadContentSize:], maxChunkSize) {
			rowKey := key{}.addTrace(trace).addID(digest).addInteger(uint64(len(rows)))
			rows = append(rows, traceRow{Key: rowKey, Value: chunk})
		}
		content = content[:maxHeadContentSize]
	}
	return append(rows, traceRow{Key: key{}.addTrace(trace), Value: append(head, content...)})
}

// putTraceRows skips the rows of a trace whose head exists, because that content is final.
func (m *machine) putTraceRows(rows []traceRow) {
	isStored := m.findRows(len(rows), func(index int) key {
		return append(newKey(traceTable), rows[index].Key[:traceKeySize]...)
	})
	isWritten := make(map[[traceKeySize]byte]bool, len(rows))
	for index, row := range rows {
		if trace := [traceKeySize]byte(row.Key); !isStored[index] && !isWritten[trace] {
			m.batch.Set(append(newKey(traceTable), row.Key...), row.Value)
			isWritten[trace] = len(row.Key) == traceKeySize
		}
	}
}

// FindStoredTraces reports whether the content of each of traces is stored.
func (s *Snapshot) FindStoredTraces(traces []model.TraceKey) []bool {
	return s.findRows(len(traces), func(index int) key { return newKey(traceTable).addTrace(traces[index]) })
}

// FindLinkSources reports whether each of traces is stored and has links.
func (s *Snapshot) FindLinkSources(traces []model.TraceKey) []bool {
	hasLinks := make([]bool, len(traces))
	s.visitRows(len(traces), func(index int) key { return newKey(traceTable).addTrace(traces[index]) },
		func(index int, head []byte) { hasLinks[index] = (&decoder{data: head}).readVarint() > 0 })
	return hasLinks
}

// readContent returns the packed link targets of trace and, if shouldReadData is set, its
// TracesData. Both are nil if trace is not stored.
func (s *Snapshot) readContent(trace model.TraceKey, shouldReadData bool) (linkTargets, data []byte) {
	head := decoder{data: s.getRow(newKey(traceTable).addTrace(trace))}
	if !head.hasMore() {
		return nil, nil
	}
	linksSize, size := int(head.readVarint())*idSize, int(head.readVarint())
	var digest [idSize]byte
	if size > maxHeadContentSize {
		digest = head.readID()
	}
	if !shouldReadData {
		size = linksSize
	}
	content := slices.Grow(head.data, max(size-len(head.data), 0))
	for index := uint64(0); len(content) < size; index++ {
		chunk := s.getRow(newKey(traceTable).addTrace(trace).addID(digest).addInteger(index))
		if chunk == nil {
			s.recordError(errMalformed)
			return nil, nil
		}
		content = append(content, chunk...)
	}
	s.recordError(head.err)
	return content[:linksSize], content[linksSize:size]
}

// ListLinkTargets returns the targets of the links of a stored trace.
func (s *Snapshot) ListLinkTargets(trace model.TraceKey) (targets []model.TraceID) {
	packed, _ := s.readContent(trace, false)
	for target := range slices.Chunk(packed, idSize) {
		targets = append(targets, model.TraceID(target))
	}
	return targets
}

// listTraceData returns the TracesData of a prefix of traces, and its total size. It stops at a
// trace that is not stored, or once the size reaches maxPageSize.
func (s *Snapshot) listTraceData(traces []model.TraceKey) (results [][]byte, size int) {
	for _, trace := range traces {
		_, data := s.readContent(trace, true)
		if data == nil {
			break
		}
		results = append(results, data)
		if size += len(data); size >= maxPageSize {
			break
		}
	}
	return results, size
}
