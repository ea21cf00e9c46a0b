package records

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/registry"
)

func (r *Reader) streamRepresentatives(ctx context.Context, output *query.ResponseStream) error {
	renderer := &recordRenderer{Reader: r, output: output}
	err := r.streamSelection(ctx, output, registry.WithTraces, func(record *registry.Record) error {
		return renderer.addRecord(ctx, record)
	})
	if err != nil {
		return err
	}
	return renderer.flushRecords(ctx, 0)
}

func (r *Reader) streamFlows(ctx context.Context, output *query.ResponseStream) error {
	if r.Parameters.GetFlag("summary") {
		return r.streamRecords(ctx, output, registry.HeaderOnly)
	}
	return r.streamRecords(ctx, output, registry.WithMembers)
}

func (r *Reader) streamOneFlow(ctx context.Context, output *query.ResponseStream) (err error) {
	var key registry.RecordKey
	key.Fingerprint, err = r.readFingerprint(ctx, "fingerprint")
	if err != nil {
		return err
	}
	key.Bucket, err = r.OpenBucket(ctx)
	if err != nil {
		return err
	}
	if err := r.RetainMemory(ctx, query.PageMemory); err != nil {
		return err
	}
	records, err := r.Registry.GetRecords(ctx, []registry.RecordKey{key}, registry.WithMembers)
	if err != nil {
		return err
	}
	if records[0] == nil {
		return query.NewError(http.StatusNotFound, "bucket %s has no flow %s", key.Bucket, key.Fingerprint)
	}
	return r.writeRecord(ctx, output, records[0], registry.WithMembers)
}

func (r *Reader) streamRecords(ctx context.Context, output *query.ResponseStream, detail registry.Detail) error {
	return r.streamSelection(ctx, output, detail, func(record *registry.Record) error {
		return r.writeRecord(ctx, output, record, detail)
	})
}

// streamSelection starts an NDJSON response and calls write for each record that the request selects.
func (r *Reader) streamSelection(
	ctx context.Context, output *query.ResponseStream, detail registry.Detail, write func(*registry.Record) error,
) error {
	selected := parseSelection(r.Parameters)
	selected.NewSince = r.State.Settings.GetBucket(selected.NewSince).From
	bucket, err := r.OpenBucket(ctx)
	if err != nil {
		return err
	}
	if err := checkTagKeys(selected.Labels.Tags, r.State.Identity.GetRules(bucket).TagKeys); err != nil {
		return err
	}
	output.SetHeader("Content-Type", "application/x-ndjson")
	if selected.Order == registry.ByFingerprint {
		return r.visitUnsortedPage(ctx, registry.RecordQuery{Bucket: bucket, Detail: detail}, selected, write)
	}
	key := []any{"page", selected.Selection, selected.offset, selected.limit}
	page, err := ComputeIfChanged(ctx, r, r.State.Settings.GetBucket(bucket), key, func() (sortedPage, error) {
		return r.listSortedPage(ctx, bucket, selected)
	})
	if err != nil {
		return err
	}
	output.SetHeader("Flowdedup-Match-Count", strconv.Itoa(page.MatchCount))
	return r.VisitKeys(ctx, page.Keys, detail, write)
}

// checkTagKeys fails if the key of one of filters, which are "key" or "key=value", is not in a bucket's tagKeys.
func checkTagKeys(filters, tagKeys []string) error {
	for _, filter := range filters {
		key, _, _ := strings.Cut(filter, "=")
		if !slices.Contains(tagKeys, key) {
			return query.NewError(http.StatusBadRequest, "%.80q is not a tag key of this bucket, so no flow has it. "+
				"Its tag keys are: %s. The search at /api/traces finds stored traces by any attribute.",
				key, cmp.Or(strings.Join(tagKeys, ", "), "none"))
		}
	}
	return nil
}

// DescribeRecord returns the form of record in a response, without its group.
func (r *Reader) DescribeRecord(ctx context.Context, record *registry.Record) (api.Flow, error) {
	flowShape, err := r.Decoder.Decode(record.Shape)
	if err != nil {
		return api.Flow{}, err
	}
	root := flowShape.GetRoot()
	isNew, err := r.isNew(ctx, record)
	return api.Flow{
		Bucket:                   record.Key.Bucket.UTC(),
		Fingerprint:              record.Key.Fingerprint,
		IsComplete:               record.IsComplete,
		HasExternalParent:        record.HasExternalParent,
		TraceID:                  record.Representative.ID,
		WindowStart:              record.Representative.Start.UTC(),
		StoredAt:                 record.StoredAt.UTC(),
		OccurrenceCount:          record.Counts.TraceCount,
		ErrorCount:               record.Counts.ErrorCount,
		RootErrorCount:           r.getRootErrorCount(record),
		RootDuration:             ConvertHistogram(record.Counts.Durations, math.MaxInt64),
		DurationThresholdSeconds: query.ConvertToSeconds(flowShape.DurationThreshold),
		FirstSeen:                record.FirstSeen.UTC(),
		IsNew:                    isNew,
		SubsetOf:                 getSubsetOf(record),
		MayBePartial:             r.isMarked(record),
		RootService:              root.Service,
		RootName:                 root.Name,
		SpanCount:                flowShape.SpanCount,
		MemberCount:              record.MemberCount,
		IsTruncated:              record.IsTruncated,
	}, err
}

// writeRecord writes one line: an api.Record with the lists that detail includes.
func (r *Reader) writeRecord(
	ctx context.Context, output *query.ResponseStream, record *registry.Record, detail registry.Detail,
) error {
	flow, err := r.DescribeRecord(ctx, record)
	if err != nil {
		return err
	}
	output.AppendText("{")
	output.Buffer = flow.AppendJSONFields(output.Buffer)
	if detail >= registry.WithMembers {
		if err := r.writeGroup(ctx, output, record, detail); err != nil {
			return err
		}
	}
	output.AppendText("}\n")
	return output.FlushIfFull()
}
