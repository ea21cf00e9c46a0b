package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/recovery"
	"flowdedup/internal/query/search"
	storesearch "flowdedup/internal/store/search"
)

const (
	maxPreviewCount = 1000
	// searchTimeout is the time for which a new erasure waits for the search of the late spans before it.
	searchTimeout = 5 * time.Second
)

// decodeErasure validates the body of request. The result has none of the filter's values.
func decodeErasure(request *http.Request) (body api.ErasureRequest, erasure model.Erasure, err error) {
	if err := decodeRequest(request, &body); err != nil {
		return body, erasure, err
	}
	erasure.TraceIDs = slices.Compact(slices.SortedFunc(slices.Values(body.TraceIDs), model.TraceID.Compare))
	if (len(body.TraceIDs) == 0) == (body.Where == "") {
		err = errors.New("an erasure needs either trace_ids or where")
	} else if body.Where != "" {
		erasure.Filter, err = filter.Conceal(body.Where)
	}
	if err != nil {
		err = query.NewError(http.StatusBadRequest, "%v", err)
	}
	return body, erasure, err
}

func (r *reader) previewErasure(ctx context.Context) (any, error) {
	body, erasure, err := decodeErasure(r.Parameters.GetRequest())
	if err != nil {
		return nil, err
	}
	erasure.Time = r.GetTime()
	traces, err := r.listSelectedTraces(ctx, &erasure, body.Where)
	if err != nil {
		return nil, err
	}
	preview := api.ErasurePreview{HasMore: len(traces) > maxPreviewCount}
	preview.NotErased = listRemainders(r.State, []*model.Erasure{&erasure})
	preview.Traces, err = search.DescribeTraces(ctx, &r.Request, query.TakePrefix(traces, maxPreviewCount))
	return preview, err
}

// listSelectedTraces returns the newest stored traces of e, whose filter conceals where. It omits those that match only
// by a late span that is not pinned.
func (r *reader) listSelectedTraces(ctx context.Context, e *model.Erasure, where string) ([]model.TraceKey, error) {
	selection := storesearch.Query{Filter: where, Before: model.TraceKey{Start: query.MaxTime}, Limit: maxPreviewCount + 1}
	if e.Filter != "" {
		traces, err := search.ListMatches(ctx, &r.Request, selection)
		if err != nil || !r.State.AllowsFormat(model.FormatVersion7) {
			return traces, err
		}
		set := erasure.NewSet([]*model.Erasure{e})
		err = r.Registry.VisitPinnedWindows(ctx, func(windows []model.TraceKey) error {
			for _, window := range slices.Compact(windows) {
				if isMatch, err := recovery.MatchPinnedSpans(ctx, &r.Request, set, window); err != nil {
					return err
				} else if isMatch {
					traces = selection.AddMatch(traces, window)
				}
			}
			return nil
		})
		return traces, err
	}
	var traces []model.TraceKey
	memberships, err := r.FindTrace(ctx, e.TraceIDs...)
	for _, membership := range memberships {
		traces = selection.AddMatch(traces, membership.Member.Trace)
	}
	return traces, err
}

func (s *server) addErasure(request *http.Request, output *query.ResponseStream) error {
	_, erasure, err := decodeErasure(request)
	if err != nil {
		return err
	}
	if !s.handler.HasClients() {
		return query.ErrNotJoined
	}
	ctx, cancel := context.WithTimeout(request.Context(), adminTimeout)
	defer cancel()
	current, err := s.config.Metadata.FetchState(ctx)
	if err != nil {
		return err
	}
	if err := current.RequireFormat(model.FormatVersion6, "an erasure"); err != nil {
		return query.NewError(http.StatusBadRequest, "%v", err)
	}
	if request.Header.Get(api.BaseVersionHeader) == "" {
		output.SetHeader(api.BaseVersionHeader, strconv.FormatUint(current.Version, 10))
		return query.NewError(http.StatusPreconditionRequired,
			"an erasure deletes data: to confirm it, repeat the request with the header %s: %d",
			api.BaseVersionHeader, current.Version)
	}
	added, err := s.commitErasure(ctx, erasure)
	if err != nil {
		return err
	}
	waitingFor := []string{describeLogRelease(current, added)}
	if added.Search != nil && !s.waitForSearch(ctx, added.Number) {
		waitingFor = append(waitingFor, api.LateSearchObstacle)
	}
	return output.AppendJSON(describeErasure(added, waitingFor))
}

// waitForSearch reports whether the live members have, in time, the windows that an erasure selects by late spans.
func (s *server) waitForSearch(ctx context.Context, number uint64) bool {
	waitContext, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	for {
		current, changed := s.config.Metadata.WatchState()
		if slices.ContainsFunc(current.Erasures.ListErasures(), func(e *model.Erasure) bool {
			return e.Number == number && e.HasAllMatches()
		}) {
			s.distributeState(ctx)
			return true
		}
		if notify.Wait(waitContext, changed) != nil {
			return false
		}
	}
}

// commitErasure returns once the live members apply erasure to their reads, and its filter spares new traces.
func (s *server) commitErasure(ctx context.Context, erasure model.Erasure) (*model.Erasure, error) {
	erasure.Nonce = rand.Uint64()
	if err := s.config.Commands.AddErasure(ctx, erasure); err != nil {
		return nil, fmt.Errorf("add the erasure: %w", err)
	}
	s.distributeState(ctx)
	list := s.config.Metadata.GetState().Erasures.ListErasures()
	index := slices.IndexFunc(list, func(e *model.Erasure) bool { return e.Nonce == erasure.Nonce })
	if index < 0 {
		return nil, errors.New("the erasure was added, but this node does not have the result")
	}
	if erasure.Filter != "" {
		_ = host.Sleep(ctx, list[index].Time.Sub(s.config.Metadata.GetTime())+control.ErasureClockMargin) // It is committed.
	}
	return list[index], nil
}

func describeErasure(erasure *model.Erasure, waitingFor []string) api.Erasure {
	return api.Erasure{
		ID: erasure.Number, Time: erasure.Time.UTC(), TraceIDs: query.EnsureNotNil(erasure.TraceIDs),
		Where:      filter.OmitHashes(erasure.Filter),
		IsComplete: len(waitingFor) == 0, WaitingFor: query.EnsureNotNil(waitingFor),
	}
}
