// Package metrics serves the traffic counters of the whole cluster: as a Prometheus scrape, and summed by service.
//
// A scrape first reads the compact pages of all shards, so an incomplete one fails before its first byte. It then
// writes one metric family after another. The text is about 40 times as large, and is never held in memory.
package metrics

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/store/counters"
)

// reader is the state of one request.
type reader struct {
	query.Request
	incarnationID uint64
}

// RegisterRoutes adds the routes of this package to handler.
func RegisterRoutes(handler *query.Handler, getIncarnationID func() uint64) {
	newReader := func(request query.Request) *reader { return &reader{request, getIncarnationID()} }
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
	// losses has a line for each counters.Page.LossTime of a shard that is not zero.
	losses []string
}

func (r *reader) readSeries(ctx context.Context) (*seriesSet, error) {
	set := &seriesSet{others: map[traffic.Series]*counters.Entry{}}
	return set, r.scanPages(ctx, func(page counters.Page) error {
		if err := r.RetainMemory(ctx, len(page.Operations)+len(page.Edges)); err != nil {
			return err
		}
		set.pages = append(set.pages, page)
		if page.LossTime != 0 {
			set.losses = append(set.losses, fmt.Sprintln(page.Shard, page.LossTime))
		}
		return page.VisitEntries(set.addOtherService)
	})
}

// formatGeneration returns the value of the label generation, which is empty until a restore or a loss. Each of those
// can lower counters, which Prometheus would take for a reset to zero and a huge increase. So it starts new series.
func (r *reader) formatGeneration(set *seriesSet) string {
	if len(set.losses) == 0 && r.incarnationID == r.State.ClusterID {
		return ""
	}
	losses := slices.Compact(slices.Sorted(slices.Values(set.losses)))
	return fmt.Sprintf("%08x", uint32(xxh3.HashStringSeed(strings.Join(losses, ""), r.incarnationID)))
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

// visitEntries visits each edge or each operation once.
func (s *seriesSet) visitEntries(areEdges bool, visit func(*counters.Entry) error) error {
	for _, page := range s.pages {
		if err := page.GetEntries(areEdges).VisitEach(func(entry *counters.Entry) error {
			if entry.Service == model.OtherServices {
				return nil
			}
			return visit(entry)
		}); err != nil {
			return err
		}
	}
	for _, entry := range s.others {
		if (entry.Kind == traffic.Edge) != areEdges {
			continue
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}
