//go:build !linux

package resources

import "context"

// CoalesceTimers has an effect on Linux only.
func CoalesceTimers() {}

// ScaleProcessors has an effect on Linux only.
func ScaleProcessors(context.Context) {}
