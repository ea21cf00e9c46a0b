package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/metadata"
)

func TestUserAgentsAreClassified(t *testing.T) {
	for userAgent, expected := range map[string]metadata.ClientKind{
		"OpenTelemetry Collector/latest (linux/amd64)":                   metadata.CollectorClient,
		"Custom distribution/1.0.0 (linux/arm64) grpc-go/1.70.0":         metadata.CollectorClient,
		"OTel OTLP Exporter Go/1.38.0 grpc-go/1.70.0":                    metadata.SDKClient,
		"OTel-OTLP-Exporter-Python/1.30.0 grpc-c/45.0.0 (linux; chttp2)": metadata.SDKClient,
		"Go-http-client/1.1": metadata.UnknownClient,
		"":                   metadata.UnknownClient,
	} {
		require.Equal(t, expected, classifyUserAgent(userAgent), userAgent)
	}
}
