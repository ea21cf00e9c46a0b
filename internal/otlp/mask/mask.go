// Package mask replaces the digits of payment card numbers in OTLP requests with asterisks.
//
// A card number is 13 to 19 digits with an issuer's prefix and length that pass the Luhn check. The digits are one
// whole run, whole runs in a grouping of cards, or follow their own length or an escape. Digits inside a hexadecimal
// ID, a UUID or an IBAN, or after a decimal point, are no card number. The rule applies to characters of any script,
// escaped or not. It is idempotent, and its time is linear in the size of the request.
package mask

import (
	"sync"

	"flowdedup/internal/otlp"
)

// Config holds the options of a Masker.
type Config struct {
	// ExemptKeys lists the keys of the attributes and map entries that are never masked.
	ExemptKeys []string
	// OnMask, if not nil, is called for each masked value, possibly concurrently. key is that of the attribute, or the
	// name of another field in parentheses, such as "(name)". Both arguments are masked, and can be long or invalid UTF-8.
	OnMask func(service, key string)
}

// Masker masks requests. It is safe for concurrent use.
type Masker struct {
	replacer otlp.TextReplacer
	// checkers pools *recordChecker, and entryChecks maps a weak.Pointer[otlp.Dictionary] to its *entryChecks.
	checkers    sync.Pool
	entryChecks sync.Map
}

// New returns a Masker for config.
func New(config Config) *Masker {
	exemptKeys := make(map[string]bool, len(config.ExemptKeys))
	for _, key := range config.ExemptKeys {
		exemptKeys[key] = true
	}
	return &Masker{replacer: otlp.TextReplacer{
		MinSize: minDigitCount, Replace: ReplaceCardNumbers, ExemptKeys: exemptKeys, OnReplace: config.OnMask,
	}}
}

// MaskRequest returns a masked copy of request, an uncompressed ExportTraceServiceRequest, or request itself if it has
// no card number. A numeric attribute value that is a card number becomes a string. It fails if request is malformed.
func (m *Masker) MaskRequest(request []byte) ([]byte, error) {
	return m.replacer.ReplaceInRequest(request)
}

// MaskFound is MaskRequest with a result of nil if request has no card number. found is nil, or the result of
// FindReplacements for a record of all of request. Then only the spans that change are parsed.
func (m *Masker) MaskFound(request []byte, found *otlp.Replacements) (masked []byte, err error) {
	switch {
	case found == nil:
		masked, err = m.MaskRequest(request)
	case !found.IsEmpty():
		masked, err = m.replacer.ReplaceInSpans(request, found.SpanIndexes)
	}
	if len(masked) == 0 || &masked[0] == &request[0] {
		return nil, err
	}
	return masked, err
}
