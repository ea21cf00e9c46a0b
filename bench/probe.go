package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/testkit/loadgen"
)

// nodeProbe reads metrics and profiles from the API addresses of flowdedup nodes.
type nodeProbe struct {
	load             *loadgen.Config
	addresses        []string
	profileDirectory string
	profiles         errgroup.Group
}

func (p *nodeProbe) fetchBody(ctx context.Context, address, path string) (body []byte, err error) {
	transport := p.load.NewHTTPTransport()
	defer transport.CloseIdleConnections()
	reader, err := p.load.OpenAPIResponse(ctx, transport, address, path)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

// readCounters returns each counter's sum over all nodes and labels, by name.
func (p *nodeProbe) readCounters(ctx context.Context) (map[string]float64, error) {
	counters := map[string]float64{}
	for _, address := range p.addresses {
		body, err := p.fetchBody(ctx, address, "/metrics")
		if err != nil {
			return nil, err
		}
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(bytes.NewReader(body))
		if err != nil {
			return nil, fmt.Errorf("parse the metrics of %s: %w", address, err)
		}
		for name, family := range families {
			for _, metric := range family.GetMetric() {
				counters[name] += metric.GetCounter().GetValue()
			}
		}
	}
	return counters, nil
}

// startProfiles records a CPU profile of each node for duration, if p.profileDirectory is set.
func (p *nodeProbe) startProfiles(ctx context.Context, duration time.Duration) {
	if p.profileDirectory == "" {
		return
	}
	for index, address := range p.addresses {
		p.profiles.Go(func() error {
			profile, err := p.fetchBody(ctx, address, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", duration.Seconds()))
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(p.profileDirectory, fmt.Sprintf("node-%d.pprof", index)), profile, 0o600)
		})
	}
}
