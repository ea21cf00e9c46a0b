package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuditLineDoesNotContinueAPartialOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	require.NoError(t, os.WriteFile(path, []byte("partial"), 0o600))
	for range 2 {
		_, err := io.WriteString(auditFile(path), "line\n")
		require.NoError(t, err)
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "partial\nline\nline\n", string(content))
}
