package records

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/registry"
)

const (
	defaultKeptLimit, maxKeptLimit = 100, 10_000
	// keptBatchSize is the number of records that are read at a time, each shard's with up to a page of traces.
	keptBatchSize = 256
	maxLabelSize  = 64
)

// keptDetails maps the values of the parameter "include". It is constant.
var keptDetails = map[string]registry.Detail{
	"": registry.WithoutCounts, "members": registry.WithMembers, "traces": registry.WithTraces,
}

// streamKeptTraces writes an api.KeptTraceList.
func (r *Reader) streamKeptTraces(ctx context.Context, output *query.ResponseStream) error {
	p := r.Parameters
	starts, limit := p.GetTimeRange("", model.TimeRange{To: query.MaxTime}), p.GetLimit(defaultKeptLimit, maxKeptLimit)
	selection := registry.KeptQuery{Label: p.GetText("rule"), From: starts.From, Limit: limit + 1}
	selection.Before = GetPageEnd(p, starts.To)
	detail, isKnown := keptDetails[p.GetText("include")]
	if !isKnown {
		p.RejectRequest("include %.80q is neither members nor traces", p.GetText("include"))
	}
	if len(selection.Label) > maxLabelSize {
		p.RejectRequest("rule %.80q has more than %d bytes", selection.Label, maxLabelSize)
	}
	if p.Err != nil {
		return p.Err
	}
	traces, err := r.listKeptTraces(ctx, selection)
	if err != nil {
		return err
	}
	traces, next := CutPage(traces, limit)
	output.AppendText(`{"traces":[`)
	defer output.AppendText(`],"next":"` + next + `"}`)
	for batch := range slices.Chunk(traces, keptBatchSize) {
		if err := r.writeKeptTraces(ctx, output, batch, detail); err != nil {
			return err
		}
	}
	return nil
}

// listKeptTraces returns the retained traces of selection, the newest first.
func (r *Reader) listKeptTraces(
	ctx context.Context, selection registry.KeptQuery,
) (traces []model.TraceKey, err error) {
	if !r.State.AllowsFormat(model.FormatVersion6) {
		return nil, nil
	}
	if err := r.RetainMemory(ctx, selection.Limit*r.State.Settings.ShardCount*query.EntryMemory/2); err != nil {
		return nil, err
	}
	selection.From = max(selection.From, r.State.GetExpiryHorizon())
	var mutex sync.Mutex
	err = r.RunOnShards(ctx, func(ctx context.Context, shard model.Shard) error {
		part, err := r.Registry.ListKeptTraces(ctx, shard, selection)
		mutex.Lock()
		defer mutex.Unlock()
		traces = append(traces, part...)
		return err
	})
	hasLabel := func(rule *model.KeepRule) bool { return rule.Name == selection.Label }
	if err == nil && len(traces) == 0 && selection.Label != registry.PinnedLabel &&
		!slices.ContainsFunc(r.State.KeepRules.ListRules(), hasLabel) {
		return nil, query.NewError(http.StatusNotFound, "there is no keep rule %q, and no trace of one", selection.Label)
	}
	slices.SortFunc(traces, func(a, b model.TraceKey) int { return b.Compare(a) })
	return traces, err
}

func (r *Reader) writeKeptTraces(
	ctx context.Context, output *query.ResponseStream, traces []model.TraceKey, detail registry.Detail,
) error {
	keys := make([]registry.RecordKey, len(traces))
	for index, trace := range traces {
		keys[index] = registry.GetKeptKey(r.State.Settings, trace)
	}
	size := len(traces) * query.RecordMemory
	if detail >= registry.WithMembers {
		size += min(len(traces), r.State.Settings.ShardCount) * query.PageMemory / 2
	}
	defer r.FreeMemory(size)
	if err := r.RetainMemory(ctx, size); err != nil {
		return err
	}
	records, err := r.Registry.GetRecords(ctx, keys, detail)
	r.RecordProgress()
	for index := 0; index < len(traces) && err == nil; index++ {
		err = output.BeginElement()
		if err == nil {
			err = r.writeKeptTrace(ctx, output, traces[index], records[index], detail)
		}
	}
	return err
}

// writeKeptTrace writes an api.KeptTrace. record may be nil.
func (r *Reader) writeKeptTrace(
	ctx context.Context, output *query.ResponseStream, trace model.TraceKey, record *registry.Record,
	detail registry.Detail,
) error {
	kept := api.KeptTrace{TraceID: trace.ID, WindowStart: trace.Start.UTC()}
	if record != nil {
		kept.Group = &api.KeptGroup{
			StoredAt: record.StoredAt.UTC(), SpanCount: record.SpanCount, MemberCount: record.MemberCount,
			IsTruncated: record.IsTruncated,
		}
	}
	err := output.AppendJSON(kept)
	if err != nil || record == nil || detail < registry.WithMembers {
		return err
	}
	output.Buffer = output.Buffer[:len(output.Buffer)-len("}}")]
	defer output.AppendText("}}")
	return r.writeGroup(ctx, output, record, detail)
}

// streamKeptTrace writes the api.KeptTrace of the first kept group that has a trace, which is its own if it has one.
func (r *Reader) streamKeptTrace(ctx context.Context, output *query.ResponseStream) error {
	var id model.TraceID
	r.Parameters.ReadValue("trace_id", &id)
	start := r.Parameters.GetTime("window_start", 0)
	if r.Parameters.Err != nil {
		return r.Parameters.Err
	}
	memberships, err := r.FindTrace(ctx, id)
	if err != nil {
		return err
	}
	memberships = slices.DeleteFunc(memberships, func(m registry.Membership) bool {
		return start != 0 && m.Member.Trace.Start != start
	})
	record, err := r.findKeptRecord(ctx, memberships, registry.WithMembers)
	if record == nil {
		return cmp.Or(err, query.NewError(http.StatusNotFound, "trace %s is in no kept group", id))
	}
	return r.writeKeptTrace(ctx, output, record.Representative, record, registry.WithMembers)
}

// findKeptRecord returns the first kept record of memberships, preferring a trace's own, or nil.
func (r *Reader) findKeptRecord(
	ctx context.Context, memberships []registry.Membership, detail registry.Detail,
) (*registry.Record, error) {
	index := slices.IndexFunc(memberships, func(m registry.Membership) bool { return m.IsKept })
	if index < 0 {
		index = slices.IndexFunc(memberships, func(m registry.Membership) bool {
			return m.Member.Record.IsKept(r.State.Settings)
		})
	}
	if index < 0 {
		return nil, nil
	}
	records, err := r.Registry.GetRecords(ctx, []registry.RecordKey{memberships[index].Member.Record}, detail)
	return records[0], err
}
