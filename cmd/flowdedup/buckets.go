package main

import (
	"context"

	"flowdedup/internal/query/display"
)

type bucketsCommand struct{ apiFlags }

func (c *bucketsCommand) Run(ctx context.Context) error {
	buckets, err := c.newClient().ListBuckets(ctx)
	if err != nil {
		return err
	}
	return printResult(&c.apiFlags, buckets, (*display.Printer).PrintBuckets)
}
