//go:build !linux

package resources

// CoalesceTimers has an effect on Linux only.
func CoalesceTimers() {}
