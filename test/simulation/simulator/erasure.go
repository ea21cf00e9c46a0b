//go:build simulation

package main

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

const (
	erasureLoadDuration = 70 * time.Second
	minArchiveRetention = 40 * time.Second
	reusedIDCount       = 24
	erasureUserCount    = 8
)

// erasureRun sends spans with reused trace IDs, and pins, links, erases and reads them, in random order.
type erasureRun struct {
	*cluster
	erasureModel
	endTime time.Time
	// windows has every window, and latestWindows the last one of each ID.
	windows       []*modelWindow
	latestWindows map[model.TraceID]*modelWindow
	lastSpanID    uint64
}

// runErasureModel has an archive for two thirds of the seeds, and restarts for three quarters.
func runErasureModel(seed uint64, logger *slog.Logger) {
	parameters := drawScenario()
	parameters.NodeCount, parameters.ConcurrentFaultCount = drawElement(3, 4), 1
	parameters.Retention = drawElement(0, 0, 45*time.Second)
	if seed%3 != 0 {
		parameters.Archive = &sharedArchive{disk: vfs.NewMem()}
		parameters.ArchiveRetention = drawElement(0, minArchiveRetention)
	}
	logger.Info("scenario", "cluster", fmt.Sprintf("%+v", parameters))
	r := &erasureRun{cluster: startCluster(parameters, logger), latestWindows: map[model.TraceID]*modelWindow{}}
	r.erasureModel = erasureModel{
		settings: parameters.Settings, hasArchive: parameters.Archive != nil,
		spans: map[pcommon.SpanID]*modelSpan{}, isUnknown: map[model.TraceID]bool{},
	}
	go r.watchInvariants()
	waitUntil(progressTimeout, r.checkHealth)
	r.endTime = time.Now().Add(erasureLoadDuration)
	var clients sync.WaitGroup
	for number := range reusedIDCount {
		clients.Go(func() { r.sendSpans(getReusedID(number)) })
	}
	clients.Go(func() { r.repeatAction(r.endTime, 20*time.Second, r.addErasure) })
	clients.Go(func() { r.repeatAction(r.endTime, 2*time.Second, r.pinWindow) })
	if seed%4 != 0 {
		clients.Go(func() { r.repeatAction(r.endTime, 20*time.Second, r.restartMember) })
	}
	readEnd := r.endTime.Add(minArchiveRetention + 2*r.getGap())
	clients.Go(func() { r.repeatAction(readEnd, time.Second, r.readStatus) })
	for range 4 {
		clients.Go(func() { r.repeatAction(readEnd, 400*time.Millisecond, r.readAnything) })
	}
	clients.Wait()
	r.checkFinalState()
}

func getReusedID(number int) model.TraceID { return model.TraceID{0: 0xe7, 15: byte(number + 1)} }

func (r *erasureRun) drawWindow() *modelWindow {
	recent := r.windows[max(len(r.windows)-drawElement(reusedIDCount, 2*reusedIDCount, len(r.windows)), 0):]
	return drawElement(recent...)
}

func (r *erasureRun) repeatAction(endTime time.Time, maxPause time.Duration, run func()) {
	for time.Sleep(rand.N(maxPause)); time.Now().Before(endTime); time.Sleep(rand.N(maxPause)) {
		if len(r.windows) > 0 {
			run()
		}
	}
}

func (r *erasureRun) restartMember() {
	r.runFault("restart", drawElement(r.listMembers()...), func(s *server) {
		drawElement(s.killNode, s.cutPower, s.stopNode)()
		time.Sleep(rand.N(6 * time.Second))
		s.startNode()
	})
	waitUntil(progressTimeout, r.checkHealth)
}

