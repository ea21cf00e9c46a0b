package query

import (
	"flowdedup/internal/otlp"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/registry"
)

// ListRecordTags returns the resource attributes by which a user finds record. A kept record has no fingerprint.
func ListRecordTags(record registry.RecordKey, settings model.Settings) []otlp.Tag {
	bucket := otlp.Tag{Key: api.BucketKey, Value: settings.GetBucket(record.Bucket).From.String()}
	if record.IsKept(settings) {
		return []otlp.Tag{bucket}
	}
	return []otlp.Tag{{Key: api.FingerprintKey, Value: record.Fingerprint.String()}, bucket}
}
