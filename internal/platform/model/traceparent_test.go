package model

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTraceIDIsReadFromATraceparent(t *testing.T) {
	const digits = "4bf92f3577b34da6a3ce929d0e0e4736"
	const value = "00-" + digits + "-00f067aa0ba902b7-01"
	var id TraceID
	for _, text := range []string{value, strings.ToUpper(value), "traceparent: " + value, value + "-later"} {
		id = TraceID{}
		require.NoError(t, id.UnmarshalText([]byte(text)), text)
		require.Equal(t, digits, id.String())
	}
	for _, text := range []string{value[:len(value)-1], value + "0", "00-0" + value[3:], digits + "0"} {
		require.ErrorContains(t, id.UnmarshalText([]byte(text)), "is not 32 hex digits", text)
	}
}
