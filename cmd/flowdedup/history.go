package main

import (
	"context"

	"flowdedup/internal/query/display"
)

type historyCommand struct {
	apiFlags
	rangeFlags
	Fingerprint string `arg:"" help:"The flow's fingerprint, or its first 8 or more hex digits."`
	Limit       uint   `default:"144" help:"Number of buckets, counted from the newest."`
}

func (c *historyCommand) Run(ctx context.Context) error {
	parameters := c.getParameters()
	setParameter(parameters, "limit", c.Limit)
	client := c.newClient()
	fingerprint, err := client.ResolveFingerprint(ctx, c.Fingerprint)
	if err != nil {
		return err
	}
	history, err := client.GetFlowHistory(ctx, fingerprint, parameters)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, history, (*display.Printer).PrintFlowHistory)
}
