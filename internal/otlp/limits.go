package otlp

import (
	"fmt"
	"slices"

	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
)

const (
	// MaxRequestSize is the limit on a request's size after decompression.
	MaxRequestSize = 64 << 20

	// Every extracted trace has its own copy of the resource and the scope, so a small request could expand to
	// terabytes. maxRepeatedSize bounds the further copies of what exceeds exemptContextSize in each of them.
	exemptContextSize = 16 << 10
	maxRepeatedSize   = 256 << 20
	// The traces of a stored pack share contexts that are much smaller than the pack. So the first maxDiscountedSize of
	// those bytes count as 1/discountDivisor of their size. That is for a whole request, as a trace can have each context.
	maxDiscountedSize = 1 << 20
	discountDivisor   = 8
)

// The errors for a request that exceeds a limit.
var (
	ErrTooLarge = fmt.Errorf("request exceeds the size limit of %d MiB after decompression", MaxRequestSize>>20)

	ErrContextTooLarge = fmt.Errorf(
		"resources and scopes over %d KiB exceed the limit of %d MiB when copied to each trace",
		exemptContextSize>>10, maxRepeatedSize>>20)
)

// chargeContext counts the copies of a context of over exemptContextSize bytes toward maxRepeatedSize.
func (s *scanState) chargeContext(contextSize, traceCount int) error {
	if traceCount <= 1 {
		return nil
	}
	chargedSize := contextSize - exemptContextSize
	discountedSize := min(chargedSize, maxDiscountedSize-s.discountedSize)
	s.discountedSize += discountedSize
	s.repeatedSize += (chargedSize - discountedSize + discountedSize/discountDivisor) * (traceCount - 1)
	if s.repeatedSize > maxRepeatedSize {
		return ErrContextTooLarge
	}
	return nil
}

// countTraces returns the number of distinct trace IDs in container, a ResourceSpans or a ScopeSpans.
func countTraces(message wire.MessageType, container []byte) int {
	iterator := wire.SpanIterator{Scopes: wire.FieldReader{Data: container}}
	if message == wire.ScopeSpansMessage {
		iterator = wire.SpanIterator{Spans: wire.FieldReader{Data: container}}
	}
	var ids []model.TraceID
	for iterator.ReadSpan() {
		if id := wire.FindLastValue(iterator.GetSpan(), wire.TagTraceID); len(id) == wire.TraceIDSize {
			ids = append(ids, model.TraceID(id))
		}
	}
	slices.SortFunc(ids, model.TraceID.Compare)
	return len(slices.Compact(ids))
}
