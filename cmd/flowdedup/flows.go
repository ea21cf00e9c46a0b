package main

import (
	"context"
	"errors"
	"net/url"
	"os"
	"strconv"

	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
)

const defaultTableRowCount = 50

type flowsCommand struct {
	apiFlags
	bucketFlag
	Service    string   `help:"Only flows with a span of this service."`
	Operation  string   `help:"Only flows with a span of this name."`
	Tag        []string `sep:"none" placeholder:"KEY[=VALUE]" help:"Only flows with a span that has this identity tag."`
	Search     string   `help:"Only flows whose services, span names, tag values or fingerprint have each word."`
	MinCount   uint64   `help:"Only flows with at least this many traces."`
	MaxCount   *uint64  `help:"Only flows with at most this many traces."`
	Errors     bool     `help:"Only flows with failed traces."`
	New        bool     `help:"Only flows that are new in the bucket."`
	Subset     bool     `help:"Only flows that first occur in the bucket and are a subset of an earlier one."`
	Complete   bool     `xor:"shape" help:"Only complete flows."`
	Incomplete bool     `xor:"shape" help:"Only incomplete shapes."`
	Sort       string   `default:"count" enum:"count,rare,errors,slow,new,fingerprint" help:"Order: ${enum}."`
	Limit      *uint    `help:"Number of flows, or 0 for all. Default: 50 in a table, all with --json."`
}

func (c *flowsCommand) Run(ctx context.Context) error {
	client := c.newClient()
	bucket, err := c.findBucket(ctx, client)
	if err != nil {
		return err
	}
	printer := display.NewPrinter(os.Stdout)
	var flows []api.Flow
	for record, err := range client.ListFlows(ctx, bucket.Start, c.getParameters()) {
		if err != nil {
			return errors.Join(err, printer.Flush())
		}
		if !c.JSON {
			flows = append(flows, record.Flow)
		} else if err := printer.PrintJSON(record); err != nil {
			return err
		}
	}
	if !c.JSON {
		printer.Printf("Bucket %s (%s): %d flows and %d incomplete shapes from %d traces; %d shown.",
			api.FormatTime(bucket.Start), bucket.State, bucket.FlowCount, bucket.IncompleteCount, bucket.TraceCount, len(flows))
		printer.PrintRow()
		printer.PrintFlows(flows)
	}
	return printer.Flush()
}

func (c *flowsCommand) getParameters() url.Values {
	parameters := url.Values{"tag": c.Tag, "sort": {c.Sort}}
	setParameter(parameters, "service", c.Service)
	setParameter(parameters, "operation", c.Operation)
	setParameter(parameters, "search", c.Search)
	setParameter(parameters, "min_count", c.MinCount)
	if c.MaxCount != nil {
		parameters.Set("max_count", strconv.FormatUint(*c.MaxCount, 10))
	}
	setParameter(parameters, "errors", c.Errors)
	setParameter(parameters, "new", c.New)
	setParameter(parameters, "subset", c.Subset)
	setParameter(parameters, "complete", c.Complete)
	if c.Incomplete {
		parameters.Set("complete", "false")
	}
	if c.Limit != nil {
		setParameter(parameters, "limit", *c.Limit)
	} else if !c.JSON {
		setParameter(parameters, "limit", defaultTableRowCount)
	}
	return parameters
}