// sendSpans sends one span at a time, after pauses that make it in-window, late or the first of a window.
func (r *erasureRun) sendSpans(id model.TraceID) {
	window, gap := r.settings.Window, r.getGap()
	for time.Sleep(rand.N(gap)); time.Now().Before(r.endTime) && !r.isUnknown[id]; {
		span := &modelSpan{secret: cryptorand.Text(), user: drawElement("", fmt.Sprint("user ", rand.N(erasureUserCount)))}
		var spanID pcommon.SpanID
		r.lastSpanID++
		binary.BigEndian.PutUint64(spanID[:], r.lastSpanID)
		target := drawElement(slices.DeleteFunc(r.listMembers(), func(s *server) bool { return s.hasFault })...)
		var err error
		span.arrival, err = localcluster.PostTraces(
			context.Background(), target.client.HTTPClient.Do, target.addresses.OTLPHTTP, encodeModelSpan(id, spanID, span))
		r.logger.Debug("attempt", "trace", id, "secret", span.secret, "arrival", span.arrival.UnixMilli(), "error", err)
		if r.isUnknown[id] = err != nil; err == nil {
			r.spans[spanID] = span
			if added := r.addSpan(r.latestWindows[id], id, span); added != r.latestWindows[id] {
				r.windows, r.latestWindows[id] = append(r.windows, added), added
			}
		}
		time.Sleep(drawElement(rand.N(window), drawDuration(window, gap), drawDuration(window, gap), gap+rand.N(gap),
			gap+rand.N(gap)))
	}
}

// encodeModelSpan returns a root of one of a few flows, so that some windows are repeats. One in eight has a link.
func encodeModelSpan(id model.TraceID, spanID pcommon.SpanID, sent *modelSpan) []byte {
	request := ptrace.NewTraces()
	resource := request.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "checkout")
	span := resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	span.SetTraceID(pcommon.TraceID(id))
	span.SetSpanID(spanID)
	span.SetName(drawElement("pay", "pay", "pay", "pay", "refund"))
	span.Attributes().PutStr("secret", sent.secret)
	if sent.user != "" {
		span.Attributes().PutStr("user.id", sent.user)
	}
	if rand.N(8) == 0 {
		link := span.Links().AppendEmpty()
		link.SetTraceID(pcommon.TraceID(getReusedID(rand.N(reusedIDCount))))
		link.SetSpanID(pcommon.SpanID{1})
	}
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(request)
	if err != nil {
		failRun("encode trace %s: %v", id, err)
	}
	return body
}

// addErasure sends one request. After a failure, the model permits the erasure but does not require it.
func (r *erasureRun) addErasure() {
	e := &modelErasure{user: fmt.Sprint("user ", rand.N(erasureUserCount)), requestedAt: time.Now()}
	request := api.ErasureRequest{Where: formatUserFilter(e.user)}
	if rand.N(4) == 0 {
		e.user, e.id = "", r.drawWindow().id
		request = api.ErasureRequest{TraceIDs: []model.TraceID{e.id}}
	}
	r.erasures = append(r.erasures, e)
	target := drawElement(slices.DeleteFunc(r.listMembers(), func(s *server) bool { return s.hasFault })...)
	added, err := target.client.AddErasure(context.Background(), request)
	if err == nil {
		e.time = added.Time
	}
	r.logger.Info("erasure", "selection", e, "error", err)
	r.readStatus()
}

// readStatus notes the erasures that apply to all reads.
func (r *erasureRun) readStatus() {
	list, err := r.drawClient().ListErasures(context.Background())
	if err != nil {
		return
	}
	hasGap := strings.Contains(strings.Join(list.NotErased, " "), "not all searched")
	for _, listed := range list.Erasures {
		for _, e := range r.erasures {
			if e.time.Equal(listed.Time) && e.appliedAt.IsZero() && !slices.Contains(listed.WaitingFor, api.LateSearchObstacle) {
				e.appliedAt, e.hasGap = time.Now().Add(time.Second), hasGap // Every node has the state after a heartbeat.
				r.logger.Info("erasure applies", "selection", e, "has_gap", hasGap)
			}
		}
	}
}

func (r *erasureRun) pinWindow() {
	w := r.drawWindow()
	_, err := r.drawClient().PinTrace(context.Background(), w.id, url.Values{"window_start": {api.FormatTime(w.start)}})
	r.logger.Debug("pin", "trace", w.id, "start", w.start.UnixMilli(), "error", err)
}

