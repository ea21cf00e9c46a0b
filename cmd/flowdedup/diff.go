package main

import (
	"context"
	"net/url"

	"flowdedup/internal/query/display"
)

type diffCommand struct {
	apiFlags
	Fingerprint string `arg:"" help:"The flow's fingerprint, or its first 8 or more hex digits."`
	Against     string `arg:"" optional:"" help:"The flow to compare with. Default: the nearest known flow."`
}

func (c *diffCommand) Run(ctx context.Context) error {
	parameters := url.Values{}
	setParameter(parameters, "against", c.Against)
	client := c.newClient()
	fingerprint, err := client.ResolveFingerprint(ctx, c.Fingerprint)
	if err != nil {
		return err
	}
	difference, err := client.GetDifference(ctx, fingerprint, parameters)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, difference, (*display.Printer).PrintDifference)
}
