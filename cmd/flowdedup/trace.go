package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
)

type traceCommand struct {
	apiFlags
	TraceID     model.TraceID `arg:"" help:"The trace ID, as 32 hex digits or as a traceparent."`
	Time        time.Time     `placeholder:"TIME" help:"About when the trace ran. It speeds up a search of the archive."`
	WindowStart time.Time     `xor:"window" placeholder:"TIME" help:"The window of a trace ID that has several."`
	Late        bool          `xor:"window" help:"Print the spans that arrived after the trace's window instead."`
}

// Run writes its notes to standard error, so that the output of --json stays OTLP/JSON.
func (c *traceCommand) Run(ctx context.Context) error {
	client := c.newClient()
	if c.Late {
		return c.printLateSpans(ctx, client)
	}
	trace, err := c.fetchTrace(ctx, client)
	if err != nil {
		return err
	}
	if err := c.printSpans(trace.Data); err != nil {
		return err
	}
	switch trace.State {
	case api.OpenTrace:
		fmt.Fprintf(os.Stderr, "The trace is open. These are the spans that arrived before %s.\n",
			api.FormatTime(trace.ArrivalsTo))
		return nil
	case api.RecoverableTrace:
		fmt.Fprintln(os.Stderr, "The trace is not stored. It can be read until the lookback ends, or the retention of "+
			"an archive. Within the lookback, `flowdedup pin` stores it.")
	}
	c.warnOfLateSpans(ctx, client, trace.WindowStart)
	return nil
}

func (c *traceCommand) printLateSpans(ctx context.Context, client *api.Client) error {
	parameters := url.Values{}
	setTimeParameter(parameters, "time", c.Time)
	late, err := client.GetLateSpans(ctx, c.TraceID, parameters)
	if err != nil {
		return err
	}
	if err := c.printSpans(late.Data); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "These are the late spans that arrived from %s to %s, and those that a pin has kept.\n",
		api.FormatTime(late.ArrivalsFrom), api.FormatTime(late.ArrivalsTo))
	return nil
}

func (c *traceCommand) printSpans(data []byte) error {
	printer := display.NewPrinter(os.Stdout)
	if c.JSON {
		return errors.Join(printer.PrintJSON(json.RawMessage(data)), printer.Flush())
	}
	trace, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(data)
	if err != nil {
		return fmt.Errorf("decode trace %s: %s", c.TraceID, display.EscapeText(err.Error()))
	}
	printer.PrintTrace(trace)
	return printer.Flush()
}

// fetchTrace returns the trace, or an error that says why it cannot be read.
func (c *traceCommand) fetchTrace(ctx context.Context, client *api.Client) (*api.Spans, error) {
	parameters := url.Values{}
	setTimeParameter(parameters, "window_start", c.WindowStart)
	setTimeParameter(parameters, "time", c.Time)
	trace, err := client.RecoverTrace(ctx, c.TraceID, parameters)
	var failure *api.Error
	if !errors.As(err, &failure) || failure.StatusCode != http.StatusNotFound {
		return trace, err
	}
	// Unlike the read, the explanation waits for the spans of the last seconds.
	explanation, explainError := client.ExplainTraceAt(ctx, c.TraceID, c.Time)
	if explainError != nil {
		return nil, errors.Join(err, explainError)
	}
	subject, reason := "trace "+c.TraceID.String(), explanation.Summary
	for _, window := range explanation.Windows {
		if c.WindowStart.IsZero() || c.WindowStart.Equal(window.WindowStart) {
			return client.RecoverTrace(ctx, c.TraceID, parameters)
		}
	}
	if !c.WindowStart.IsZero() {
		subject += " with --window-start " + api.FormatTime(c.WindowStart)
	}
	return nil, fmt.Errorf("cannot print %s. %s", subject, reason)
}

func (c *traceCommand) warnOfLateSpans(ctx context.Context, client *api.Client, windowStart time.Time) {
	explanation, err := client.ExplainTraceAt(ctx, c.TraceID, windowStart)
	if err != nil {
		fmt.Fprintln(os.Stderr, "Warning: cannot check the trace for late spans:", display.EscapeText(err.Error()))
		return
	}
	for _, window := range explanation.Windows {
		if window.HasLateSpans && window.WindowStart.Equal(windowStart) {
			fmt.Fprintln(os.Stderr, "Warning: spans of this trace arrived after its window and are not part of it. "+
				"--late prints the recent ones, and `flowdedup late` counts them and their errors by service.")
		}
	}
}
