package credential

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenFileIsDecodedOrNamed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	readToken := func(content string) (string, error) {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return ReadToken(path)
	}
	for _, content := range []string{"ab\n", "\ufeffab\r\n", "\xff\xfea\x00b\x00\r\x00\n\x00", "\xfe\xff\x00a\x00b"} {
		token, err := readToken(content)
		require.NoError(t, err)
		require.Equal(t, "ab", token)
	}
	for _, content := range []string{"a\nb", "a\x00b\x00", "a\u200bb"} {
		_, err := readToken(content)
		require.ErrorContains(t, err, path+" must be one line")
	}
}
