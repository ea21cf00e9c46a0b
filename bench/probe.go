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

	"flowdedup/internal/loadgen"
)

const peerBytesMetric = "flowdedup_peer_sent_bytes_total"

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

// readPeerBytes returns the bytes that all nodes have sent to their peers.
func (p *nodeProbe) readPeerBytes(ctx context.Context) (float64, error) {
	total := 0.0
	for _, address := range p.addresses {
		body, err := p.fetchBody(ctx, address, "/metrics")
		if err != nil {
			return 0, err
		}
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(bytes.NewReader(body))
		if err != nil {
			return 0, fmt.Errorf("parse the metrics of %s: %w", address, err)
		}
		for _, metric := range families[peerBytesMetric].GetMetric() {
			total += metric.GetCounter().GetValue()
		}
	}
	return total, nil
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
