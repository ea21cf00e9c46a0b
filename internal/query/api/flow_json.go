package api

import (
	"encoding/hex"
	"encoding/json"
	"strconv"
	"time"
)

// AppendJSONFields appends what json.Marshal writes between the braces of f. Reflection and the validation
// of each marshaler's result would be most of the time of listing a bucket.
func (f *Flow) AppendJSONFields(output []byte) []byte {
	output = appendTime(append(output, `"bucket":`...), f.Bucket)
	output = appendID(append(output, `,"fingerprint":`...), f.Fingerprint[:])
	output = strconv.AppendBool(append(output, `,"complete":`...), f.IsComplete)
	output = strconv.AppendBool(append(output, `,"external_parent":`...), f.HasExternalParent)
	output = appendID(append(output, `,"trace_id":`...), f.TraceID[:])
	output = appendTime(append(output, `,"window_start":`...), f.WindowStart)
	output = appendTime(append(output, `,"stored_at":`...), f.StoredAt)
	output = strconv.AppendUint(append(output, `,"occurrence_count":`...), f.OccurrenceCount, 10)
	output = strconv.AppendUint(append(output, `,"error_count":`...), f.ErrorCount, 10)
	if f.RootErrorCount != nil {
		output = strconv.AppendUint(append(output, `,"root_error_count":`...), *f.RootErrorCount, 10)
	}
	output = f.RootDuration.appendJSON(append(output, `,"root_duration":`...))
	output = appendSeconds(append(output, `,"duration_threshold_seconds":`...), f.DurationThresholdSeconds)
	output = appendTime(append(output, `,"first_seen":`...), f.FirstSeen)
	output = strconv.AppendBool(append(output, `,"may_be_partial":`...), f.MayBePartial)
	output = strconv.AppendBool(append(output, `,"new":`...), f.IsNew)
	if f.SubsetOf != nil {
		output = appendID(append(output, `,"subset_of":`...), f.SubsetOf[:])
	}
	output = appendString(append(output, `,"root_service":`...), f.RootService)
	output = appendString(append(output, `,"root_name":`...), f.RootName)
	output = strconv.AppendInt(append(output, `,"span_count":`...), int64(f.SpanCount), 10)
	output = strconv.AppendInt(append(output, `,"member_count":`...), int64(f.MemberCount), 10)
	return strconv.AppendBool(append(output, `,"truncated":`...), f.IsTruncated)
}

// appendJSON writes an empty array for nil Bins.
func (h *Histogram) appendJSON(output []byte) []byte {
	output = appendEstimate(append(output, `{"p50_seconds":`...), h.P50Seconds)
	output = appendEstimate(append(output, `,"p99_seconds":`...), h.P99Seconds)
	output = appendBounds(append(output, `,"p50_bounds_seconds":`...), h.P50BoundsSeconds)
	output = appendBounds(append(output, `,"p99_bounds_seconds":`...), h.P99BoundsSeconds)
	output = append(output, `,"bins":[`...)
	for index, bin := range h.Bins {
		if index > 0 {
			output = append(output, ',')
		}
		output = appendSeconds(append(output, `{"from_seconds":`...), bin.FromSeconds)
		output = appendSeconds(append(output, `,"to_seconds":`...), bin.ToSeconds)
		output = append(strconv.AppendUint(append(output, `,"count":`...), bin.Count, 10), '}')
	}
	return append(output, "]}"...)
}

func appendEstimate(output []byte, seconds *float64) []byte {
	if seconds == nil {
		return append(output, "null"...)
	}
	return appendSeconds(output, *seconds)
}

func appendBounds(output []byte, bounds *Bounds) []byte {
	if bounds == nil {
		return append(output, "null"...)
	}
	output = appendSeconds(append(output, '['), bounds[0])
	return append(appendSeconds(append(output, ','), bounds[1]), ']')
}

func appendSeconds(output []byte, seconds float64) []byte {
	return strconv.AppendFloat(output, seconds, 'f', -1, 64)
}

func appendTime(output []byte, value time.Time) []byte {
	return append(value.AppendFormat(append(output, '"'), time.RFC3339Nano), '"')
}

func appendID(output, id []byte) []byte {
	return append(hex.AppendEncode(append(output, '"'), id), '"')
}

func appendString(output []byte, text string) []byte {
	encoded, _ := json.Marshal(text) // Every string has an encoding.
	return append(output, encoded...)
}
