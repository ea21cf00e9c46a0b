package main

import (
	"log/slog"
	"os"

	"flowdedup/internal/platform/logqueue"
)

// logFlags are the flags of the commands that run a server.
type logFlags struct {
	LogLevel slog.Level `help:"Lowest level that is logged: debug, info, warn or error. Default: info."`
	LogJSON  bool       `name:"log-json" help:"Log one JSON object per line."`
}

func (f *logFlags) newLogger() (logger *slog.Logger, writer *logqueue.Writer) {
	writer = logqueue.NewWriter(os.Stderr, func(droppedCount int) {
		logger.Warn("dropped log lines while standard error was blocked", "line_count", droppedCount)
	})
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogJSON {
		return slog.New(slog.NewJSONHandler(writer, options)), writer
	}
	return slog.New(slog.NewTextHandler(writer, options)), writer
}
