package registry

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
)

// FlowSelection lets a shard omit flows that cannot affect an answer. The caller applies its conditions to the others.
type FlowSelection struct {
	// A flow is omitted unless it has a record in Buckets or in Baseline. So is a known flow that has one in both.
	Buckets, Baseline model.TimeRange
	// Labels omits the announced flows that do not match it.
	Labels shape.Filter
	// Distinct, unless zero, omits each flow that adds no such name to the others of its page.
	Distinct NameKind
}

// NameKind selects a part of a label.
type NameKind int

// With SpanNames, the names of different services are distinct, and only those of Labels.Service count if that is set.
const (
	ServiceNames NameKind = iota + 1
	SpanNames
)

type flowSelection struct {
	FlowSelection
	// HasIgnoreRule is true if any identity rules have had one.
	HasIgnoreRule bool
}

// VisitSelectedFlows is VisitFlows for a superset of selection. A flow may have the Shape of a record in its ranges.
func (c *Client) VisitSelectedFlows(
	ctx context.Context, shard model.Shard, selection FlowSelection, visit func([]Flow) error,
) error {
	rows := newFlowScan(newKey(flowTable), !selection.Labels.IsEmpty() || selection.Distinct != 0)
	rows.Selected = &flowSelection{
		selection, slices.ContainsFunc(c.view.GetState().Identity, (*model.IdentityRules).HasIgnoreRule),
	}
	return c.visitFlowRows(ctx, shard, rows, visit)
}

// flowSelector is the state of one page of a flowSelection.
type flowSelector struct {
	*Snapshot
	*flowSelection
	result flowPage
	// pending has the flows whose shapes decide, as entries at offsets, and keys their records.
	pending flowPage
	offsets []int
	keys    []RecordKey
	// names has the hashes of the result's names for Distinct.
	names map[uint64]bool
}

// listSelectedFlows returns a page with one item, which is not in order of fingerprint.
func (s *Snapshot) listSelectedFlows(rows scan) page[flowPage] {
	selector := &flowSelector{Snapshot: s, flowSelection: rows.Selected, names: map[uint64]bool{}}
	s.tableCache.omitsShapes = true
	var flow Flow
	next := readPage(s, rows, s.scanTable, func(fingerprint, value *decoder) (_ struct{}, size int) {
		flow.Fingerprint = model.Fingerprint(fingerprint.data)
		s.recordError(flow.readEntry(value.data))
		presence, isSelected := selector.locateFlow(&flow)
		switch {
		case !isSelected:
			return struct{}{}, maxPageSize / maxExaminedCount
		case selector.Distinct == 0 && (selector.Labels.IsEmpty() || !flow.IsAnnounced):
			selector.result.addEntry(fingerprint.data, value.data)
		default:
			selector.offsets = append(selector.offsets, len(selector.pending.Entries))
			selector.keys = append(selector.keys, presence.Newest)
			selector.pending.addEntry(fingerprint.data, value.data)
		}
		return struct{}{}, max(2*(idSize+len(value.data)), maxPageSize/maxExaminedCount)
	}).Next
	s.visitRecordShapes(selector.keys, selector.offerPending)
	return page[flowPage]{Items: []flowPage{selector.result}, Next: next}
}

// locateFlow returns the presence of flow in Buckets, or else in Baseline, unless the ranges omit it.
func (s *flowSelector) locateFlow(flow *Flow) (_ FlowPresence, isSelected bool) {
	current := flow.GetPresence(s.Buckets, s.settings.Bucket)
	baseline := flow.GetPresence(s.Baseline, s.settings.Bucket)
	if current.BucketCount == 0 {
		return baseline, baseline.BucketCount > 0
	}
	isKnown := flow.IsKnownBefore(s.Baseline.To) && flow.FirstWhole == flow.FirstSeen
	return current, baseline.BucketCount == 0 || !isKnown
}

// offerPending adds the pending flow with index to the result if its shape selects it, with that shape while it fits.
func (s *flowSelector) offerPending(index int, encoded []byte) {
	if !s.Labels.MayMatchEncoded(encoded, s.HasIgnoreRule) {
		return
	}
	stored := s.decodeShape(encoded)
	isSelected := s.Labels.MatchesShape(stored) && s.addNames(stored)
	if !isSelected && !stored.MayOmitLabels(s.HasIgnoreRule) {
		return
	}
	flow, entry := Flow{}, decoder{data: s.pending.Entries[s.offsets[index]:]}
	fingerprint := entry.readBytes(idSize)
	s.recordError(flow.readEntry(entry.readSizedBytes()))
	if len(s.result.Entries) < maxPageSize {
		flow.Shape = encoded
	}
	s.tableCache.flowValue = flow.appendEntry(s.tableCache.flowValue[:0])
	s.result.addEntry(fingerprint, s.tableCache.flowValue)
}

// addNames reports whether Distinct is zero, or stored has added a name.
func (s *flowSelector) addNames(stored *shape.Shape) (isNew bool) {
	if s.Distinct == 0 {
		return true
	}
	for index := range stored.Labels {
		label := &stored.Labels[index]
		if s.Labels.Service != "" && label.Service != s.Labels.Service {
			continue
		}
		hash := xxh3.HashString(label.Service)
		if s.Distinct == SpanNames {
			hash = xxh3.HashStringSeed(label.Name, hash)
		}
		if !s.names[hash] {
			s.names[hash], isNew = true, true
		}
	}
	return isNew
}
