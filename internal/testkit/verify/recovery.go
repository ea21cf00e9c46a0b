package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"flowdedup/internal/testkit/loadgen"
)

const (
	// One trace is read and pinned in each recoveryInterval.
	recoveryInterval = time.Second
	// recoveryDelayMs is the time after its first span from which a trace must be readable.
	recoveryDelayMs = 5000
)

// recovery is a read by ID during the load, and the pin that has followed it.
type recovery struct {
	trace loadgen.TraceNumber
	// isAnswered is true if the read had the status 200 or 404. It began and ended within readTime.
	isAnswered bool
	readTime   Range
	// state is empty if the trace was not found.
	state string
	read  member
	// pinnedStartMs is the window start that a pin has confirmed, or zero. pinned is its content after the run.
	pinnedStartMs int64
	pinned        member
	isPinnedRead  bool
}

// headerRecorder keeps the header of the latest response.
type headerRecorder struct {
	http.RoundTripper
	header http.Header
}

func (r *headerRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.RoundTripper.RoundTrip(request)
	if err == nil {
		r.header = response.Header
	}
	return response, err
}

// sendRequest makes one attempt.
func (c *apiClient) sendRequest(ctx context.Context, method, path string) (body []byte, header http.Header, err error) {
	ctx, cancel := context.WithTimeout(ctx, idleTimeout)
	defer cancel()
	recorder := &headerRecorder{RoundTripper: c.transport}
	response, err := c.load.SendAPIRequest(ctx, recorder, method, c.selectAddress(), path, nil)
	if err != nil {
		return nil, nil, err
	}
	defer response.Close()
	body, err = io.ReadAll(response)
	return body, recorder.header, err
}

// observeRecoveries reads and pins traces until ctx ends. Their ages cycle from zero to the end of the lookback.
func (v *verifier) observeRecoveries(ctx context.Context) {
	const ageCount = 5
	load := v.workload.GetConfig()
	client := newAPIClient(&load, &v.config)
	defer client.closeConnections()
	var dueOffset time.Duration
	for request := range v.workload.IterateRequests() {
		if request.Offset < dueOffset || len(request.Fragments) == 0 {
			continue
		}
		age := (load.Window + load.Lookback) * time.Duration(len(v.recoveries)%ageCount) / ageCount
		if loadgen.SleepContext(ctx, time.Until(v.startTime.Add(request.Offset+age))) != nil {
			return
		}
		v.recoveries = append(v.recoveries, v.recoverTrace(ctx, client, request.Fragments[0].Trace))
		dueOffset = max(request.Offset+recoveryInterval, time.Since(v.startTime)-age)
	}
}

func (v *verifier) recoverTrace(ctx context.Context, client *apiClient, trace loadgen.TraceNumber) *recovery {
	id, result, start := v.getTraceID(trace), &recovery{trace: trace}, time.Now()
	if _, isKnown := v.history.EstimateClusterTime(); !isKnown {
		return result
	}
	data, header, err := client.sendRequest(ctx, http.MethodGet, "/api/v1/traces/"+id.String()+"?recover=true")
	result.readTime.Min, result.readTime.Max = v.history.ConvertInterval(start)
	result.isAnswered = err == nil || errors.Is(err, loadgen.ErrNotFound)
	if err == nil {
		members, err := v.decodeTraces([]hexID{id}, data)
		if err != nil {
			v.violations.addViolation(RuleRecovery, "trace %s: %v", id, err)
			return &recovery{trace: trace}
		}
		result.state, result.read = header.Get("Flowdedup-Trace-State"), members[0]
	}
	var pin struct {
		WindowStart time.Time `json:"window_start"`
	}
	data, _, err = client.sendRequest(ctx, http.MethodPost, "/api/v1/traces/"+id.String()+"/pin")
	if err == nil && json.Unmarshal(data, &pin) == nil {
		result.pinnedStartMs = pin.WindowStart.UnixMilli()
	}
	return result
}

// observePins follows the sealing of the last bucket. It reads without recovery, so only a stored trace is found.
func (v *verifier) observePins(ctx context.Context) {
	deadline := time.Now().Add(v.config.SealTimeout)
	for _, r := range v.recoveries {
		if r.pinnedStartMs == 0 {
			continue
		}
		err := retryUntil(ctx, time.Until(deadline), func() (err error) {
			r.pinned, r.isPinnedRead, err = v.readSpans(ctx, r.trace, "?window_start="+formatTime(r.pinnedStartMs))
			if err == nil && !r.isPinnedRead {
				err = v.readRetainedFrom(ctx)
			}
			if err == nil && !r.isPinnedRead && r.pinnedStartMs >= v.keptFromMs {
				return errors.New("it is not stored")
			}
			return err
		})
		if err != nil {
			v.violations.addViolation(RulePin, "trace %s is pinned at %s: %v",
				v.getTraceID(r.trace), formatTime(r.pinnedStartMs), err)
		}
	}
}

// checkRecoveries follows the replay.
func (v *verifier) checkRecoveries(outcomes outcomeTable) {
	for _, r := range v.recoveries {
		id, expected := v.getTraceID(r.trace), outcomes[r.trace]
		if err := v.checkRecoveredTrace(r, expected); err != nil {
			v.violations.addViolation(RuleRecovery, "trace %s, read at %s: %v, possible windows are %v",
				id, formatTime(r.readTime.Min), err, expected.windows[:min(len(expected.windows), maxExampleCount)])
		} else if r.state != "" {
			v.ledger.Totals.RecoveredTraces++
		}
		if !r.isPinnedRead {
			continue
		}
		v.ledger.Totals.PinnedTraces++
		candidates := filterWindows(expected.windows, func(w window) bool { return w.opening.containsValue(r.pinnedStartMs) })
		if !r.pinned.isAmong(candidates) {
			v.violations.addViolation(RulePin, "trace %s is pinned at %s with span set %b, possible windows are %v",
				id, formatTime(r.pinnedStartMs), r.pinned.spans, candidates[:min(len(candidates), maxExampleCount)])
		}
	}
}

func (v *verifier) checkRecoveredTrace(r *recovery, expected *outcome) error {
	opening := expected.firstOpening
	isRecoverable := expected.windowCount.Min > 0 && r.readTime.Min >= opening.Max+recoveryDelayMs &&
		r.readTime.Max+clockToleranceMs < opening.Min+v.timing.getReopenGap()
	switch {
	case r.state == "" && r.isAnswered && isRecoverable:
		return errors.New("it is not found within its lookback")
	case r.state == "open" && r.read.spans&^uniteSpans(expected.windows) != 0,
		r.state != "open" && r.state != "" && !r.read.isAmong(expected.windows):
		return fmt.Errorf("it is %s with span set %b", r.state, r.read.spans)
	}
	return nil
}
