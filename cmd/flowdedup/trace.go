package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
	parameters := url.Values{}
	setTimeParameter(parameters, "window_start", c.WindowStart)
	client := c.newClient()
	data, err := client.GetTrace(ctx, c.TraceID, parameters)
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

// warnOfLateSpans writes to standard error, so that the output of --json stays OTLP/JSON.
func (c *traceCommand) warnOfLateSpans(ctx context.Context, client *api.Client) {
	explanation, err := client.ExplainTrace(ctx, c.TraceID)
	if err != nil {
		fmt.Fprintln(os.Stderr, "Warning: cannot check the trace for late spans:", display.EscapeText(err.Error()))
		return
	}
	for _, window := range explanation.Windows {
		isStored := window.Status == api.TraceRepresentative || window.Status == api.TraceLinked
		if isStored && (c.WindowStart.IsZero() || c.WindowStart.Equal(window.WindowStart)) {
			if window.HasLateSpans {
				fmt.Fprintln(os.Stderr, "Warning: spans of this trace arrived after its window and are not stored. "+
					"`flowdedup late` counts them and their errors by service.")
			}
			return
		}
	}
}
