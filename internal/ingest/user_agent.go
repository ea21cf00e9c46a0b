package ingest

import (
	"regexp"

	"flowdedup/internal/cluster/metadata"
)

var (
	// A Collector of any distribution sends "description/version (os/architecture)".
	collectorUserAgent = regexp.MustCompile(`/\S* \([a-z0-9]+/[a-z0-9]+\)`)
	// SDKs send names such as "OTel OTLP Exporter Go/1.38.0" and "OTel-OTLP-Exporter-Java/1.54.0".
	sdkUserAgent = regexp.MustCompile(`OTel[ -]OTLP[ -]Exporter`)
)

func classifyUserAgent(userAgent string) metadata.ClientKind {
	switch {
	case collectorUserAgent.MatchString(userAgent):
		return metadata.CollectorClient
	case sdkUserAgent.MatchString(userAgent):
		return metadata.SDKClient
	}
	return metadata.UnknownClient
}
