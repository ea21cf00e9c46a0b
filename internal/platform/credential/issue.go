package credential

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

const (
	authorityDirectory = "authority"
	nodeDirectory      = "node"

	authorityValidity = 10 * 365 * 24 * time.Hour
	// clockTolerance backdates certificates, for verifiers whose clocks are behind.
	clockTolerance = 7 * 24 * time.Hour
)

// namePattern matches host names and client names.
var namePattern = regexp.MustCompile(`^\w[\w.-]*$`)

// Issuer maintains a cluster's credentials. Directory has one subdirectory for the authority, one that all
// nodes share, and one for each client.
type Issuer struct {
	Directory string
	// Validity is the lifetime of node and client certificates.
	Validity time.Duration
}

// CreateCluster creates Directory with a new authority, a node certificate for hosts, and a client for each right.
func (i Issuer) CreateCluster(hosts []string) error {
	node, err := buildNodeTemplate(hosts)
	if err != nil {
		return err
	}
	if entries, _ := os.ReadDir(i.Directory); len(entries) > 0 {
		return fmt.Errorf("directory %s is not empty", i.Directory)
	}
	// A unique subject distinguishes the old authority from the new one during a rotation.
	if err := i.writeKeyPair(authorityDirectory, nil, &x509.Certificate{
		Subject:  pkix.Name{CommonName: "flowdedup authority " + rand.Text()[:8]},
		NotAfter: time.Now().Add(authorityValidity), KeyUsage: x509.KeyUsageCertSign,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}); err != nil {
		return err
	}
	return errors.Join(i.issueCertificate(nodeDirectory, node), i.writeClients(map[string]Client{}),
		i.AddClient("ingest", Ingest), i.AddClient("read", Read), i.AddClient("metrics", Metrics),
		i.AddClient("admin", Read, Metrics, Admin))
}

// AddClient creates the subdirectory name with a token and a certificate, and grants rights to both.
func (i Issuer) AddClient(name string, rights ...Right) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("client name %q does not match %s", name, namePattern)
	}
	clients, err := ReadClients(i.getPath(nodeDirectory, ClientsFile))
	if err != nil {
		return err
	}
	if _, exists := clients[name]; exists {
		return fmt.Errorf("client %q already exists", name)
	}
	if err := os.Mkdir(filepath.Join(i.Directory, name), 0o700); err != nil {
		return err
	}
	// The suffix keeps a revoked certificate revoked when its client's name is used again.
	token, commonName := rand.Text(), name+"-"+rand.Text()[:8]
	clients[name] = Client{Rights: rights, TokenHash: new(HashToken(token)), CommonName: commonName}
	if err := errors.Join(i.issueCertificate(name, buildClientTemplate(commonName)),
		writeFile(i.getPath(name, TokenFile), []byte(token))); err != nil {
		return errors.Join(err, os.RemoveAll(filepath.Join(i.Directory, name)))
	}
	return i.writeClients(clients)
}

// RevokeClient deletes the entry and the subdirectory of the client name.
func (i Issuer) RevokeClient(name string) error {
	clients, err := ReadClients(i.getPath(nodeDirectory, ClientsFile))
	if err != nil {
		return err
	}
	if _, exists := clients[name]; !exists {
		return fmt.Errorf("client %q does not exist", name)
	}
	delete(clients, name)
	if err := i.writeClients(clients); err != nil || !i.hasClientDirectory(name) {
		return err
	}
	return os.RemoveAll(filepath.Join(i.Directory, name))
}

// RenewCertificates replaces the keys and certificates of the nodes and clients. If hosts is empty, the node
// certificate keeps its names.
func (i Issuer) RenewCertificates(hosts []string) error {
	node, err := buildNodeTemplate(hosts)
	if err != nil {
		return err
	}
	if len(hosts) == 0 {
		previous, err := i.readKeyPair(nodeDirectory)
		if err != nil {
			return err
		}
		node.DNSNames, node.IPAddresses = previous.Leaf.DNSNames, previous.Leaf.IPAddresses
	}
	if err := i.issueCertificate(nodeDirectory, node); err != nil {
		return err
	}
	clients, err := ReadClients(i.getPath(nodeDirectory, ClientsFile))
	for name, client := range clients {
		if i.hasClientDirectory(name) {
			err = errors.Join(err, i.issueCertificate(name, buildClientTemplate(client.CommonName)))
		}
	}
	return err
}

// hasClientDirectory is false for an entry that an operator has added to ClientsFile.
func (i Issuer) hasClientDirectory(name string) bool {
	_, err := os.Stat(i.getPath(name, TokenFile))
	return err == nil && namePattern.MatchString(name)
}

func buildNodeTemplate(hosts []string) (*x509.Certificate, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: PeerName}, DNSNames: []string{PeerName},
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, name := range hosts {
		switch address := net.ParseIP(name); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case namePattern.MatchString(strings.TrimPrefix(name, "*.")):
			template.DNSNames = append(template.DNSNames, name)
		default:
			return nil, fmt.Errorf("host %q is not a DNS name or an IP address without a port", name)
		}
	}
	return template, nil
}

func buildClientTemplate(commonName string) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
}

// issueCertificate keeps an existing AuthoritiesFile, which lists two authorities during a rotation.
func (i Issuer) issueCertificate(subdirectory string, template *x509.Certificate) error {
	authority, err := i.readKeyPair(authorityDirectory)
	if err != nil {
		return err
	}
	template.NotAfter, template.KeyUsage = time.Now().Add(i.Validity), x509.KeyUsageDigitalSignature
	if err := i.writeKeyPair(subdirectory, &authority, template); err != nil {
		return err
	}
	path := i.getPath(subdirectory, AuthoritiesFile)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	return writePEMFile(path, "CERTIFICATE", authority.Leaf.Raw)
}

// writeKeyPair writes a new key and its certificate, which is self-signed if signer is nil.
func (i Issuer) writeKeyPair(subdirectory string, signer *tls.Certificate, template *x509.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-clockTolerance)
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return errors.Join(writePEMFile(i.getPath(subdirectory, KeyFile), "PRIVATE KEY", encodedKey),
		writePEMFile(i.getPath(subdirectory, CertificateFile), "CERTIFICATE", certificate))
}

func (i Issuer) readKeyPair(subdirectory string) (tls.Certificate, error) {
	return ReadKeyPair(i.getPath(subdirectory, CertificateFile), i.getPath(subdirectory, KeyFile))
}

func (i Issuer) writeClients(clients map[string]Client) error {
	content, err := yaml.Marshal(clients)
	if err != nil {
		return err
	}
	return writeFile(i.getPath(nodeDirectory, ClientsFile), content)
}

func (i Issuer) getPath(subdirectory, name string) string {
	return filepath.Join(i.Directory, subdirectory, name)
}

func writePEMFile(path, blockType string, content []byte) error {
	return writeFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}))
}

// writeFile replaces path atomically with a file that only its owner can read.
func writeFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
