package main

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"flowdedup/internal/agent/spool"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
)

type spoolCommand struct {
	List spoolListCommand `cmd:"" help:"Show each service's requests in a spool."`
	Drop spoolDropCommand `cmd:"" help:"Delete one service's requests from a spool. Their spans are lost."`
}

type spoolDirectoryFlag struct {
	SpoolDirectory string `required:"" env:"FLOWDEDUP_AGENT_SPOOL_DIRECTORY" placeholder:"DIR" help:"That of the agent."`
}

type spoolListCommand struct {
	spoolDirectoryFlag
	JSON bool `help:"Print JSON instead of a table."`
}

func (c *spoolListCommand) Run() error {
	backlogs, err := spool.ListBacklogs(vfs.Default, c.SpoolDirectory)
	if err != nil {
		return err
	}
	result := map[string][]*spool.Backlog{"services": backlogs}
	return printResult(&apiFlags{JSON: c.JSON}, result, func(printer *display.Printer, _ map[string][]*spool.Backlog) {
		printer.PrintRow("SERVICE", "REQUESTS", "SIZE", "OLDEST")
		for _, backlog := range backlogs {
			size := humanize.IBytes(uint64(backlog.Size))
			printer.PrintRow(backlog.Service, backlog.RequestCount, size, api.FormatTime(backlog.OldestTime))
		}
	})
}

type spoolDropCommand struct {
	spoolDirectoryFlag
	Service string `arg:"" help:"The service's name, as spool list shows it."`
}

func (c *spoolDropCommand) Run() error {
	backlog, err := spool.DropService(vfs.Default, c.SpoolDirectory, c.Service)
	if err != nil {
		return err
	}
	printer := display.NewPrinter(os.Stdout)
	printer.Printf("Deleted %d requests of service %q.", backlog.RequestCount, backlog.Service)
	return printer.Flush()
}
