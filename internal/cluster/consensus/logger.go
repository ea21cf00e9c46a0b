package consensus

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger implements raft.Logger. The library's information and warnings describe routine
// protocol steps, so they are logged at debug level.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) Debug(...any)                          {}
func (l raftLogger) Debugf(string, ...any)                 {}
func (l raftLogger) Info(values ...any)                    { l.Infof("%v", values) }
func (l raftLogger) Warning(values ...any)                 { l.Infof("%v", values) }
func (l raftLogger) Warningf(format string, values ...any) { l.Infof(format, values...) }
func (l raftLogger) Error(values ...any)                   { l.Errorf("%v", values) }
func (l raftLogger) Errorf(format string, values ...any) {
	l.logger.Error(fmt.Sprintf(format, values...))
}
func (l raftLogger) Fatal(values ...any)                 { l.Panicf("%v", values) }
func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (l raftLogger) Panic(values ...any)                 { l.Panicf("%v", values) }
func (l raftLogger) Panicf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }

func (l raftLogger) Infof(format string, values ...any) {
	if l.logger.Enabled(context.Background(), slog.LevelDebug) {
		l.logger.Debug(fmt.Sprintf(format, values...))
	}
}
