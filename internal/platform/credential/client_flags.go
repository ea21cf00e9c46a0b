package credential

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"path/filepath"
)

// ClientFlags names a client's credentials. The struct tags define the command-line flags.
type ClientFlags struct {
	Credentials string `env:"FLOWDEDUP_CREDENTIALS" placeholder:"DIR" help:"Directory with ca.crt, tls.crt and tls.key."`
	TLS         bool   `env:"FLOWDEDUP_TLS" help:"Use TLS. Every other credential flag implies it."`
	CAFile      string `name:"tls-ca" env:"FLOWDEDUP_TLS_CA" help:"PEM file of authorities. Default: the system's."`
	CertFile    string `name:"tls-cert" env:"FLOWDEDUP_TLS_CERT" help:"PEM file of the client certificate."`
	KeyFile     string `name:"tls-key" env:"FLOWDEDUP_TLS_KEY" help:"PEM file of its private key."`
	ServerName  string `name:"tls-server-name" env:"FLOWDEDUP_TLS_SERVER_NAME" help:"Name in the server's certificate."`
	TokenFile   string `env:"FLOWDEDUP_TOKEN_FILE" placeholder:"FILE" help:"File with a bearer token."`
}

// Load reads the files. config is nil, for plaintext, only if no flag is set.
func (f ClientFlags) Load() (config *tls.Config, token string, err error) {
	if f == (ClientFlags{}) {
		return nil, "", nil
	}
	if f.Credentials != "" {
		f.CAFile = cmp.Or(f.CAFile, filepath.Join(f.Credentials, AuthoritiesFile))
		f.CertFile = cmp.Or(f.CertFile, filepath.Join(f.Credentials, CertificateFile))
		f.KeyFile = cmp.Or(f.KeyFile, filepath.Join(f.Credentials, KeyFile))
	}
	if (f.CertFile == "") != (f.KeyFile == "") {
		return nil, "", errors.New("--tls-cert and --tls-key must be used together")
	}
	config = &tls.Config{ServerName: f.ServerName, MinVersion: tls.VersionTLS12}
	if f.CAFile != "" {
		if _, config.RootCAs, err = ReadAuthorities(f.CAFile); err != nil {
			return nil, "", err
		}
	}
	if f.CertFile != "" {
		certificate, err := ReadKeyPair(f.CertFile, f.KeyFile)
		if err != nil {
			return nil, "", err
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	token, err = ReadToken(f.TokenFile)
	return config, token, err
}

// ReadKeyPair reads a certificate chain and its private key from PEM files.
func ReadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	chain, chainError := ReadText(certificatePath)
	key, keyError := ReadText(keyPath)
	certificate, err := tls.X509KeyPair([]byte(chain), []byte(key))
	if err = cmp.Or(chainError, keyError, err); err != nil {
		return certificate, fmt.Errorf("load the certificate %s: %w", certificatePath, err)
	}
	return certificate, nil
}
