package api

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestAppendJSONFieldsEqualsMarshal(t *testing.T) {
	flows := rapid.MakeCustom[Flow](rapid.MakeConfig{Types: map[reflect.Type]*rapid.Generator[any]{
		reflect.TypeFor[time.Time](): rapid.Map(rapid.Int64Range(0, 1<<42),
			func(milliseconds int64) any { return time.UnixMilli(milliseconds).UTC() }),
		reflect.TypeFor[float64](): rapid.Map(rapid.Int64Range(0, 1<<53),
			func(microseconds int64) any { return float64(microseconds) / 1e6 }),
		reflect.TypeFor[string](): rapid.Map(rapid.SliceOf(rapid.Byte()), func(text []byte) any { return string(text) }),
	}})
	rapid.Check(t, func(t *rapid.T) {
		flow := flows.Draw(t, "flow")
		expected, err := json.Marshal(&flow)
		require.NoError(t, err)
		require.Equal(t, string(expected), string(flow.AppendJSONFields([]byte("{")))+"}")
	})
}
