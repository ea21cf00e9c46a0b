package otlp

import (
	"bytes"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
)

// Validator validates and summarizes the parts of a record of Columns that another process has encoded. Whatever it
// accepts, Scan accepts with the same summaries. It rejects anything unusual without a reason, which a Scan of the
// rebuilt request gives. The zero value is ready for Reset.
type Validator struct{ state scanState }

// ValidTemplate is what the summaries of a valid template's spans have in common.
type ValidTemplate struct{ summary templateSummary }

// ValidResource is what a valid resource contributes to summaries.
type ValidResource struct{ summary *resourceSummary }

// Reset empties batch, which receives the summaries under rules. The caller must end with summary.Batch.EndRun.
func (v *Validator) Reset(rules model.EpochRules, batch *summary.Batch) error {
	batch.Reset(rules)
	v.state.batch = batch
	v.state.trimBuffers()
	return v.state.setRules(rules)
}

// ValidateTemplate accepts only a template that the encoder builds again from a valid span of it. So each part is
// where the encoder puts one, and no value can change a span's structure. The result refers to definition.
func (v *Validator) ValidateTemplate(definition template.Definition) (result ValidTemplate, isValid bool) {
	sample, err := template.BuildSample(definition)
	if err != nil || v.state.parseSpan(sample) != nil || v.state.getRejection() != "" ||
		!bytes.Equal(v.state.buildDefinition(sample, definition, false), definition) {
		return result, false
	}
	result.summary, err = v.state.summarizeTemplate(definition)
	return result, err == nil
}

// ValidateResource also makes the resource the current one.
func (v *Validator) ValidateResource(fields []byte) bool {
	return isPlainContext(fields) && v.state.parseContext(wire.ResourceSpansMessage, fields) == nil
}

// ValidateScope takes the fields of a ScopeSpans other than its spans.
func (v *Validator) ValidateScope(fields []byte) bool {
	return isPlainContext(fields) && v.state.parseContext(wire.ScopeSpansMessage, fields) == nil
}

// isPlainContext reports whether fields are a result of GetContainerFields that counts toward no limit.
func isPlainContext(fields []byte) bool {
	reader := wire.FieldReader{Data: fields}
	for reader.ReadField() {
		if reader.Tag != wire.TagContainerHeader && reader.Tag != wire.TagContainerSchemaURL {
			return false
		}
	}
	return reader.ErrorCode == 0 && len(fields) <= exemptContextSize
}

// SaveResource returns the resource of the last ValidateResource.
func (v *Validator) SaveResource() ValidResource { return ValidResource{v.state.saveResource()} }

// RestoreResource makes a result of SaveResource under the same rules the current resource.
func (v *Validator) RestoreResource(saved ValidResource) { v.state.restoreResource(saved.summary) }

// IsComplete is false if the template's spans must be rebuilt for Validator.AddSpan.
func (t *ValidTemplate) IsComplete() bool { return t.summary.isComplete }

// AddTemplateSpan summarizes a span of a complete template whose template.Layout accepts values and literals, unless an
// ID is zero.
func (v *Validator) AddTemplateSpan(valid *ValidTemplate, values *template.Values, literals []byte) (isValid bool) {
	if values.SpanID == 0 || *values.TraceID == [wire.TraceIDSize]byte{} {
		return false
	}
	common := v.state.applyLabelSlots(&valid.summary, literals)
	v.state.addTemplateSpan(common, values.TraceID, values.SpanID, values.ParentID, values.StartTime, values.EndTime)
	if evaluated := common.keep; evaluated != nil {
		candidates := v.state.keep.findCandidates(evaluated, values.StartTime, values.EndTime)
		v.state.addTemplateMatches(evaluated, candidates, values.Packed, literals)
	}
	return true
}

// AddSpan summarizes span, which is valid only if it has traceID.
func (v *Validator) AddSpan(span []byte, traceID *[wire.TraceIDSize]byte) (isValid bool) {
	isAccepted, _ := v.state.summarizeSpan(span)
	return isAccepted && bytes.Equal(v.state.traceID, traceID[:])
}
