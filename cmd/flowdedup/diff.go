package main

import (
	"context"
	"net/url"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/display"
)

type diffCommand struct {
	apiFlags
	Fingerprint model.Fingerprint `arg:"" help:"The flow's fingerprint, as 32 hex digits."`
	Against     model.Fingerprint `arg:"" optional:"" help:"The flow to compare with. Default: the nearest known flow."`
}

func (c *diffCommand) Run(ctx context.Context) error {
	parameters := url.Values{}
	setParameter(parameters, "against", c.Against)
	difference, err := c.newClient().GetDifference(ctx, c.Fingerprint, parameters)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, difference, (*display.Printer).PrintDifference)
}
