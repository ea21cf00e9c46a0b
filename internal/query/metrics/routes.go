// Package metrics serves the traffic counters of the whole cluster: as a Prometheus scrape, and summed by service.
//
// A scrape first reads the compact pages of all shards, so an incomplete one fails before its first byte. It then
// writes one metric family after another. The text is about 40 times as large, and is never held in memory.
package metrics

import (
	"context"
	"net/http"
	"strings"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/store/counters"
)

// reader is the state of one request.
type reader struct{ query.Request }

// RegisterRoutes adds the routes of this package to handler.
func RegisterRoutes(handler *query.Handler) {
	newReader := func(request query.Request) *reader { return &reader{request} }
	router := query.ReadRouter[reader]{Handler: handler, NewReader: newReader}
	router.HandleStream("GET /metrics/traffic", (*reader).streamTraffic)
	router.HandleJSON("GET /api/v1/traffic", (*reader).getTraffic)
}

// scanPages passes the pages of all shards to visit.
func (r *reader) scanPages(ctx context.Context, visit func(counters.Page) error) error {
	if err := r.State.RequireFormat(model.FormatVersion6, "reading traffic metrics"); err != nil {
		return query.NewError(http.StatusBadRequest, "%v", err)
	}
	source := func(ctx context.Context, shard model.Shard, emit func([]counters.Page) error) error {
		return r.Registry.VisitTraffic(ctx, shard, func(page counters.Page) error { return emit([]counters.Page{page}) })
	}
	return query.ScanShards(ctx, &r.Request, query.UnorderedScan, source, visit)
}

// seriesSet has the counters of all shards.
type seriesSet struct {
	pages []counters.Page
	// others has the sums for model.OtherServices, the only service that occurs in several shards.
	others map[traffic.Series]*counters.Entry
}

func (r *reader) readSeries(ctx context.Context) (*seriesSet, error) {
	set := &seriesSet{others: map[traffic.Series]*counters.Entry{}}
	return set, r.scanPages(ctx, func(page counters.Page) error {
		if err := r.RetainMemory(ctx, len(page.Entries)); err != nil {
			return err
		}
		set.pages = append(set.pages, page)
		return page.VisitEntries(set.addOtherService)
	})
}

func (s *seriesSet) addOtherService(entry *counters.Entry) error {
	if entry.Service != model.OtherServices {
		return nil
	}
	series := traffic.Series{
		Kind: entry.Kind, Class: entry.Class, Service: model.OtherServices, Name: strings.Clone(entry.Name),
	}
	if s.others[series] == nil {
		s.others[series] = &counters.Entry{Series: series}
	}
	s.others[series].AddTotals(&entry.Totals)
	return nil
}

// visitEntries visits each series once.
func (s *seriesSet) visitEntries(visit func(*counters.Entry) error) error {
	for _, page := range s.pages {
		if err := page.VisitEntries(func(entry *counters.Entry) error {
			if entry.Service == model.OtherServices {
				return nil
			}
			return visit(entry)
		}); err != nil {
			return err
		}
	}
	for _, entry := range s.others {
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}
