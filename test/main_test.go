// Package test holds the black-box tests, which run the built binary as a cluster of processes.
package test

import (
	"os"
	"testing"

	"flowdedup/test/harness"
)

func TestMain(m *testing.M) { os.Exit(harness.RunTests(m)) }
