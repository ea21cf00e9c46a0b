package records

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
)

func TestPrefixMustSelectOneFingerprint(t *testing.T) {
	candidates := []model.Fingerprint{{0xab, 0xcd, 0xef, 0x01, 0x20}, {0xab, 0xcd, 0xef, 0x01, 0x30}}
	fingerprint, err := selectFingerprint(slices.Clone(candidates), "abcdef013")
	require.NoError(t, err)
	require.Equal(t, candidates[1], fingerprint)
	for prefix, statusCode := range map[string]int{"abcdef01": http.StatusBadRequest, "abcdef014": http.StatusNotFound} {
		_, err = selectFingerprint(slices.Clone(candidates), prefix)
		require.Equal(t, statusCode, query.GetStatusCode(err), prefix)
	}
}
