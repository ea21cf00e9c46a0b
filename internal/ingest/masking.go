package ingest

import (
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/otlp/mask"
	"flowdedup/internal/otlp/summary"
)

func (r *Receiver) getMasker(isRequested bool) *mask.Masker {
	if r.config.GetMasker == nil {
		return nil
	}
	return r.config.GetMasker(isRequested)
}

// findReplacements is otlp.Scanner.FindReplacements.
func (r *Receiver) findReplacements(record *columns.Record, dictionary *otlp.Dictionary) *otlp.Replacements {
	if masker := r.getMasker(false); masker != nil {
		return masker.FindReplacements(record, dictionary)
	}
	return nil
}

// needsMasking follows a successful decoder.Summarize.
func (r *Receiver) needsMasking(decoder *frame.Decoder) bool {
	masker := r.getMasker(false)
	return masker != nil && !masker.FindReplacements(decoder.GetRecord()).IsEmpty()
}

// maskRequest follows the scan of request, which had result. If it changes request, the masked one becomes the payload
// and is scanned.
func (e *export) maskRequest(
	request []byte, result otlp.ScanResult, batch *summary.Batch,
) (masked []byte, _ otlp.ScanResult, err error) {
	masker := e.receiver.getMasker(e.isMaskingRequested)
	if masker == nil {
		return request, result, nil
	}
	masked, err = masker.MaskFound(request, result.Replacements)
	if masked == nil {
		return request, result, err
	}
	e.recordSentNames(request, masked)
	if err := e.replacePayload(masked); err != nil {
		return nil, result, err
	}
	result, err = e.scanRequest(e.payload, batch)
	return e.payload, result, err
}
