package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArchiveKeepsNoMemberFromStarting(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.WriteHeader(http.StatusForbidden)
		code := filepath.Base(filepath.Dir(filepath.Dir(request.URL.Path)))
		_, _ = writer.Write([]byte("<Error><Code>" + code + "</Code></Error>"))
	}))
	defer server.Close()
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": server.URL, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "test",
	} {
		t.Setenv(name, value)
	}
	emptyDirectory, memberDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(memberDirectory, "node.json"), nil, 0o600))
	openArchive := func(errorCode, directory string) error {
		_, err := (&nodeFlags{ArchiveURL: "s3://traces/" + errorCode}).openArchive(t.Context(), directory, false)
		return err
	}
	require.NoError(t, openArchive("QuotaExceeded", memberDirectory))
	require.NoError(t, openArchive("InvalidAccessKeyId", memberDirectory))
	require.NoError(t, openArchive("QuotaExceeded", emptyDirectory))
	require.ErrorContains(t, openArchive("InvalidAccessKeyId", emptyDirectory), "InvalidAccessKeyId")
}
