package loadgen

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"strings"
)

// CredentialFiles names a client's credentials. The struct tags define the command-line flags.
type CredentialFiles struct {
	TLS          bool   `name:"tls" help:"Use TLS with the system's certificate authorities."`
	CAFile       string `name:"tls-ca" placeholder:"FILE" help:"Use TLS with the authorities in this PEM file."`
	CertFile     string `name:"tls-cert" placeholder:"FILE" and:"certificate" help:"Client certificate in PEM."`
	KeyFile      string `name:"tls-key" placeholder:"FILE" and:"certificate" help:"Private key of --tls-cert."`
	ServerName   string `name:"tls-server-name" help:"Name expected in server certificates. Default: the host."`
	TokenFile    string `name:"token-file" placeholder:"FILE" help:"File with the bearer token for OTLP."`
	APITokenFile string `name:"api-token-file" placeholder:"FILE" help:"The same for the API. Default: --token-file."`
}

// LoadCredentials reads the files into config.TLS, config.Token and config.APIToken.
func (f *CredentialFiles) LoadCredentials(config *Config) (err error) {
	if config.Token, err = readTextFile(f.TokenFile); err != nil {
		return err
	}
	if config.APIToken, err = readTextFile(f.APITokenFile); err != nil {
		return err
	}
	if !f.TLS && f.CAFile == "" && f.CertFile == "" && f.ServerName == "" {
		return nil
	}
	config.TLS = &tls.Config{ServerName: f.ServerName, MinVersion: tls.VersionTLS12}
	if f.CAFile != "" {
		authorities, err := readTextFile(f.CAFile)
		if err != nil {
			return err
		}
		config.TLS.RootCAs = x509.NewCertPool()
		if !config.TLS.RootCAs.AppendCertsFromPEM([]byte(authorities)) {
			return fmt.Errorf("%s contains no PEM certificate", f.CAFile)
		}
	}
	if f.CertFile != "" {
		certificate, err := tls.LoadX509KeyPair(f.CertFile, f.KeyFile)
		if err != nil {
			return fmt.Errorf("load the client certificate %s: %w", f.CertFile, err)
		}
		config.TLS.Certificates = []tls.Certificate{certificate}
	}
	return nil
}

// readTextFile returns the content of path without a byte order mark and surrounding white space. An empty path
// gives an empty result.
func readTextFile(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	content, err := os.ReadFile(path)
	return strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff")), err
}
