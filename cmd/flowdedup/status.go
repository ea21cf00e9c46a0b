package main

import (
	"context"
	"fmt"

	"flowdedup/internal/api"
	"flowdedup/internal/display"
)

type statusCommand struct {
	apiFlags
	Check bool `help:"Exit with a non-zero status unless the cluster is healthy."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	status, err := c.newClient().GetStatus(ctx)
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
