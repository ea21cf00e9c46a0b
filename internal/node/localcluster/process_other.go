//go:build !linux

package localcluster

import "syscall"

// getChildAttributes keeps the child in the parent's process group, so that it ends with the terminal.
func getChildAttributes() *syscall.SysProcAttr { return nil }
