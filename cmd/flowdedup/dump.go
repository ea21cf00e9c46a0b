package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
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
	printer, maxEscapedSize := display.NewPrinter(os.Stdout), getMaxEscapedSize(os.Stdout)
	for line, err := range client.ListTraces(ctx, bucket.Start, parameters) {
		if err == nil {
			err = printer.PrintEncodedJSON(*line, maxEscapedSize)
		}
		if err != nil {
			return cmp.Or(err, printer.Flush())
		}
	}
	return printer.Flush()
}

// getMaxEscapedSize returns the line limit of the Collector's otlpjsonfile receiver, unless output may be a terminal.
func getMaxEscapedSize(output *os.File) int {
	if info, err := output.Stat(); err != nil || info.Mode()&os.ModeCharDevice != 0 {
		return math.MaxInt
	}
	return 1 << 20
}
