//go:build simulation

package main

import (
	"fmt"
	"slices"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
)

// erasureModel has what the clients have sent and erased, and judges each span that a read returns.
type erasureModel struct {
	settings   model.Settings
	hasArchive bool
	spans      map[pcommon.SpanID]*modelSpan
	erasures   []*modelErasure
	// isUnknown has the IDs of which a request has failed, so that their windows are not known.
	isUnknown map[model.TraceID]bool
}

// modelWindow is a window of a trace ID with its late spans, in order of arrival.
type modelWindow struct {
	id    model.TraceID
	start time.Time
	spans []*modelSpan
}

type modelSpan struct {
	window *modelWindow
	// user may be empty. secret is a value that no other span has.
	user, secret string
	arrival      time.Time
	isLate       bool
	// omittedAt is the end of the first read that lacked the content, or zero.
	omittedAt time.Time
}

// modelErasure selects user or, if that is empty, id.
type modelErasure struct {
	user string
	id   model.TraceID
	// time is the erasure's, or zero while its request is running or has failed. It is after requestedAt.
	requestedAt, time time.Time
	// appliedAt is zero until the cluster has said that the erasure applies to all reads.
	appliedAt time.Time
	// hasGap is true if the status says that the search of late spans was incomplete.
	hasGap bool
}

func (w *modelWindow) String() string {
	var spans []string
	for _, span := range w.spans {
		spans = append(spans, fmt.Sprintf("{%q %s +%s}", span.user, span.secret, span.arrival.Sub(w.start)))
	}
	return fmt.Sprintf("window of %s at %d: %v", w.id, w.start.UnixMilli(), spans)
}

func (e *modelErasure) String() string {
	return fmt.Sprintf("{%q %s at %d, applied at %d}", e.user, e.id, e.time.UnixMilli(), e.appliedAt.UnixMilli())
}

func (m *erasureModel) getGap() time.Duration { return m.settings.Window + m.settings.Lookback }

// addSpan adds span to previous, which may be nil, or to a new window, and returns that.
func (m *erasureModel) addSpan(previous *modelWindow, id model.TraceID, span *modelSpan) *modelWindow {
	span.window = previous
	if previous == nil || span.arrival.Sub(previous.spans[len(previous.spans)-1].arrival) >= m.getGap() {
		span.window = &modelWindow{id: id, start: span.arrival}
	}
	span.isLate = span.arrival.Sub(span.window.start) >= m.settings.Window
	span.window.spans = append(span.window.spans, span)
	return span.window
}

// selects reports whether e selects w if its time is the given one, by a span that satisfies isEvidence.
func (e *modelErasure) selects(w *modelWindow, time time.Time, isEvidence func(*modelSpan) bool) bool {
	return w.start.Before(time) && (e.id == w.id || e.user != "" && slices.ContainsFunc(w.spans, func(s *modelSpan) bool {
		return s.user == e.user && (!s.isLate || s.arrival.Before(time)) && isEvidence(s)
	}))
}

// mayBeErased is false if no erasure selects w.
func (m *erasureModel) mayBeErased(w *modelWindow) bool {
	return slices.ContainsFunc(m.erasures, func(e *modelErasure) bool {
		latest := e.time
		if latest.IsZero() {
			latest = time.Now().Add(time.Second)
		}
		return e.selects(w, latest, func(*modelSpan) bool { return true })
	})
}

// mustBeErased reports whether an erasure that applied before readStart selects w. A matching late span counts only if
// the cluster had to have it then. An in-window one counts only if the read had to have it.
func (m *erasureModel) mustBeErased(w *modelWindow, readStart time.Time) bool {
	return slices.ContainsFunc(m.erasures, func(e *modelErasure) bool {
		return !e.appliedAt.IsZero() && !readStart.Before(e.appliedAt) && e.selects(w, e.time, func(s *modelSpan) bool {
			if !s.isLate {
				return readStart.Sub(s.arrival) > 5*time.Second
			}
			lifetime := m.getGap() - time.Second
			if m.hasArchive {
				lifetime = minArchiveRetention
			}
			return !e.hasGap && e.time.Sub(s.arrival) < lifetime
		})
	})
}

// checkTraces checks the OTLP/JSON that a read of route has returned.
func (m *erasureModel) checkTraces(route string, readStart time.Time, data []byte) {
	traces, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(data)
	if err != nil {
		failRun("decode the answer of %s: %v", route, err)
	}
	for _, resource := range traces.ResourceSpans().All() {
		for _, scope := range resource.ScopeSpans().All() {
			for _, span := range scope.Spans().All() {
				if sent := m.spans[span.SpanID()]; sent != nil && !m.isUnknown[sent.window.id] {
					m.checkSpan(route, readStart, sent, span.Attributes().Len() > 0)
				}
			}
		}
	}
}

func (m *erasureModel) checkSpan(route string, readStart time.Time, span *modelSpan, hasContent bool) {
	w, violation := span.window, ""
	switch {
	case hasContent && m.mustBeErased(w, readStart):
		violation = "is selected, but has its content"
	case hasContent && !span.omittedAt.IsZero() && readStart.After(m.getSettledTime(span.omittedAt)):
		violation = "has its content again"
	case !hasContent && !m.mayBeErased(w):
		violation = "is not selected, but lacks its content"
	case !hasContent && span.omittedAt.IsZero():
		span.omittedAt = time.Now()
	}
	if violation != "" {
		failRun("erasure: in a read of %s at %d, the span %s %s; %v; erasures %v",
			route, readStart.UnixMilli(), span.secret, violation, w, m.erasures)
	}
}

// getSettledTime returns the time from which all routes apply the erasures that were requested before moment.
func (m *erasureModel) getSettledTime(moment time.Time) time.Time {
	settled := moment
	for _, e := range m.erasures {
		switch {
		case e.requestedAt.After(moment):
		case e.appliedAt.IsZero():
			return time.Now()
		case e.appliedAt.After(settled):
			settled = e.appliedAt
		}
	}
	return settled
}
