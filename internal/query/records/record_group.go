package records

import (
	"context"
	"encoding/hex"

	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/store/registry"
)

// groupWriter writes the lists of one record. Its memory is linear in the members, which max_group_traces limits.
type groupWriter struct {
	*Reader
	output *query.ResponseStream
	record *registry.Record
	// furtherWindows lists the members whose trace ID an earlier member has, and furtherIndexes their ascending
	// indexes in the group.
	furtherWindows []model.TraceKey
	furtherIndexes []int
}

// writeGroup writes the fields of an api.Record that detail, which is at least registry.WithMembers, includes.
func (r *Reader) writeGroup(
	ctx context.Context, output *query.ResponseStream, record *registry.Record, detail registry.Detail,
) error {
	size := record.MemberCount * query.EntryMemory / 2
	defer r.FreeMemory(size)
	if err := r.RetainMemory(ctx, size); err != nil {
		return err
	}
	w := groupWriter{Reader: r, output: output, record: record}
	if err := w.writeTraceIDs(ctx); err != nil {
		return err
	}
	if err := w.writeUnresolvedLinks(ctx); err != nil {
		return err
	}
	if detail == registry.WithTraces {
		if err := w.writeTraces(ctx); err != nil {
			return err
		}
	}
	return w.writeFurtherWindows(ctx, detail)
}

func (w *groupWriter) writeID(id model.TraceID) error {
	err := w.output.BeginElement()
	w.output.Buffer = append(hex.AppendEncode(append(w.output.Buffer, '"'), id[:]), '"')
	return err
}

func (w *groupWriter) writeTraceIDs(ctx context.Context) error {
	w.output.AppendText(`,"trace_ids":[`)
	defer w.output.AppendText("]")
	isListed, index := map[model.TraceID]bool{}, 0
	return w.Registry.VisitMembers(ctx, w.record, func(members []model.TraceKey) error {
		for _, member := range members {
			if isListed[member.ID] {
				w.furtherWindows, w.furtherIndexes = append(w.furtherWindows, member), append(w.furtherIndexes, index)
			} else if err := w.writeID(member.ID); err != nil {
				return err
			}
			isListed[member.ID] = true
			index++
		}
		return nil
	})
}

func (w *groupWriter) writeUnresolvedLinks(ctx context.Context) error {
	w.output.AppendText(`,"unresolved_links":[`)
	defer w.output.AppendText("]")
	return w.Registry.VisitUnresolvedLinks(ctx, w.record, func(targets []model.TraceID) (err error) {
		for index := 0; index < len(targets) && err == nil; index++ {
			err = w.writeID(targets[index])
		}
		return err
	})
}

func (w *groupWriter) writeTraces(ctx context.Context) error {
	w.output.AppendText(`,"traces":{"resourceSpans":[`)
	defer w.output.AppendText("]}")
	index, skippedIndexes := -1, w.furtherIndexes
	return w.Registry.VisitTraces(ctx, w.record, func(trace stored.Trace) error {
		index++
		if len(skippedIndexes) > 0 && skippedIndexes[0] == index {
			skippedIndexes = skippedIndexes[1:]
			w.RecordProgress()
			return nil
		}
		return writeResourceSpans(ctx, w.output, trace)
	})
}

func (w *groupWriter) writeFurtherWindows(ctx context.Context, detail registry.Detail) error {
	w.output.AppendText(`,"further_windows":[`)
	defer w.output.AppendText("]")
	if detail < registry.WithTraces {
		for _, window := range w.furtherWindows {
			if err := w.beginFurtherWindow(window); err != nil {
				return err
			}
			w.output.AppendText("}")
		}
		return nil
	}
	shard, remaining := w.record.Key.Fingerprint.GetShard(w.State.Settings.ShardCount), w.furtherWindows
	return w.Registry.VisitTraceData(ctx, shard, w.furtherWindows, func(trace stored.Trace) error {
		if err := w.beginFurtherWindow(remaining[0]); err != nil {
			return err
		}
		remaining = remaining[1:]
		w.output.AppendText(`,"traces":{"resourceSpans":[`)
		defer w.output.AppendText("]}}")
		return writeResourceSpans(ctx, w.output, trace)
	})
}

// beginFurtherWindow opens an api.FurtherWindow and writes its fields other than traces.
func (w *groupWriter) beginFurtherWindow(window model.TraceKey) error {
	if err := w.output.BeginElement(); err != nil {
		return err
	}
	w.output.AppendText(`{"trace_id":"` + window.ID.String() + `","window_start":`)
	return w.output.AppendJSON(window.Start.UTC())
}
