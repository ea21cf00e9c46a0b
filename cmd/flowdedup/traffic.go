package main

import (
	"context"
	"net/url"

	"flowdedup/internal/query/display"
)

type trafficCommand struct {
	apiFlags
	Service string `arg:"" optional:"" help:"Show this service's operations and calls."`
	Limit   uint   `default:"20" help:"Number of services and of operations."`
}

func (c *trafficCommand) Run(ctx context.Context) error {
	parameters := url.Values{}
	setParameter(parameters, "service", c.Service)
	setParameter(parameters, "limit", c.Limit)
	traffic, err := c.newClient().GetTraffic(ctx, parameters)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, traffic, (*display.Printer).PrintTraffic)
}
