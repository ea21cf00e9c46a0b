//go:build long

package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/test/harness"
)

func TestEscapesTakeNoLineOfADumpAboveTheLimit(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	names := []string{strings.Repeat("<>&", 150_000), strings.Repeat("\x7f", 450_000), "short\u009b"}
	var spans []harness.Span
	for index, name := range names {
		spans = append(spans, harness.Span{Trace: harness.NewTraceID(index + 1), ID: 1, Name: name})
	}
	cluster.WaitUntilSealed(cluster.Nodes[0].SendSpans(spans...))
	dump := harness.RunCommand(t, "dump", "--api", cluster.Nodes[0].API)
	for line := range strings.Lines(dump) {
		require.Less(t, len(line), 1<<20)
	}
	for index, expected := range []string{names[0], names[1], `short\u009b`} {
		require.Equal(t, 1, strings.Count(dump, expected), "name %d", index)
	}
}
