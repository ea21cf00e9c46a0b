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
	WindowStart time.Time     `placeholder:"TIME" help:"The window of a trace ID that was stored more than once."`
}

func (c *traceCommand) Run(ctx context.Context) error {
	client := c.newClient()
	data, err := c.fetchTrace(ctx, client)
	if err != nil {
		return err
	}
	defer c.warnOfLateSpans(ctx, client)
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

// fetchTrace returns the trace as OTLP/JSON, or an error that says why it is not stored.
func (c *traceCommand) fetchTrace(ctx context.Context, client *api.Client) ([]byte, error) {
	parameters := url.Values{}
	setTimeParameter(parameters, "window_start", c.WindowStart)
	data, err := client.GetTrace(ctx, c.TraceID, parameters)
	var failure *api.Error
	if !errors.As(err, &failure) || failure.StatusCode != http.StatusNotFound {
		return data, err
	}
	explanation, explainError := client.ExplainTrace(ctx, c.TraceID)
	if explainError != nil {
		return nil, errors.Join(err, explainError)
	}
	summary := explanation.Summary
	for _, window := range explanation.Windows {
		if c.isStoredSelection(window) { // It was stored while the explanation was read.
			return client.GetTrace(ctx, c.TraceID, parameters)
		}
		if c.WindowStart.Equal(window.WindowStart) {
			summary = window.Summary
		}
	}
	subject := "trace " + c.TraceID.String()
	if !c.WindowStart.IsZero() {
		subject += " with --window-start " + api.FormatTime(c.WindowStart)
	}
	return nil, fmt.Errorf("cannot print %s. %s", subject, summary)
}

// isStoredSelection reports whether window is stored, and --window-start allows it.
func (c *traceCommand) isStoredSelection(window api.TraceWindow) bool {
	isStored := window.Status == api.TraceRepresentative || window.Status == api.TraceLinked
	return isStored && (c.WindowStart.IsZero() || c.WindowStart.Equal(window.WindowStart))
}

// warnOfLateSpans writes to standard error, so that the output of --json stays OTLP/JSON.
func (c *traceCommand) warnOfLateSpans(ctx context.Context, client *api.Client) {
	explanation, err := client.ExplainTrace(ctx, c.TraceID)
	if err != nil {
		fmt.Fprintln(os.Stderr, "Warning: cannot check the trace for late spans:", display.EscapeText(err.Error()))
		return
	}
	for _, window := range explanation.Windows {
		if c.isStoredSelection(window) {
			if window.HasLateSpans {
				fmt.Fprintln(os.Stderr, "Warning: spans of this trace arrived after its window and are not stored. "+
					"`flowdedup late` counts them and their errors by service.")
			}
			return
		}
	}
}
