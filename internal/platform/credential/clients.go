package credential

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// Right permits one class of requests. No right implies another.
type Right string

// The rights.
const (
	Ingest  Right = "ingest"
	Read    Right = "read"
	Metrics Right = "metrics"
	Admin   Right = "admin"
)

// UnmarshalText accepts the name of a right in either case.
func (r *Right) UnmarshalText(text []byte) error {
	if *r = Right(strings.ToLower(string(text))); !slices.Contains([]Right{Ingest, Read, Metrics, Admin}, *r) {
		return fmt.Errorf("right %q is not ingest, read, metrics or admin", text)
	}
	return nil
}

// TokenHash is the SHA-256 hash of a token. Nodes store no token.
type TokenHash [sha256.Size]byte

// HashToken returns the hash of token.
func HashToken(token string) TokenHash { return sha256.Sum256([]byte(token)) }

// MarshalText returns 64 hex digits.
func (h TokenHash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText omits text from its error, because it may be a token.
func (h *TokenHash) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(h) {
		return errors.New("token_sha256 is not 64 hex digits")
	}
	*h = TokenHash(decoded)
	return nil
}

// Client is an entry of ClientsFile. It grants Rights to a token, to a certificate subject, or to each of both.
type Client struct {
	Rights     []Right    `yaml:"rights,flow"`
	TokenHash  *TokenHash `yaml:"token_sha256,omitempty"`
	CommonName string     `yaml:"common_name,omitempty"`
}

// ReadClients returns the entries of the ClientsFile at path, by name.
func ReadClients(path string) (map[string]Client, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	clients := map[string]Client{}
	if err := yaml.Load(content, &clients, yaml.WithKnownFields(), yaml.WithUniqueKeys()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for name, client := range clients {
		if client.TokenHash == nil && client.CommonName == "" {
			return nil, fmt.Errorf("%s: client %q has neither token_sha256 nor common_name", path, name)
		}
	}
	return clients, nil
}
