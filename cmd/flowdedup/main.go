// Command flowdedup runs, loads and inspects a trace deduplication cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commandLine lists the commands. Each has a file of its own and a method Run(context.Context) error.
type commandLine struct {
	Gen     genCommand     `cmd:"" help:"Send synthetic load, and optionally verify the promises."`
	Send    sendCommand    `cmd:"" help:"Send OTLP trace files over OTLP/gRPC."`
	Version versionCommand `cmd:"" help:"Print the version."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful shutdown and restores the default action for the second.
	context.AfterFunc(ctx, stop)
	parsed := kong.Parse(&commandLine{},
		kong.Name("flowdedup"),
		kong.Description("Stores one representative trace for each distinct flow and time bucket."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	parsed.FatalIfErrorf(parsed.Run())
}
