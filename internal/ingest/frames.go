package ingest

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/frame"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/metric"
)

// frameCall is the state of an export whose message is a frame.
type frameCall struct {
	// getQuota returns the quota of the connection.
	getQuota func() frame.Quota
	receipt  []byte
	// isEncoded is true while the payload is the frame.
	isEncoded bool
	// isOverQuota is frame.Decoder.IsOverQuota.
	isOverQuota bool
}

type frameCounters struct{ summarized, rebuilt atomic.Uint64 }

func (r *Receiver) registerFrameMetrics(factory metric.Factory) {
	const help = "Frames of agents, by whether they were summarized directly or rebuilt and scanned."
	counters := &r.counters.frames
	factory.AddCounter("frames_total", help, prometheus.Labels{"path": "summarized"},
		metric.AdaptInteger(counters.summarized.Load))
	factory.AddCounter("frames_total", help, prometheus.Labels{"path": "rebuilt"},
		metric.AdaptInteger(counters.rebuilt.Load))
	factory.AddGauge("frame_dictionary_bytes", "Size of the templates, resources and scopes that agents have defined.",
		metric.AdaptInteger(r.config.Frames.GetSize))
}

// decodeFrame either fills batch and encoded, or replaces the payload with the OTLP request to scan.
func (e *export) decodeFrame(batch *summary.Batch) error {
	receiver := e.receiver
	e.memory.Free(e.encoded.Data)
	e.encoded = otlp.Payload{}
	decoder, err := receiver.config.Frames.OpenFrame(frame.Input{
		Frame: e.payload, Rules: receiver.config.Appender.GetRules(), Batch: batch,
		Quota: e.frame.getQuota(), Allocator: &e.memory,
	})
	if err != nil {
		return err
	}
	defer decoder.Close()
	e.frame.receipt, e.frame.isOverQuota = decoder.Receipt, decoder.IsOverQuota
	decoderSize := getEncoderSize(decoder.RequestSize)
	if err := e.memory.reserveBytes(decoderSize); err != nil {
		return err
	}
	defer e.memory.releaseBytes(decoderSize)

	var limitedServices map[string]bool
	if requestSize, isValid := decoder.Summarize(); isValid && !receiver.needsMasking(decoder) {
		limitedServices, err = e.findLimitedServices(requestSize, batch, otlp.ScanResult{})
		if err != nil {
			return err
		}
		if limitedServices == nil {
			receiver.counters.frames.summarized.Add(1)
			e.encoded, err = decoder.BuildPayload()
			return err
		}
	}
	return e.rebuildRequest(decoder, limitedServices)
}

// rebuildRequest makes the frame's request the payload, without limitedServices.
func (e *export) rebuildRequest(decoder *frame.Decoder, limitedServices map[string]bool) error {
	request, err := decoder.RebuildRequest()
	if err != nil {
		return err
	}
	e.receiver.counters.frames.rebuilt.Add(1)
	e.memory.Free(e.payload)
	e.payload, e.frame.isEncoded = request, false
	if limitedServices == nil {
		return nil
	}
	return e.removeServices(request, limitedServices)
}
