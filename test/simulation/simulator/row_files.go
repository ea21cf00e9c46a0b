//go:build simulation

package main

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
)

// rowFileChecker is the log handler of a node. It fails the run if a start finds that a file of stored traces has lost
// synced bytes, although no file was damaged.
type rowFileChecker struct {
	slog.Handler
	server *server
}

func (c rowFileChecker) WithAttrs(attributes []slog.Attr) slog.Handler {
	return rowFileChecker{c.Handler.WithAttrs(attributes), c.server}
}

func (c rowFileChecker) Handle(ctx context.Context, record slog.Record) error {
	if strings.HasPrefix(record.Message, "restoring a damaged file of the Raft store") {
		c.recordRepair(record)
	}
	if record.Message == "a file of stored blocks is missing or truncated" && !c.server.isDamaged {
		var statError error
		for attribute := range record.Attrs {
			if err, isError := attribute.Value.Any().(error); isError {
				statError = err
			}
		}
		if statError == nil || errors.Is(statError, fs.ErrNotExist) {
			failRun("durability: %s has lost bytes of a file of traces, although no file was damaged", c.server.id)
		}
	}
	return c.Handler.Handle(ctx, record)
}

// recordRepair ends the exemptions for the damaged file that record names.
func (c rowFileChecker) recordRepair(record slog.Record) {
	if !c.server.isDamaged {
		failRun("durability: %s has repaired its Raft store, although no file was damaged", c.server.id)
	}
	for attribute := range record.Attrs {
		isRepaired := func(path string) bool { return path == attribute.Value.String() }
		c.server.damagedPaths = slices.DeleteFunc(c.server.damagedPaths, isRepaired)
	}
}
