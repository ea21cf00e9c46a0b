package records

import (
	"context"

	"flowdedup/internal/assembly/fingerprint"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/store/registry"
)

// BandAliases has the keys of the flows with a representative that is too large for one shape, by the fingerprint of
// each of their duration bands. They apply to the smaller traces of those flows too.
type BandAliases map[model.Fingerprint]uint64

// AddBandAliases computes the fingerprint that the record at key has without duration thresholds, and adds its bands.
func (r *Reader) AddBandAliases(ctx context.Context, aliases BandAliases, key registry.RecordKey) error {
	record, err := r.readRecord(ctx, key)
	if err != nil {
		return err
	}
	defer r.FreeMemory(record.SpanCount * query.EntryMemory)
	if err := r.RetainMemory(ctx, record.SpanCount*query.EntryMemory); err != nil {
		return err
	}
	trace, err := r.ReadRepresentative(ctx, record)
	if err != nil {
		return err
	}
	rules := r.State.Identity.GetRules(record.Representative.Start)
	spans := make([]summary.Span, 0, record.SpanCount)
	var describer otlp.Describer
	err = trace.VisitParts(MaxPartSize, func(part []byte) error {
		r.Gate.YieldToRequests()
		r.RecordProgress()
		return describer.VisitSpans(part, rules, func(span *otlp.SpanDescription) {
			spans = append(spans, summarizeSpan(span, rules))
		})
	})
	if err != nil {
		return err
	}
	unbanded := *rules
	unbanded.DurationThresholds = nil
	base := new(fingerprint.Hasher).Compute(spans, &unbanded).Fingerprint
	alias := base.GetLeadingBits()
	aliases[base], aliases[key.Fingerprint] = alias, alias
	for _, other := range r.State.Identity {
		for _, threshold := range other.DurationThresholds {
			aliases[fingerprint.AddBand(base, threshold)] = alias
		}
	}
	return nil
}

// summarizeSpan sets the fields on which a fingerprint without a duration band depends.
func summarizeSpan(span *otlp.SpanDescription, rules *model.IdentityRules) summary.Span {
	result := summary.Span{
		ID: span.ID, ParentID: span.ParentID, Label: span.Label,
		TimeDigest: summary.NewTimeDigest(span.StartTime, span.EndTime),
	}
	if rules.KeepsIgnoredLabels {
		result.SetIgnoreFlags(span.IsIgnored, false)
	} else if span.IsIgnored {
		result.Label = model.IgnoredLabel
	}
	return result
}
