package main

import (
	"context"
	"net/url"

	"flowdedup/internal/query/display"
)

type cardinalityCommand struct {
	apiFlags
	bucketFlag
	Limit uint `default:"10" help:"Number of rows in each table."`
}

func (c *cardinalityCommand) Run(ctx context.Context) error {
	client := c.newClient()
	bucket, err := c.findBucket(ctx, client)
	if err != nil {
		return err
	}
	parameters := url.Values{}
	setParameter(parameters, "limit", c.Limit)
	report, err := client.GetCardinalityReport(ctx, bucket.Start, parameters)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, report, (*display.Printer).PrintCardinalityReport)
}
