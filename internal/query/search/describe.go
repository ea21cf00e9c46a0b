package search

import (
	"context"
	"strings"
	"time"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/store/registry"
)

// maxNameSize limits the service and the name of a root.
const maxNameSize = 1 << 10

func getRole(membership registry.Membership) api.TraceRole {
	switch {
	case membership.IsRepresentative:
		return api.RepresentativeRole
	case membership.IsKept:
		return api.KeptRole
	}
	return api.LinkedRole
}

// FindMemberships returns a membership of each of traces that has not expired: that of its own record, or else that of
// its kept record, or else one of a linked trace. Unless isSelected is nil, only the records that it selects count.
func FindMemberships(
	ctx context.Context, r *query.Request, traces []model.TraceKey, isSelected func(registry.RecordKey) bool,
) ([]registry.Membership, error) {
	if len(traces) == 0 {
		return nil, nil
	}
	ids := make([]model.TraceID, len(traces))
	for index, trace := range traces {
		ids[index] = trace.ID
	}
	memberships, err := r.FindTrace(ctx, ids...)
	preferred := map[model.TraceKey]registry.Membership{}
	for _, membership := range memberships {
		if isSelected != nil && !isSelected(membership.Member.Record) {
			continue
		}
		other, hasOther := preferred[membership.Member.Trace]
		if !hasOther || membership.IsRepresentative || membership.IsKept && !other.IsRepresentative {
			preferred[membership.Member.Trace] = membership
		}
	}
	memberships = memberships[:0]
	for _, trace := range traces {
		if membership, isRetained := preferred[trace]; isRetained {
			memberships = append(memberships, membership)
		}
	}
	return memberships, err
}

// VisitTraces passes the spans of each of memberships to visit, concurrently.
func VisitTraces(
	ctx context.Context, r *query.Request, memberships []registry.Membership,
	visit func(index int, trace stored.Trace) error,
) error {
	shardCount := r.State.Settings.ShardCount
	indexes, traces := make([][]int, shardCount), make([][]model.TraceKey, shardCount)
	for index, membership := range memberships {
		shard := membership.Member.Record.Fingerprint.GetShard(shardCount)
		indexes[shard], traces[shard] = append(indexes[shard], index), append(traces[shard], membership.Member.Trace)
	}
	source := func(ctx context.Context, shard model.Shard, _ func([]struct{}) error) error {
		remaining := indexes[shard]
		return r.Registry.VisitTraceData(ctx, shard, traces[shard], func(trace stored.Trace) error {
			defer r.RecordProgress()
			index := remaining[0]
			remaining = remaining[1:]
			return visit(index, trace)
		})
	}
	return query.ScanShards(ctx, r, query.UnorderedScan, source, nil)
}

// DescribeTraces returns those of traces that have not expired.
func DescribeTraces(ctx context.Context, r *query.Request, traces []model.TraceKey) ([]api.FoundTrace, error) {
	memberships, err := FindMemberships(ctx, r, traces, nil)
	if err == nil {
		err = r.RetainMemory(ctx, len(memberships)*query.RecordMemory)
	}
	if err != nil {
		return nil, err
	}
	found := make([]api.FoundTrace, len(memberships))
	return found, VisitTraces(ctx, r, memberships, func(index int, trace stored.Trace) error {
		key := memberships[index].Member.Trace
		outline, err := ReadOutline(r, trace)
		found[index] = api.FoundTrace{
			TraceID: key.ID, Role: getRole(memberships[index]), WindowStart: key.Start.UTC(),
			RootService: outline.Root.Service, RootName: outline.Root.Name, SpanCount: outline.SpanCount,
		}
		if duration := outline.GetDuration(); duration >= 0 {
			found[index].DurationSeconds = new(query.ConvertToSeconds(duration))
		}
		return err
	})
}

// Outline describes a trace in a list.
type Outline struct {
	// Root is the root that starts first or, without a root, the span that does.
	Root      otlp.SpanDescription
	SpanCount int
}

// GetDuration returns that of o.Root, which is negative if it has none.
func (o *Outline) GetDuration() time.Duration {
	return otlp.GetSpanDuration(o.Root.StartTime, o.Root.EndTime)
}

// ReadOutline is safe for concurrent use.
func ReadOutline(r *query.Request, trace stored.Trace) (outline Outline, _ error) {
	var describer otlp.Describer
	rules := new(model.IdentityRules)
	err := trace.VisitParts(records.MaxPartSize, func(part []byte) error {
		r.Gate.YieldToRequests()
		r.RecordProgress()
		return describer.VisitSpans(part, rules, func(span *otlp.SpanDescription) {
			isRoot, hasRoot := span.ParentID == 0, outline.Root.ParentID == 0
			if outline.SpanCount == 0 || isRoot && !hasRoot || isRoot == hasRoot && span.StartTime < outline.Root.StartTime {
				outline.Root = *span
			}
			outline.SpanCount++
		})
	})
	outline.Root.Service, outline.Root.Name = cutName(outline.Root.Service), cutName(outline.Root.Name)
	outline.Root.Operation = ""
	return outline, err
}

// cutName returns a copy, which does not keep the spans in memory.
func cutName(name string) string {
	return strings.Clone(strings.ToValidUTF8(name[:min(len(name), maxNameSize)], ""))
}
