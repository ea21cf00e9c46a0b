package quota

import (
	"fmt"
	"strings"

	"flowdedup/internal/platform/model"
)

const (
	// MaxLimitCount bounds the limits of each origin: operators and the Policy.
	MaxLimitCount = 128
	// maxNameSize is the length to which summaries cut a service's name.
	maxNameSize = 256
	// SharedQuotaName stands in reports and limits for all services beyond a node's bound on names.
	SharedQuotaName = "*"
	traceNamePrefix = "trace "
)

// NormalizeName returns the key of a service.name in reports and limits.
func NormalizeName(name string) string {
	return strings.ToValidUTF8(name[:min(len(name), maxNameSize)], "")
}

// FormatTraceName returns the name that stands in reports and limits for the spans of a constant trace ID, whichever
// services send them.
func FormatTraceName(id model.TraceID) string { return traceNamePrefix + id.String() }

// IsNamedBy reports whether limitName is the key of the limit of the service.name serviceName.
func IsNamedBy(serviceName, limitName string) bool { return NormalizeName(serviceName) == limitName }

// Mode tells who has set a Limit, and how.
type Mode string

// The values of Mode.
const (
	// Automatic is set and ended by the Policy.
	Automatic Mode = "automatic"
	// Fixed is an operator's Limit.SpansPerSecond.
	Fixed Mode = "fixed"
	// Unlimited is an operator's exemption from automatic limits.
	Unlimited Mode = "unlimited"
)

// Resource names what an automatic limit protects.
type Resource string

// The values of Resource.
const (
	StoreSpace     Resource = "store space"
	StoringTime    Resource = "storing time"
	LogSpace       Resource = "log space"
	AssemblyMemory Resource = "assembly memory"
)

// Limit is immutable.
type Limit struct {
	Mode  Mode
	Since model.Time
	// AdmittedShare is the part of the time in which the service's spans are accepted.
	AdmittedShare  float64 `cbor:",omitempty"`
	SpansPerSecond float64 `cbor:",omitempty"`
	// ExcessSpanCount is the number of accepted spans that SpansPerSecond had yet to pay off at CountedAt.
	ExcessSpanCount float64    `cbor:",omitempty"`
	CountedAt       model.Time `cbor:",omitempty"`

	// These fields belong to an Automatic limit. Its cause is present while the cause's signal reaches Threshold.
	Resource  Resource `cbor:",omitempty"`
	Cause     Cause    `cbor:",omitempty"`
	Threshold float64  `cbor:",omitempty"`
	// BurstFill is the part of the logs that the traffic which started the limit would fill before another one applies.
	BurstFill float64 `cbor:",omitempty"`
}

// IsActive reports whether l exists and rejects spans.
func (l *Limit) IsActive() bool { return l != nil && l.AdmittedShare < 1 }

// HasFixedRate reports whether l exists and is a Fixed limit above zero.
func (l *Limit) HasFixedRate() bool { return l != nil && l.Mode == Fixed && l.SpansPerSecond > 0 }

func (l *Limit) isAutomatic() bool { return l != nil && l.Mode == Automatic }

// GetReason returns why the service's spans are rejected, or "" unless IsActive.
func (l *Limit) GetReason() string {
	switch {
	case !l.IsActive():
		return ""
	case l.Mode == Fixed:
		return fmt.Sprintf("an operator has limited it to %.0f spans/s", l.SpansPerSecond)
	}
	return fmt.Sprintf("its %s would exhaust the cluster's %s", l.Cause, l.Resource)
}

// GetRemedy returns what ends an active limit, in sentences.
func (l *Limit) GetRemedy() string {
	if l.Mode == Fixed {
		return "`flowdedup services reset` ends the limit."
	}
	return l.Cause.getDefinition().remedy + " The limit then ends by itself. `flowdedup services unlimit` lifts it now."
}
