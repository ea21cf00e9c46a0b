package materialize

import "flowdedup/internal/platform/model"

// canStoreCompactTraces is false while a replica may read only traces that are stored as OTLP.
func (s *Service) canStoreCompactTraces() bool {
	return s.config.Metadata.GetState().AllowsFormat(model.FormatVersion6)
}
