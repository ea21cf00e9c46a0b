package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"time"

	"flowdedup/internal/api"
	"flowdedup/internal/display"
)

// apiFlags are the flags of every command that calls the HTTP API.
type apiFlags struct {
	API  string `default:"127.0.0.1:4380" env:"FLOWDEDUP_API" help:"API address or URL of any node."`
	JSON bool   `help:"Print JSON instead of tables."`
}

func (f *apiFlags) newClient() *api.Client { return api.NewClient(f.API) }

// printResult prints result to standard output, as JSON or with printTables.
func printResult[Result any](flags *apiFlags, result Result, printTables func(*display.Printer, Result)) error {
	printer := display.NewPrinter(os.Stdout)
	if !flags.JSON {
		printTables(printer, result)
	} else if err := printer.PrintJSON(result); err != nil {
		return err
	}
	return printer.Flush()
}

// bucketFlag selects one bucket.
type bucketFlag struct {
	Bucket time.Time `placeholder:"TIME" help:"An RFC 3339 time in the bucket. Default: the newest bucket with records."`
}

func (f *bucketFlag) findBucket(ctx context.Context, client *api.Client) (api.Bucket, error) {
	buckets, err := client.ListBuckets(ctx)
	if err != nil {
		return api.Bucket{}, err
	}
	for _, bucket := range slices.Backward(buckets) {
		hasRecords := bucket.FlowCount+bucket.IncompleteCount > 0
		if f.Bucket.IsZero() && hasRecords || !f.Bucket.Before(bucket.Start) && f.Bucket.Before(bucket.End) {
			return bucket, nil
		}
	}
	switch {
	case !f.Bucket.IsZero():
		return api.Bucket{}, fmt.Errorf("no retained bucket contains %s; see `flowdedup buckets`", api.FormatTime(f.Bucket))
	case len(buckets) == 0:
		return api.Bucket{}, errors.New("the cluster has no bucket")
	}
	return buckets[len(buckets)-1], nil
}

// rangeFlags select the buckets that overlap a range of time.
type rangeFlags struct {
	From time.Time `placeholder:"TIME" help:"Start of the time range, in RFC 3339."`
	To   time.Time `placeholder:"TIME" help:"End of the time range, exclusive."`
}

func (f *rangeFlags) getParameters() url.Values {
	parameters := url.Values{}
	setTimeParameter(parameters, "from", f.From)
	setTimeParameter(parameters, "to", f.To)
	return parameters
}

// setTimeParameter sets the query parameter name unless value is zero.
func setTimeParameter(parameters url.Values, name string, value time.Time) {
	if !value.IsZero() {
		parameters.Set(name, api.FormatTime(value))
	}
}

// setParameter sets the query parameter name unless value is zero.
func setParameter[Value comparable](parameters url.Values, name string, value Value) {
	var zero Value
	if value != zero {
		parameters.Set(name, fmt.Sprint(value))
	}
}
