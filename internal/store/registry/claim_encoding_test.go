package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestPackedClaimsKeepTheirRootErrorsAndExternalParents(t *testing.T) {
	const intervalStart = model.Time(1_800_000_000_000)
	var packed decoder
	for number := range uint64(4) {
		packed.data = appendClaim(packed.data, &model.Claim{
			Trace: model.TraceKey{Start: intervalStart + 4999}, TraceCount: 900, ErrorCount: 700,
			HasExternalParent: number/2 == 1, RootErrorCount: 300 * (1 - number%2),
		}, intervalStart)
	}
	var claim storedClaim
	for number := range uint64(4) {
		packed.readClaim(&claim, intervalStart)
		require.Equal(t, storedClaim{
			Member: Member{Trace: model.TraceKey{Start: intervalStart + 4999}}, hasExternalParent: number/2 == 1,
			counts: Counts{TraceCount: 900, ErrorCount: 700, RootErrorCount: 300 * (1 - number%2)},
		}, claim)
	}
	require.NoError(t, packed.err)
	require.Empty(t, packed.data)
}