func (r *erasureRun) readAnything() {
	// A failed read returns no span.
	_ = drawElement(r.readWindow, r.readWindow, r.readLateSpans, r.readLateSpans, r.readBucket)(r.drawWindow())
}

func (r *erasureRun) readWindow(w *modelWindow) error {
	readStart, parameters := time.Now(), url.Values{"window_start": {api.FormatTime(w.start)}}
	spans, err := r.drawClient().RecoverTrace(context.Background(), w.id, parameters)
	if err == nil && spans.State != api.OpenTrace { // An open window may have a span whose request has not returned.
		r.checkTraces("a "+string(spans.State)+" trace", readStart, spans.Data)
	}
	return err
}

// readLateSpans also requires the late spans of the recoverable windows, unless an erasure came too late to check them.
func (r *erasureRun) readLateSpans(w *modelWindow) error {
	readStart := time.Now()
	spans, err := r.drawClient().GetLateSpans(context.Background(), w.id, nil)
	if err != nil {
		return err
	}
	r.checkTraces("the late spans", readStart, spans.Data)
	mayBeUndecided := r.mayBeErased(w) || r.isUnknown[w.id] || slices.ContainsFunc(r.erasures, func(e *modelErasure) bool {
		return e.user != "" && (e.time.IsZero() || e.time.Sub(w.start) > r.getGap())
	})
	hadFault := slices.ContainsFunc(r.servers, func(s *server) bool { return s.hasFault || s.lastFaultEnd.After(w.start) })
	hadSearch := slices.ContainsFunc(r.erasures, func(e *modelErasure) bool {
		return e.user != "" && e.time.After(w.start)
	})
	for _, span := range w.spans {
		isDue := readStart.Sub(span.arrival) > 5*time.Second && time.Since(span.arrival) < r.getGap()
		switch {
		case !span.isLate || !isDue || mayBeUndecided || strings.Contains(string(spans.Data), span.secret):
		case hadFault && hadSearch: // TestErasureSeeds reports this known issue.
			r.logger.Info("a late span is omitted after a restart", "secret", span.secret, "window", w)
		default:
			failRun("erasure: the late span %s is missing at %d; %v; erasures %v",
				span.secret, readStart.UnixMilli(), w, r.erasures)
		}
	}
	return nil
}

func (r *erasureRun) readBucket(w *modelWindow) error {
	readStart, bucket := time.Now(), model.Time(w.start.UnixMilli()).Truncate(r.settings.Bucket).UTC()
	for record, err := range r.drawClient().ListRepresentatives(context.Background(), bucket, nil) {
		if err != nil {
			return err
		}
		r.checkTraces("a record", readStart, record.Traces)
		for _, further := range record.FurtherWindows {
			r.checkTraces("a further window", readStart, further.Traces)
		}
	}
	return nil
}

// checkFinalState reads everything once the erasures are complete, and searches the disks.
func (r *erasureRun) checkFinalState() {
	waitUntil(progressTimeout, r.checkHealth)
	if slices.ContainsFunc(r.erasures, func(e *modelErasure) bool { return !e.time.IsZero() }) {
		waitUntil(progressTimeout, r.checkErasureIsComplete)
	}
	r.readStatus()
	time.Sleep(2 * time.Second)
	var erasedSecrets []string
	for _, w := range r.windows {
		for _, read := range []func(*modelWindow) error{r.readWindow, r.readLateSpans, r.readBucket} {
			waitUntil(progressTimeout, func() error {
				if err := read(w); err != nil && !isNotFound(err) {
					return err
				}
				return nil
			})
		}
		if !r.isUnknown[w.id] && r.mustBeErased(w, time.Now()) {
			for _, span := range w.spans {
				erasedSecrets = append(erasedSecrets, span.secret)
			}
		}
	}
	r.requireAbsenceFromDisks(erasedSecrets...)
	r.logger.Info("passed", "windows", len(r.windows), "erased_spans", len(erasedSecrets), "erasures", len(r.erasures))
}
