package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func TestGenReadsTheSettingsFromTheAPIThatItsVariableNames(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/api/v1/config" {
			_, _ = io.WriteString(response, `{"window": "7s", "bucket": "14s", "lookback": "28s"}`)
		}
	}))
	defer server.Close()
	for _, address := range []string{server.Listener.Addr().String(), server.URL, server.URL + "/"} {
		t.Setenv("FLOWDEDUP_API", address)
		var commands commandLine
		_, err := kong.Must(&commands, kong.PostBuild(addServerVariables)).Parse([]string{"gen"})
		require.NoError(t, err)
		require.NoError(t, commands.Gen.resolveOptions(t.Context()))
		require.Equal(t, 7*time.Second, commands.Gen.Load.Window, address)
	}
}
