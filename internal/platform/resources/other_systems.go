//go:build !linux

package resources

import (
	"context"

	"flowdedup/internal/platform/notify"
	"flowdedup/internal/platform/priority"
)

// CoalesceTimers has an effect on Linux only.
func CoalesceTimers() {}

// ScaleProcessors has an effect on Linux only.
func ScaleProcessors(context.Context, *priority.Gate, notify.Signal) {}

// UnmapExecutablePages does nothing on this system.
func UnmapExecutablePages() {}
