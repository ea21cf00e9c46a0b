package otlp

import (
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/platform/model"
)

// getMaxFieldSize returns the bound on an attribute with a template.ValueSlot in the format of rules.
func getMaxFieldSize(rules model.EpochRules) int {
	if rules.IsVersion5 {
		return columns.Version5MaxFieldSize
	}
	return template.MaxFieldSize
}

// encodeRecord is columns.Writer.EncodeRecord in the format of the rules of dictionary.
func encodeRecord(writer *columns.Writer, output []byte, dictionary *Dictionary) []byte {
	if dictionary.rules.IsVersion5 {
		return writer.EncodeVersion5Record(output, dictionary.generation)
	}
	return writer.EncodeRecord(output, dictionary.generation)
}
