package main

import (
	"errors"
	"fmt"
	"io"
	"os"
)

// auditFile is a path that each write opens and appends to, so the file can be rotated at any time, and the nodes of
// one machine can share it.
type auditFile string

func (f auditFile) Write(data []byte) (int, error) {
	file, err := os.OpenFile(string(f), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	size, err := file.Write(data)
	return size, errors.Join(err, file.Close())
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
