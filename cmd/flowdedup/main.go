// Command flowdedup runs, loads and inspects a trace deduplication cluster.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"flowdedup/internal/platform/resources"
)

// commandLine lists the commands. Each has a file of its own and a method Run(context.Context) error.
type commandLine struct {
	Up    upCommand    `cmd:"" help:"Run a local cluster in the foreground."`
	Serve serveCommand `cmd:"" help:"Run one node."`
	Init  initCommand  `cmd:"" help:"Create a new cluster from nodes that wait for one."`
	Agent agentCommand `cmd:"" help:"Pass the spans of an application host to the cluster."`
	Spool spoolCommand `cmd:"" help:"Inspect an agent's spool, and drop a service's requests."`

	Restore restoreCommand `cmd:"" help:"Make a directory from a backup part of a new incarnation of its cluster."`

	Credentials credentialsCommand `cmd:"" help:"Create and rotate a cluster's certificates and tokens."`

	Gen  genCommand  `cmd:"" help:"Send synthetic load, and optionally verify the promises."`
	Send sendCommand `cmd:"" help:"Send OTLP trace files over OTLP/gRPC."`

	Status      statusCommand      `cmd:"" help:"Say whether the promises hold and, if not, what to do."`
	Buckets     bucketsCommand     `cmd:"" help:"List the retained buckets."`
	Flows       flowsCommand       `cmd:"" help:"List and search the flows of a bucket."`
	Traffic     trafficCommand     `cmd:"" help:"Show the requests, errors and latencies of services."`
	Search      searchCommand      `cmd:"" help:"Find stored traces by their spans' attributes."`
	Trace       traceCommand       `cmd:"" help:"Print a trace that is stored or recent."`
	Explain     explainCommand     `cmd:"" help:"Say what has become of a trace ID."`
	Pin         pinCommand         `cmd:"" help:"Store a recent trace, with its link group and its late spans."`
	Keep        keepCommand        `cmd:"" help:"Add, list and remove the rules that keep matching traces."`
	Erase       eraseCommand       `cmd:"" help:"Remove the attributes and events of traces from every node."`
	History     historyCommand     `cmd:"" help:"Show a flow's counts and durations in each bucket."`
	Changes     changesCommand     `cmd:"" help:"List new, vanished and shifted flows."`
	Diff        diffCommand        `cmd:"" help:"Show how a flow differs from the nearest known flow."`
	Dump        dumpCommand        `cmd:"" help:"Write a bucket's traces to standard output as OTLP JSON Lines."`
	Late        lateCommand        `cmd:"" help:"Show which services send late spans, and by how much."`
	Cardinality cardinalityCommand `cmd:"" help:"Show what creates the most distinct flows."`
	Services    servicesCommand    `cmd:"" help:"Show each service's traffic, and set or lift its limit."`
	Node        nodeCommand        `cmd:"" help:"List and administer the nodes."`
	Config      configCommand      `cmd:"" help:"Show and change the cluster-wide settings."`

	Version versionCommand `cmd:"" help:"Print the version."`
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		// This replaces the process, which would lose a pipe that has been read and a signal that has been caught.
		resources.CoalesceTimers()
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful shutdown and restores the default action for the second.
	context.AfterFunc(ctx, stop)
	parsed := kong.Parse(&commandLine{},
		kong.Name("flowdedup"),
		kong.Description("Stores one representative trace for each distinct flow and time bucket."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.PostBuild(addServerVariables),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	parsed.FatalIfErrorf(parsed.Run())
}
