package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const requiredKeys = "data-dir: /data\nseeds: [a:1, b:1, c:1]\n"

func parseServeCommand(t *testing.T, content string, flags ...string) (serveCommand, error) {
	path := filepath.Join(t.TempDir(), "config.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	t.Setenv("FLOWDEDUP_SERVE_CONFIG", path)
	var commands commandLine
	_, err := kong.Must(&commands, kong.PostBuild(addServerVariables)).Parse(append([]string{"serve"}, flags...))
	commands.Serve.Config = ""
	return commands.Serve, err
}

func TestFlagsOverrideVariablesWhichOverrideTheFile(t *testing.T) {
	t.Setenv("FLOWDEDUP_SERVE_ID", "variable")
	t.Setenv("FLOWDEDUP_SERVE_MACHINE", "variable")
	t.Setenv("FLOWDEDUP_API", "client:1")
	command, err := parseServeCommand(t, requiredKeys+"id: file\nmachine: file\nzone: file", "--id=flag")
	require.NoError(t, err)
	require.Equal(t, []string{"flag", "variable", "file", "127.0.0.1:4380"},
		[]string{command.ID, command.Machine, command.Zone, command.API})
}

func TestConfigFileValues(t *testing.T) {
	const content = requiredKeys + `id: 010
zone: no # Comment with a no-break space: ` + "\u00a0" + `
window: 2s
memory-budget: 1GiB
tag-keys: []
insecure: true
api: :80
export-headers: {Authorization: "a=b; c"}
`
	command, err := parseServeCommand(t, content)
	require.NoError(t, err)
	require.Equal(t, []string{"a:1", "b:1", "c:1"}, command.Seeds)
	require.Equal(t, []any{"010", "no", 2 * time.Second, byteCount(1 << 30), ":80"},
		[]any{command.ID, command.Zone, time.Duration(command.Window), command.MemoryBudget, command.API})
	require.Equal(t, []string{}, parseList(command.TagKeys))
	require.Equal(t, headerMap{"Authorization": "a=b; c"}, command.ExportHeaders)

	replacer := strings.NewReplacer("\n", "\r\n\r\n", "memory-budget", "Memory_Budget", "true", "True")
	variant, err := parseServeCommand(t, "\ufeff"+replacer.Replace(content))
	require.NoError(t, err)
	require.Equal(t, command, variant)
}

func TestConfigFileErrorsNameLineAndValue(t *testing.T) {
	for line, expected := range map[string]string{
		"windw: 2s":              `line 3: unknown key "windw"`,
		"config: other.yaml":     `line 3: unknown key "config"`,
		"data_dir: /other":       `line 3: duplicate key "data_dir"`,
		"window: 30":             `line 3: window: .*"30"`,
		"insecure: perhaps":      `line 3: insecure: .*"perhaps"`,
		"memory-budget: 8 gigs":  `line 3: memory-budget: "8 gigs" is not a size`,
		"credentials:":           "line 3: credentials has no value",
		"zone: [a, b]":           "line 3: zone must be a single value",
		"export-headers: secret": "line 3: export-headers must be a mapping of distinct names to text$",
		"zone:\u00a0a\nid: b":    `line 3: column 6 has the invisible character U\+00A0`,
		"id: a\u200b":            `line 3: column 6 has the invisible character U\+200B`,
		"# \x01":                 `line 3: column 3 has the invisible character U\+0001`,
		"# a\u2028zone: b":       `line 3: column 4 has the invisible character U\+2028`,
		"id: a\rzone:\u00a0b":    `line 4: column 6 has the invisible character U\+00A0`,
		"# Z\xfcrich":            "line 3: column 4 is not UTF-8",
		"tag-keys:\n\t- a":       "line 4: .*indented with a tab",
		"export-headers:\n  a:":  "line 3: export-headers has a name without a value",
		"zone: a: b":             `(line |L)3`,
		"---\nzone: a":           "after its first YAML document",
	} {
		_, err := parseServeCommand(t, requiredKeys+line)
		require.Error(t, err, line)
		require.Regexp(t, "config.yaml: .*"+expected, err.Error())
	}
}

func TestInvisibleCharacterInUTF16IsReported(t *testing.T) {
	content, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(requiredKeys + "id: a\u200b")
	require.NoError(t, err)
	_, err = parseServeCommand(t, content)
	require.ErrorContains(t, err, "line 3: column 6 has the invisible character U+200B")
}

func TestMalformedExportHeadersAreNotQuoted(t *testing.T) {
	t.Setenv("FLOWDEDUP_EXPORT_HEADERS", "Authorization: Bearer secret")
	_, err := parseServeCommand(t, requiredKeys)
	require.ErrorContains(t, err, "--export-headers")
	require.NotContains(t, err.Error(), "secret")
}

func TestEmptyDirectoryOrListenAddressIsRejected(t *testing.T) {
	for _, name := range []string{"data-dir", "otlp-grpc", "otlp-http", "api"} {
		t.Run(name, func(t *testing.T) {
			_, err := parseServeCommand(t, requiredKeys, "--insecure", "--"+name+"=")
			require.ErrorContains(t, err, "--"+name+" is empty")
			t.Setenv(serveVariablePrefix+strings.ToUpper(strings.ReplaceAll(name, "-", "_")), "")
			_, err = parseServeCommand(t, requiredKeys, "--insecure")
			require.ErrorContains(t, err, "--"+name+" is empty")
			_, err = parseServeCommand(t, requiredKeys, "--insecure", "--"+name+"=a:1")
			require.NoError(t, err)
		})
	}
}

func TestInvalidExportEndpointIsRefusedBeforeTheNodeStarts(t *testing.T) {
	_, err := parseServeCommand(t, requiredKeys+"export-endpoint: https://user:secret@example.com\n")
	require.ErrorContains(t, err, "--export-endpoint")
	require.NotContains(t, err.Error(), "secret")
}
