package main

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullStandardErrorDoesNotBlockTheLogger(t *testing.T) {
	input, output, err := os.Pipe()
	require.NoError(t, err)
	defer output.Close()
	defer input.Close()
	original := os.Stderr
	os.Stderr = output
	logger, _ := new(serveCommand).newLogger()
	os.Stderr = original
	timeout := time.AfterFunc(30*time.Second, func() { _ = input.Close() })
	for range 100 {
		logger.Info(strings.Repeat("x", 32<<10))
	}
	require.True(t, timeout.Stop(), "the logger blocked until the pipe was closed")
}
