package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/search"
	storesearch "flowdedup/internal/store/search"
)

const maxPreviewCount = 1000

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
	traces, err := r.listSelectedTraces(ctx, erasure.TraceIDs, body.Where)
	if err != nil {
		return nil, err
	}
	erasure.Time = r.GetTime()
	preview := api.ErasurePreview{HasMore: len(traces) > maxPreviewCount}
	preview.NotErased = listRemainders(r.State, []*model.Erasure{&erasure})
	preview.Traces, err = search.DescribeTraces(ctx, &r.Request, query.TakePrefix(traces, maxPreviewCount))
	return preview, err
}

// listSelectedTraces returns the newest stored traces of ids or, without any, of the filter where.
func (r *reader) listSelectedTraces(ctx context.Context, ids []model.TraceID, where string) ([]model.TraceKey, error) {
	selection := storesearch.Query{Filter: where, Before: model.TraceKey{Start: query.MaxTime}, Limit: maxPreviewCount + 1}
	if len(ids) == 0 {
		return search.ListMatches(ctx, &r.Request, selection)
	}
	var traces []model.TraceKey
	memberships, err := r.FindTrace(ctx, ids...)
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
	return output.AppendJSON(describeErasure(added, []string{describeLogRelease(current, added)}))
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
