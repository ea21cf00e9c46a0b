package main

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/alecthomas/kong"

	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
)

type cardinalityCommand struct {
	apiFlags
	bucketFlag
	Limit uint `default:"10" help:"Number of rows in each table."`
}

func (c *cardinalityCommand) Run(ctx context.Context, parsed *kong.Context) error {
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
	return printResult(&c.apiFlags, report, func(printer *display.Printer, report *api.CardinalityReport) {
		printer.PrintCardinalityReport(report, formatConnectionFlags(parsed))
	})
}

// formatConnectionFlags returns the address and the credentials of the parsed command as arguments for a shell.
func formatConnectionFlags(parsed *kong.Context) string {
	var arguments []string
	for _, flag := range parsed.Flags() {
		isCredential := flag.Group != nil && flag.Group.Key == "Credentials"
		if flag.Name == "api" || isCredential && !flag.Target.IsZero() {
			arguments = append(arguments, "--"+flag.Name+"="+display.QuoteForShell(fmt.Sprint(flag.Target)))
		}
	}
	return strings.Join(arguments, " ")
}
