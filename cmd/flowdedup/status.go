package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
)

// statusTimeout exceeds the time in which a working node answers, even without a quorum.
const statusTimeout = 15 * time.Second

// nodeStartTimeout is how long --wait tolerates a node whose API port is closed.
const nodeStartTimeout = 30 * time.Second

type statusCommand struct {
	apiFlags
	Check bool `help:"Exit with a non-zero status unless the cluster is healthy."`
	Wait  bool `help:"Wait until the cluster is healthy, fully replicated and has caught up."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	status, err := c.fetchStatus(ctx)
	if _, hasAnswered := errors.AsType[*api.Error](err); hasAnswered || ctx.Err() != nil {
		return err
	}
	if err != nil {
		return fmt.Errorf("no status from %s; start that node or name another with --api: %w", c.API, err)
	}
	if err := printResult(&c.apiFlags, status, (*display.Printer).PrintStatus); err != nil {
		return err
	}
	if c.Check && status.Health != api.HealthOK {
		return fmt.Errorf("the cluster is %s", status.Health)
	}
	return nil
}

func (c *statusCommand) fetchStatus(ctx context.Context) (*api.Status, error) {
	client, lastReason, answeredAt := c.newClient(), "", time.Now()
	for {
		requestContext, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := client.GetStatus(requestContext)
		cancel()
		reason := "the node's API port is closed"
		if !c.Wait || err != nil && (!errors.Is(err, syscall.ECONNREFUSED) || time.Since(answeredAt) > nodeStartTimeout) {
			return status, err
		}
		if err == nil {
			if reason, answeredAt = describeWait(status), time.Now(); reason == "" {
				return status, nil
			}
		}
		if reason != lastReason {
			fmt.Fprintf(os.Stderr, "Waiting while %s.\n", reason)
			lastReason = reason
		}
		if err := host.Sleep(ctx, time.Second); err != nil {
			return nil, err
		}
	}
}

// describeWait returns the reason for which --wait continues, or "".
func describeWait(status *api.Status) string {
	switch {
	// A rolling restart that adds the export endpoint is what repairs the export.
	case status.Health != api.HealthOK && !status.IsOnlyExportDegraded:
		return fmt.Sprintf("the health is %q", status.Health)
	case status.IsCatchingUp:
		return "the cluster is catching up"
	}
	return ""
}
