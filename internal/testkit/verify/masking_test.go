package verify

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/testkit/loadgen"
)

func TestMaskedValueIsAViolationUnlessMaskingIsOn(t *testing.T) {
	capture := filepath.Join(t.TempDir(), "capture.jsonl")
	require.NoError(t, os.WriteFile(capture, []byte(`{"resourceSpans":[{"scopeSpans":[{"spans":[{`+
		`"name":"4111111111111111","traceId":"0102030405060708090a0b0c0d0e0f10","spanId":"0102030405060708"}]}]}]}`), 0o600))
	config := loadgen.Config{Rate: 1, Profile: loadgen.ProfileCapture, Captures: []string{capture}}
	workload, err := loadgen.NewWorkload(config)
	require.NoError(t, err)
	sent, err := new(ptrace.JSONMarshaler).MarshalTraces(regenerateTrace(workload, 0))
	require.NoError(t, err)
	stored := bytes.ReplaceAll(sent, []byte("4111111111111111"), []byte("****************"))
	v, ids := &verifier{workload: workload}, []hexID{workload.GetTraceID(0)}
	_, err = v.decodeTraces(ids, stored)
	require.ErrorContains(t, err, "is stored as")
	v.config.IsMasked = true
	_, err = v.decodeTraces(ids, stored)
	require.NoError(t, err)
}

func TestOnlyAWholeCardNumberMayBeMasked(t *testing.T) {
	for _, test := range []struct {
		stored, expected string
		isEqual          bool
	}{
		{"txn_****************", "txn_4111111111111111", true},
		{"pay-**** **** ****-****", "pay-4111 1111 1111-1111", true},
		{"pay-**** **** ****-****", "pay-4111 1111 1111-1112", false},
		{"pay-*******************", "pay-4111-1111-1111-1111", false},
		{"pay-**-**-****-**-**-****", "pay-41-11-1111-11-11-1111", false},
		{"txn_************1111", "txn_4111111111111111", false},
		{"txn_****************", "txn_4111111111111111 ", false},
		{"txn_cc****************", "txn_cc4111111111111111", false},
		{"txn_****************dc", "txn_4111111111111111dc", false},
		{"txn_9****************", "txn_94111111111111111", false},
		{"txn_****************9", "txn_41111111111111119", false},
		{"txn_****************", "txn_1111111111111117", false},
		{"txn_**************", "txn_27032026060428", false},
		{"0.****************", "0.4111111111111111", false},
		{"*************d8470207148727579", "5715278700727d8470207148727579", false},
	} {
		assert.Equal(t, test.isEqual, equalsApartFromMasking([]byte(test.stored), []byte(test.expected)), test.stored)
	}
}
