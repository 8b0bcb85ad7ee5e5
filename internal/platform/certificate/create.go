// Package certificate creates the certificates of a cluster, tells a node's from a user's, and builds TLS configurations from files that may change.
package certificate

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
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// NodeUnit is the organizational unit in the subject of a node's certificate. Any other certificate is that of the user in its common name.
	NodeUnit      = "tierkv-node"
	authorityName = "ca"
	// clockTolerance backdates a certificate, so that a machine with a slower clock accepts it at once.
	clockTolerance = time.Hour
)

// IsNode reports whether a certificate, which the caller has verified, is a node's.
func IsNode(leaf *x509.Certificate) bool {
	return slices.Contains(leaf.Subject.OrganizationalUnit, NodeUnit)
}

// GetIssueTime returns the time that CreateUser put in the subject, since it backdates the certificate.
// For any other certificate it returns the start of its validity.
func GetIssueTime(leaf *x509.Certificate) time.Time {
	if issueTime, err := time.Parse(time.RFC3339Nano, leaf.Subject.SerialNumber); err == nil {
		return issueTime
	}
	return leaf.NotBefore
}

// GetVerifiedLeaf returns the certificate that the other side proved and that chains to a trusted authority, or nil. state may be nil.
func GetVerifiedLeaf(state *tls.ConnectionState) *x509.Certificate {
	if state == nil || len(state.VerifiedChains) == 0 {
		return nil
	}
	return state.VerifiedChains[0][0]
}

// Directory holds one certificate authority and the certificates that it signed.
type Directory string

func (d Directory) getFiles(baseName string) Files {
	basePath := filepath.Join(string(d), baseName)
	return Files{CA: filepath.Join(string(d), authorityName+".crt"), Certificate: basePath + ".crt", Key: basePath + ".key"}
}

// GetAuthorityFiles returns the paths of the authority's own certificate and key.
func (d Directory) GetAuthorityFiles() Files { return d.getFiles(authorityName) }

// GetNodeFiles returns the paths that CreateNode writes.
func (d Directory) GetNodeFiles(name string) Files { return d.getFiles("node-" + name) }

// GetUserFiles returns the paths that CreateUser writes.
func (d Directory) GetUserFiles(name string) Files { return d.getFiles("user-" + name) }

// CreateAuthority creates the directory and its authority. If there is one, it returns an error that wraps fs.ErrExist.
func (d Directory) CreateAuthority(expiryTime time.Time) error {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return err
	}
	files := d.GetAuthorityFiles()
	if err := files.CheckAbsent(); err != nil {
		return err
	}
	// Distinct subjects let a verifier that trusts two authorities during a rotation select the right one.
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "tierkv CA " + rand.Text()[:8]}, NotAfter: expiryTime,
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
	}
	return writeSignedPair(files, template, nil)
}

// CreateNode writes or replaces the certificate of a node that is reached at hosts, which are DNS names or IP addresses.
func (d Directory) CreateNode(name string, hosts []string, expiryTime time.Time) error {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name, OrganizationalUnit: []string{NodeUnit}}, NotAfter: expiryTime,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return d.createLeaf(d.GetNodeFiles(name), template)
}

// CreateUser writes or replaces the certificate of a user. No server can use it.
func (d Directory) CreateUser(name string, expiryTime time.Time) error {
	issueTime := time.Now().UTC().Format(time.RFC3339Nano)
	return d.createLeaf(d.GetUserFiles(name), &x509.Certificate{
		Subject: pkix.Name{CommonName: name, SerialNumber: issueTime}, NotAfter: expiryTime,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
}

func (d Directory) createLeaf(files Files, template *x509.Certificate) error {
	authorityFiles := d.GetAuthorityFiles()
	authority, err := tls.LoadX509KeyPair(authorityFiles.Certificate, authorityFiles.Key)
	if err != nil {
		return fmt.Errorf("read the certificate authority: %w", err)
	}
	if template.NotAfter.Unix() > authority.Leaf.NotAfter.Unix() {
		return fmt.Errorf("the certificate would expire at %s, after its authority at %s",
			template.NotAfter.UTC().Format(time.RFC3339), authority.Leaf.NotAfter.Format(time.RFC3339))
	}
	return writeSignedPair(files, template, &authority)
}

// writeSignedPair generates a key and its certificate. A nil authority makes the certificate self-signed.
func writeSignedPair(files Files, template *x509.Certificate, authority *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.BasicConstraintsValid = time.Now().Add(-clockTolerance), true
	certificateData, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return err
	}
	keyData, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	// Both files are synced first, so that they mismatch only between two renames.
	keyPath, keyErr := stagePEMFile(files.Key, &pem.Block{Type: "PRIVATE KEY", Bytes: keyData}, 0o600)
	defer os.Remove(keyPath)
	certificatePath, err := stagePEMFile(files.Certificate, &pem.Block{Type: "CERTIFICATE", Bytes: certificateData}, 0o644)
	defer os.Remove(certificatePath)
	if keyErr != nil {
		return keyErr
	} else if err != nil {
		return err
	}
	if err := os.Rename(keyPath, files.Key); err != nil {
		return err
	}
	return os.Rename(certificatePath, files.Certificate)
}

// stagePEMFile writes a new file beside path, so a key never inherits the permissions of an older file.
func stagePEMFile(path string, block *pem.Block, mode fs.FileMode) (stagedPath string, _ error) {
	file, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return "", err
	}
	return file.Name(), errors.Join(pem.Encode(file, block), file.Chmod(mode), file.Sync(), file.Close())
}
