package devcluster

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
	"github.com/curlew-grid/tierkv/internal/routing/rpc"
)

const (
	// CertificateName is the name of the one certificate that all nodes share.
	CertificateName     = "local"
	certificateLifetime = 365 * 24 * time.Hour
)

// GetCertificateDirectory returns where a cluster with Options.HasTLS keeps its certificates.
func (c *Cluster) GetCertificateDirectory() certificate.Directory {
	return certificate.Directory(filepath.Join(c.options.DataDirectory, "certs"))
}

// GetRootCredentials returns the credentials of access.RootUser, or the zero value without TLS.
func (c *Cluster) GetRootCredentials() rpc.Credentials {
	if !c.options.HasTLS {
		return rpc.Credentials{}
	}
	return rpc.Credentials{Files: c.GetCertificateDirectory().GetUserFiles(access.RootUser)}
}

func (c *Cluster) createCertificates() error {
	if !c.options.HasTLS {
		return nil
	}
	directory, now := c.GetCertificateDirectory(), time.Now()
	if err := directory.CreateAuthority(now.Add(10 * certificateLifetime)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	expiryTime := now.Add(certificateLifetime)
	return errors.Join(directory.CreateNode(CertificateName, []string{"127.0.0.1"}, expiryTime), directory.CreateUser(access.RootUser, expiryTime))
}

func (c *Cluster) listTLSArguments() []string {
	if !c.options.HasTLS {
		return nil
	}
	files := c.GetCertificateDirectory().GetNodeFiles(CertificateName)
	return []string{"--tls-ca", files.CA, "--tls-cert", files.Certificate, "--tls-key", files.Key}
}
