package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"time"

	"flowdedup/internal/platform/credential"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
)

// addressFlag is part of every command that calls the HTTP API.
type addressFlag struct {
	API string `default:"127.0.0.1:4380" env:"FLOWDEDUP_API" help:"API address or URL of any node."`

	Credentials credential.ClientFlags `embed:"" group:"Credentials"`
	tlsConfig   *tls.Config
	token       string
}

// AfterApply is called by the command-line parser.
func (f *addressFlag) AfterApply() (err error) {
	f.tlsConfig, f.token, err = f.Credentials.Load()
	return err
}

func (f *addressFlag) newClient() *api.Client {
	if f.tlsConfig == nil {
		return api.NewClient(f.API)
	}
	return api.NewTLSClient(f.API, f.tlsConfig, f.token)
}

// apiFlags are the flags of the commands that print tables or JSON.
type apiFlags struct {
	addressFlag
	JSON bool `help:"Print JSON instead of tables."`
}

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

// findBucket also warns on standard error if the bucket may have lost spans.
func (f *bucketFlag) findBucket(ctx context.Context, client *api.Client) (api.Bucket, error) {
	bucket, err := f.selectBucket(ctx, client)
	if bucket.MayHaveLostSpans {
		fmt.Fprintf(os.Stderr, "Bucket %s may have lost spans, so flows may be missing from it or incomplete.\n",
			api.FormatTime(bucket.Start))
	}
	return bucket, err
}

func (f *bucketFlag) selectBucket(ctx context.Context, client *api.Client) (api.Bucket, error) {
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
	Last api.Duration `xor:"from" placeholder:"DURATION" help:"Start the time range this long ago, such as 30m."`
	From time.Time    `xor:"from" placeholder:"TIME" help:"Start of the time range, in RFC 3339."`
	To   time.Time    `placeholder:"TIME" help:"End of the time range, exclusive."`
}

func (f *rangeFlags) getParameters() url.Values {
	parameters := url.Values{}
	if f.Last != 0 {
		setTimeParameter(parameters, "from", time.Now().Add(-time.Duration(f.Last)))
	}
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
