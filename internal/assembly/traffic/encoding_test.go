package traffic_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/platform/model"
)

func TestTruncatedReportsAreMalformed(t *testing.T) {
	expected := traffic.Counts{Seconds: 1.5, Bins: [15]uint32{7, 8, 14: math.MaxUint32}, BinMask: 1<<14 | 3}
	counts := traffic.AppendCounts(nil, 200, &expected)
	visitCount := 0
	require.NoError(t, traffic.VisitCounts(counts, 201, func(number int, actual *traffic.Counts) {
		require.Equal(t, []any{200, expected}, []any{number, *actual})
		visitCount++
	}))
	require.Equal(t, 1, visitCount)
	require.Error(t, traffic.VisitCounts(counts, 200, nil), "the number is out of range")
	for size := 1; size < len(counts); size++ {
		require.Error(t, traffic.VisitCounts(counts[:size], 201, nil))
	}

	declaration := traffic.Declaration{
		ID: traffic.ID{Subject: 1, Service: 2, Kind: traffic.LateOperation, Class: 3},
		Example: traffic.Example{
			TraceID: model.TraceID{4}, Position: model.Position{Epoch: 500, Stream: 6, Ordinal: 7}, RulesFrom: 800,
		},
	}
	encoded := traffic.AppendDeclaration(nil, &declaration)
	require.Equal(t, declaration, (&traffic.Decoder{Data: encoded}).ReadDeclaration())
	for size := range encoded {
		fields := traffic.Decoder{Data: encoded[:size]}
		fields.ReadDeclaration()
		require.Error(t, fields.Err)
	}
}
