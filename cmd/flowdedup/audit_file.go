package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
)

// auditFile is a path that each write opens and appends to, so the file can be rotated at any time, and the nodes of
// one machine can share it.
type auditFile string

// Write returns once data, which is whole lines, is synced. It first ends a line that a full disk has cut off.
func (f auditFile) Write(data []byte) (_ int, err error) {
	file, err := os.OpenFile(string(f), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	if !info.Mode().IsRegular() {
		return file.Write(data)
	}
	// The lock keeps out the writes of other requests and nodes until this one is complete.
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		return 0, err
	}
	line := data
	if f.hasPartialLine() {
		line = append([]byte{'\n'}, data...)
	}
	_, err = file.Write(line)
	if err = errors.Join(err, syscall.Flock(int(file.Fd()), syscall.LOCK_UN)); err != nil {
		return 0, err
	}
	if info.Size() == 0 {
		if err = host.SyncDirectory(vfs.Default, filepath.Dir(string(f))); errors.Is(err, os.ErrPermission) {
			err = nil // Another user has created the file.
		}
	}
	return len(data), errors.Join(err, file.Sync())
}

// hasPartialLine is false if the file is empty, or may only be written.
func (f auditFile) hasPartialLine() bool {
	file, err := os.Open(string(f))
	if err != nil {
		return false
	}
	defer file.Close()
	var last [1]byte
	if _, err = file.Seek(-1, io.SeekEnd); err == nil {
		_, err = file.Read(last[:])
	}
	return err == nil && last[0] != '\n'
}

// openAuditLog creates the file of --audit-log. It returns nil without that flag.
func (f *nodeFlags) openAuditLog() (io.Writer, error) {
	if f.AuditLog == "" {
		return nil, nil
	}
	file := auditFile(f.AuditLog)
	if _, err := file.Write(nil); err != nil {
		return nil, fmt.Errorf("--audit-log: %w", err)
	}
	return file, nil
}
