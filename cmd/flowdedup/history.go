package main

import (
	"context"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/display"
)

type historyCommand struct {
	apiFlags
	rangeFlags
	Fingerprint model.Fingerprint `arg:"" help:"The flow's fingerprint, as 32 hex digits."`
	Limit       uint              `default:"144" help:"Number of buckets, counted from the newest."`
}

func (c *historyCommand) Run(ctx context.Context) error {
	parameters := c.getParameters()
	setParameter(parameters, "limit", c.Limit)
	history, err := c.newClient().GetFlowHistory(ctx, c.Fingerprint, parameters)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, history, (*display.Printer).PrintFlowHistory)
}
