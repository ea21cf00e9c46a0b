package materialize

import (
	"context"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/query/shape"
	"flowdedup/internal/store/registry"
)

// marker decides which records of a batch may be partial.
type marker struct {
	state *metadata.State
	// intact has the traces that opened near a rejection, and of which no node has rejected a span.
	intact map[model.TraceKey]bool
	// adjacent has the result of getAdjacentOperations for each limit that has rejected spans near one of them.
	adjacent map[string]map[uint64]bool
	// recent has the operations that have become adjacent since.
	recent map[string]map[uint64]bool
	cache  *adjacencyCache
	// services is the result of RejectionPeriods.ListServices.
	services []string
	names    *shape.NameHistory
	shapes   shape.Decoder
}

// waitForMetadata returns a state that has the identity rules of claims, and every refusal that can have cut them.
func (w *worker) waitForMetadata(ctx context.Context, claims []registry.Member) (*metadata.State, error) {
	var newestStart model.Time
	for _, claim := range claims {
		newestStart = max(newestStart, claim.Trace.Start)
	}
	state, changed := w.config.Metadata.WatchState()
	for state.GetFinalRefusalsEnd() <= newestStart.Add(w.settings.Window) {
		if err := notify.Wait(ctx, changed); err != nil {
			return nil, err
		}
		state, changed = w.config.Metadata.WatchState()
	}
	return state, nil
}

// newMarker takes the result of waitForMetadata. It must precede the fetch of claims, because nodes remember their
// rejections only while they run.
func (w *worker) newMarker(ctx context.Context, state *metadata.State, claims []registry.Member) (*marker, error) {
	m := &marker{state: state, cache: &w.adjacencies}
	w.adjacencies.forgetSearches(func(service string) bool { return state.Rejections.Periods[service] != nil })
	if len(state.Rejections.Periods) == 0 {
		return m, nil
	}
	m.names, m.services = shape.NewNameHistory(state.Identity, state.Cursor), state.Rejections.Periods.ListServices()
	var candidates []model.TraceKey
	var rulesFrom model.Time
	rejectedServices := map[string]bool{}
	for _, claim := range claims {
		services := state.ListRejectedServices(claim.Trace.Start)
		if len(services) == 0 || claim.Trace.Start.Add(-w.settings.Window) < state.Rejections.KnownFrom {
			continue
		}
		candidates = append(candidates, claim.Trace)
		rulesFrom = max(rulesFrom, state.Identity.GetRules(claim.Trace.Start).From)
		for _, service := range services {
			rejectedServices[service] = true
		}
	}
	m.intact, m.recent = w.findIntact(ctx, state, candidates)
	m.adjacent = w.getAdjacentOperations(ctx, state, rejectedServices, rulesFrom)
	return m, ctx.Err()
}

// getMark returns the mark of the record for trace. encodedShape is nil if the trace has not been read.
func (m *marker) getMark(trace model.TraceKey, encodedShape []byte) registry.Mark {
	switch m.recordAdjacency(encodedShape); {
	case trace.Start < m.state.GetStoredMarksStart():
		return registry.NoMark
	case m.mayBePartial(trace, encodedShape), encodedShape == nil && m.state.IsNearSilence(trace.Start):
		return registry.Partial
	}
	return registry.Whole
}

func (m *marker) mayBePartial(trace model.TraceKey, encodedShape []byte) bool {
	return m.state.MayBePartial(trace.Start) || m.mayBeCut(trace, encodedShape)
}

func (m *marker) recordAdjacency(encodedShape []byte) {
	if len(m.state.Rejections.Periods) == 0 {
		return
	}
	if flow, err := m.shapes.Decode(encodedShape); err == nil {
		for _, service := range m.services {
			isLimited := func(name string) bool { return quota.IsNamedBy(name, service) }
			m.cache.addRecent(service, flow.ListAdjacentOperations(nil, isLimited, m.names))
		}
	}
}

// mayBeCut reports whether a service's limit may have kept spans of trace from arriving.
func (m *marker) mayBeCut(trace model.TraceKey, encodedShape []byte) bool {
	services := m.state.ListRejectedServices(trace.Start)
	if len(services) == 0 {
		return false
	}
	flow, err := m.shapes.Decode(encodedShape)
	if !m.intact[trace] || err != nil {
		return true
	}
	for _, service := range services {
		isLimited := func(name string) bool { return quota.IsNamedBy(name, service) }
		for _, operations := range [...]map[uint64]bool{m.adjacent[service], m.recent[service]} {
			if operations == nil || flow.MayLackService(isLimited, operations, m.names) {
				return true
			}
		}
	}
	return false
}
