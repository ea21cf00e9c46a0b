package filter

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A concealed filter has a keyed hash in place of each name and attribute value, so it can be stored without them.

const (
	hashPrefix = "hash:"
	// A hashed literal is an indexTerm, a random key and a truncated HMAC-SHA256.
	indexTermSize, hashKeySize, digestSize = 4, 12, 16
)

var hashPattern = regexp.MustCompile(fmt.Sprintf("%s[0-9a-f]{%d}", hashPrefix, 2*len(hashedLiteral{})))

// indexTerm is the part of a term that a search index has. It is the Equality.Value of a hashed literal.
type indexTerm uint32

type hashedLiteral [indexTermSize + hashKeySize + digestSize]byte

func (h *hashedLiteral) getTerm() indexTerm { return indexTerm(binary.BigEndian.Uint32(h[:])) }

func (h *hashedLiteral) getKey() []byte { return h[indexTermSize:][:hashKeySize] }

func (h *hashedLiteral) getDigest() []byte { return h[indexTermSize+hashKeySize:] }

// computeDigest takes an Equality.Value.
func (h *hashedLiteral) computeDigest(value any) []byte {
	hash := hmac.New(sha256.New, h.getKey())
	_, _ = fmt.Fprintf(hash, "%T:%v", value, value) // A hash never fails.
	return hash.Sum(nil)[:digestSize]
}

// equalsHash requires a hashed literal.
func (c *comparison) equalsHash(actual *value) bool {
	if actual.valueType == otherType {
		return false
	}
	equality := Equality{c.field, c.key, actual.toAny()}
	term, _ := equality.GetTerm()
	return indexTerm(term) == c.hashed.getTerm() &&
		hmac.Equal(c.hashed.computeDigest(equality.Value), c.hashed.getDigest())
}

// Conceal returns a text for ParseConcealed that matches the same spans as text, which may have only equalities.
func Conceal(text string) (string, error) {
	p := &parser{text: text}
	parsed, err := p.parseFilter(maxTextSize)
	if err != nil {
		return "", err
	}
	if !parsed.HasOnlyEqualities() {
		return "", errors.New("the filter must have at least one comparison, and no operator other than =")
	}
	for index, c := range slices.Backward(parsed.comparisons) {
		equality := Equality{c.field, c.key, c.literal.toAny()}
		if term, hasTerm := equality.GetTerm(); hasTerm && c.field <= Name {
			var hashed hashedLiteral
			binary.BigEndian.PutUint32(hashed[:], uint32(term))
			_, _ = rand.Read(hashed.getKey()) // It never fails.
			copy(hashed.getDigest(), hashed.computeDigest(equality.Value))
			literal := p.literals[index]
			text = text[:literal.offset] + hashPrefix + hex.EncodeToString(hashed[:]) + text[literal.offset+len(literal.text):]
		}
	}
	return text, nil
}

// ParseConcealed parses a result of Conceal.
func ParseConcealed(text string) (*Filter, error) {
	return (&parser{text: text, acceptsHashes: true, isStored: true}).parseFilter(len(text))
}

// OmitHashes returns a result of Conceal with a question mark for each hash, against which a guess could be tested.
func OmitHashes(text string) string { return hashPattern.ReplaceAllString(text, "?") }

// parseHash reports whether the current token is a hashed literal.
func (p *parser) parseHash(c *comparison) bool {
	digits, hasPrefix := strings.CutPrefix(p.current.text, hashPrefix)
	decoded, _ := hex.DecodeString(digits) // A malformed text is too short.
	if p.acceptsHashes && hasPrefix && len(decoded) == len(hashedLiteral{}) {
		c.hashed = (*hashedLiteral)(decoded)
	}
	return c.hashed != nil
}

// ReadsKey reports whether a comparison has an attribute with key, in any scope.
func (f *Filter) ReadsKey(key string) bool {
	return slices.ContainsFunc(f.comparisons, func(c comparison) bool {
		return c.field <= UnscopedAttribute && c.key == key
	})
}

// SharesValue reports whether other has a literal that f has as a hash.
func (f *Filter) SharesValue(other *Filter) bool {
	return slices.ContainsFunc(f.comparisons, func(c comparison) bool {
		hasValue := func(candidate comparison) bool { return c.equalsHash(&candidate.literal) }
		return c.hashed != nil && slices.ContainsFunc(other.comparisons, hasValue)
	})
}
