package quota

import (
	"fmt"
	"strings"
	"time"

	"flowdedup/internal/platform/model"
)

const (
	// MaxLimitCount bounds the limits of each origin: operators and the Policy.
	MaxLimitCount = 128
	// maxNameSize is the length to which summaries cut a service's name.
	maxNameSize = 256
)

// NormalizeName returns the key of a service.name in reports and limits.
func NormalizeName(name string) string {
	return strings.ToValidUTF8(name[:min(len(name), maxNameSize)], "")
}

// GetNamePattern returns the pseudo-service that stands for name in a flood of unique names. It keeps the words that
// precede both the first digit and the last word: "cart-job-*" for "cart-job-7f9c-xk2" and for "cart-job-abc".
func GetNamePattern(name string) string {
	if index := strings.IndexAny(name, "0123456789"); index >= 0 {
		name = name[:index]
	}
	return name[:strings.LastIndexAny(name, "-_.:/@ ")+1] + "*"
}

// IsNamedBy reports whether the limit with the key limitName can apply to the service.name serviceName.
func IsNamedBy(serviceName, limitName string) bool {
	name := NormalizeName(serviceName)
	return name == limitName || strings.HasSuffix(limitName, "*") && GetNamePattern(name) == limitName
}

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
	// ExcessSpanCount is the number of accepted spans that SpansPerSecond has yet to pay off.
	ExcessSpanCount float64 `cbor:",omitempty"`
	// UnusedSpanCount is the number of further spans that SpansPerSecond has allowed. Both counts are as of CountedAt.
	UnusedSpanCount float64    `cbor:",omitempty"`
	CountedAt       model.Time `cbor:",omitempty"`
	// BacklogTime is the longest time from the end of a span to its arrival, and ReportDelay the longest from an arrival
	// until it was counted, up to the time that SpansPerSecond needs for the late spans. Like Delays, they cover the spans
	// since the service last had no excess.
	BacklogTime time.Duration   `cbor:",omitempty"`
	ReportDelay time.Duration   `cbor:",omitempty"`
	Delays      *DelayHistogram `cbor:",omitempty"`

	// These fields belong to an Automatic limit. Its cause is present while the cause's signal reaches Threshold.
	// With the cause Backlog, it applies to delays from BacklogTime on, and Threshold is the fill of Resource to wait for.
	Resource  Resource `cbor:",omitempty"`
	Cause     Cause    `cbor:",omitempty"`
	Threshold float64  `cbor:",omitempty"`
}

// IsActive reports whether l exists and rejects spans.
func (l *Limit) IsActive() bool { return l != nil && l.AdmittedShare < 1 }

// HasFixedRate reports whether l exists and is a Fixed limit above zero.
func (l *Limit) HasFixedRate() bool { return l != nil && l.Mode == Fixed && l.SpansPerSecond > 0 }

// IsForBacklog reports whether l exists and has the cause Backlog. Clients must retry the spans that it refuses.
func (l *Limit) IsForBacklog() bool { return l != nil && l.Cause == Backlog }

// AppliesToDelay reports whether l is active for spans that arrive delay after their end.
func (l *Limit) AppliesToDelay(delay time.Duration) bool {
	return l.IsActive() && (!l.IsForBacklog() || delay >= l.BacklogTime)
}

// isAutomatic is false for the cause Backlog, because nodes do not measure the spans that it refuses.
func (l *Limit) isAutomatic() bool { return l != nil && l.Mode == Automatic && !l.IsForBacklog() }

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
