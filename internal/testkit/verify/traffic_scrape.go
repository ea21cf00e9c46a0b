package verify

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"flowdedup/internal/testkit/loadgen"
)

// The elements of TrafficCounts: the bins of a histogram, which are not cumulative, and then the other samples.
const (
	trafficBinCount = 15
	callsIndex      = iota + trafficBinCount - 1
	histogramCountIndex
	failedIndex
	microsecondsIndex
	trafficCountLength
)

// TrafficCounts has all samples of one operation or edge.
type TrafficCounts [trafficCountLength]int64

// TrafficLabels identifies an operation, or an edge from the client Name to the server Service.
type TrafficLabels struct {
	_              struct{} `cbor:",toarray"`
	Service, Name  string
	Kind, Status   string
	IsLate, IsEdge bool
}

func (l TrafficLabels) String() string {
	if l.IsEdge {
		return fmt.Sprintf("{client=%q,server=%q}", l.Name, l.Service)
	}
	return fmt.Sprintf("{service=%q,span_name=%q,%s,%s,late=%t}", l.Service, l.Name, l.Kind, l.Status, l.IsLate)
}

// findBin returns the index of the first of Tempo's default bounds that is at least duration.
func (l TrafficLabels) findBin(duration time.Duration) (bin int) {
	bound, boundCount := 2*time.Millisecond, 14
	if l.IsEdge {
		bound, boundCount = 100*time.Millisecond, 8
	}
	for bin < boundCount && duration > bound<<bin {
		bin++
	}
	return bin
}

// ScrapedSeries is a part of a response of GET /metrics/traffic.
type ScrapedSeries struct {
	_      struct{} `cbor:",toarray"`
	Labels TrafficLabels
	Counts TrafficCounts
}

// TrafficScrape is the cluster's traffic metrics.
type TrafficScrape struct {
	Series []ScrapedSeries
	// TraceCount is the cluster's traces_decided: before the first scrape of a run, and after the second.
	TraceCount int64
}

// fetchTraffic returns nil if the cluster has no traffic metrics.
func (v *verifier) fetchTraffic(ctx context.Context, timeout time.Duration, isFirst bool) (*TrafficScrape, error) {
	var parser scrapeParser
	var before, after struct {
		TraceCount int64 `json:"traces_decided"`
	}
	isAbsent := false
	err := retryUntil(ctx, timeout, func() error {
		if err := v.client.getJSON(ctx, "/api/v1/stats", &before); err != nil {
			return err
		}
		err := v.client.readResponse(ctx, "/metrics/traffic", parser.parseScrape)
		isAbsent = isFirst && errors.Is(err, loadgen.ErrNotFound)
		if err != nil && !isAbsent {
			return err
		}
		return v.client.getJSON(ctx, "/api/v1/stats", &after)
	})
	switch {
	case err != nil:
		return nil, fmt.Errorf("read the traffic metrics: %w", err)
	case isAbsent:
		return nil, nil
	case isFirst:
		return &TrafficScrape{parser.series, before.TraceCount}, nil
	}
	return &TrafficScrape{parser.series, after.TraceCount}, nil
}

// scrapeParser reads the Prometheus text format. Most of its millions of lines have the labels of the line before.
type scrapeParser struct {
	series  []ScrapedSeries
	indexes map[TrafficLabels]int
	// labelText belongs to the element index of series.
	labelText string
	index     int
	// cumulativeCount is the value of the previous bucket.
	cumulativeCount int64
}

func (p *scrapeParser) parseScrape(body io.Reader) error {
	*p = scrapeParser{indexes: map[TrafficLabels]int{}}
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, 256<<10), 1<<20)
	for lines.Scan() {
		if bytes.HasPrefix(lines.Bytes(), []byte("#")) {
			continue
		}
		if err := p.parseSample(lines.Text()); err != nil {
			return errors.Join(lines.Err(), fmt.Errorf("sample %.300q: %w", lines.Bytes(), err))
		}
	}
	return lines.Err()
}

func (p *scrapeParser) parseSample(line string) error {
	start, end := strings.IndexByte(line, '{'), strings.LastIndex(line, "} ")
	if start < 0 || end < start {
		return errors.New("expected labels")
	}
	name, labelText, bound := line[:start], line[start+1:end], ""
	if offset := strings.LastIndex(labelText, `,le="`); strings.HasSuffix(name, "_bucket") && offset >= 0 {
		labelText, bound = labelText[:offset], strings.Trim(labelText[offset+len(",le="):], `"`)
	}
	value, err := strconv.ParseFloat(line[end+2:], 64)
	if err == nil && labelText != p.labelText {
		err = p.selectSeries(strings.Clone(labelText))
	}
	if err != nil {
		return err
	}
	series := &p.series[p.index]
	switch name {
	case "traces_spanmetrics_calls_total", "traces_service_graph_request_total":
		series.Counts[callsIndex] += int64(value)
	case "traces_service_graph_request_failed_total":
		series.Counts[failedIndex] += int64(value)
	case "traces_spanmetrics_latency_sum", "traces_service_graph_request_server_seconds_sum":
		series.Counts[microsecondsIndex] += int64(value * 1e6)
	case "traces_spanmetrics_latency_count", "traces_service_graph_request_server_seconds_count":
		series.Counts[histogramCountIndex] += int64(value)
		p.cumulativeCount = 0
	case "traces_spanmetrics_latency_bucket", "traces_service_graph_request_server_seconds_bucket":
		seconds, err := strconv.ParseFloat(bound, 64)
		bin := series.Labels.findBin(time.Duration(min(seconds, 1e6)*1e6+0.5) * time.Microsecond)
		series.Counts[bin] += int64(value) - p.cumulativeCount
		p.cumulativeCount = int64(value)
		return err
	default:
		return errors.New("the metric is unknown")
	}
	return nil
}

func (p *scrapeParser) selectSeries(labelText string) error {
	var labels TrafficLabels
	for rest := labelText; rest != ""; {
		name, values, _ := strings.Cut(rest, "=")
		quoted, err := strconv.QuotedPrefix(values)
		if err != nil {
			return fmt.Errorf("label %s: %w", name, err)
		}
		value, _ := strconv.Unquote(quoted) // QuotedPrefix has validated it.
		rest = strings.TrimPrefix(values[len(quoted):], ",")
		switch name {
		case "service", "server":
			labels.Service, labels.IsEdge = value, name == "server"
		case "span_name", "client":
			labels.Name = value
		case "span_kind":
			labels.Kind = value
		case "status_code":
			labels.Status = value
		case "late":
			labels.IsLate = value == "true"
		}
	}
	index, isKnown := p.indexes[labels]
	if !isKnown {
		index, p.series = len(p.series), append(p.series, ScrapedSeries{Labels: labels})
		p.indexes[labels] = index
	}
	p.labelText, p.index = labelText, index
	return nil
}
