package main

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"os"

	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
)

type dumpCommand struct {
	addressFlag
	bucketFlag
	Service string `help:"Only the groups of flows with a span of this service."`
}

func (c *dumpCommand) Run(ctx context.Context) error {
	client := c.newClient()
	bucket, err := c.findBucket(ctx, client)
	if err != nil {
		return err
	}
	if bucket.State != api.BucketSealed {
		fmt.Fprintf(os.Stderr, "Bucket %s is %s, so it can gain more traces.\n", api.FormatTime(bucket.Start), bucket.State)
	}
	parameters := url.Values{}
	setParameter(parameters, "service", c.Service)
	printer := display.NewPrinter(os.Stdout)
	for line, err := range client.ListTraces(ctx, bucket.Start, parameters) {
		if err == nil {
			err = printer.PrintJSON(line)
		}
		if err != nil {
			return cmp.Or(err, printer.Flush())
		}
	}
	return printer.Flush()
}
