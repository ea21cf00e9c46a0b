// Package credential creates and reads credential directories, and turns a client's flags into a TLS
// configuration and a token. It imports no server package. docs/security.md describes the files.
package credential

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Names of the files in a credential directory. The first three are those of a Kubernetes TLS secret.
const (
	AuthoritiesFile = "ca.crt"
	CertificateFile = "tls.crt"
	KeyFile         = "tls.key"
	ClientsFile     = "clients.yaml"
	TokenFile       = "token"
)

// PeerName is the DNS name that distinguishes a node's certificate from a client's.
const PeerName = "flowdedup-peer"

// ReadAuthorities returns the certificates in the PEM file at path, as a list and as a pool.
func ReadAuthorities(path string) ([]*x509.Certificate, *x509.CertPool, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, nil, err
	}
	var authorities []*x509.Certificate
	pool := x509.NewCertPool()
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		authorities = append(authorities, authority)
		pool.AddCert(authority)
	}
	// pem.Decode skips a malformed block, such as the last one of a partly written file.
	if len(authorities) == 0 || len(authorities) != strings.Count(text, "-----BEGIN") {
		return nil, nil, fmt.Errorf("%s is not a sequence of complete PEM certificates", path)
	}
	return authorities, pool, nil
}

// ReadText returns the content of path, decoded by its byte order mark and without surrounding white space. An
// empty path gives an empty result.
func ReadText(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	content, err := os.ReadFile(path)
	if err == nil {
		content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	}
	return strings.TrimSpace(string(content)), err
}

// ReadToken is ReadText for a bearer token. Its error never quotes the file.
func ReadToken(path string) (string, error) {
	token, err := ReadText(path)
	if strings.ContainsFunc(token, func(character rune) bool { return character < ' ' || character > '~' }) {
		return "", fmt.Errorf("the token in %s must be one line of printable ASCII characters", path)
	}
	return token, err
}
