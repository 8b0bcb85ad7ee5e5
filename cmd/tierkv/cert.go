package main

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/platform/certificate"
)

const (
	defaultAuthorityDays   = 3650
	defaultCertificateDays = 365
	maxCertificateDays     = 36500
)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[a-zA-Z0-9_-]+(\.[a-zA-Z0-9_-]+)*$`)

func newCertCommand() *cobra.Command {
	create := newGroupCommand("create", "Create the certificate of an authority, a node or a user", newCreateAuthorityCommand(), newCreateNodeCommand(), newCreateUserCommand())
	create.Example = `  tierkv cert create ca --dir certs
  tierkv cert create node node1 --dir certs --hosts node1.example.com,127.0.0.1
  tierkv cert create user root --dir certs`
	return newGroupCommand("cert", "Create TLS certificates", create)
}

// certificateFlags are the flags of `cert create`.
type certificateFlags struct {
	directory   certificate.Directory
	dayCount    int
	isOverwrite bool
	isJSON      bool
}

func addCertificateFlags(command *cobra.Command, defaultDayCount int) *certificateFlags {
	flags := &certificateFlags{}
	command.Flags().StringVar((*string)(&flags.directory), "dir", "certs", "`directory` of the authority and the new files")
	command.Flags().IntVar(&flags.dayCount, "days", defaultDayCount, "`number` of days until the certificate expires")
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print JSON")
	return flags
}

func addLeafFlags(command *cobra.Command) *certificateFlags {
	flags := addCertificateFlags(command, defaultCertificateDays)
	command.Flags().BoolVar(&flags.isOverwrite, "overwrite", false, "replace the certificate and key of this name, to renew them")
	return flags
}

// createFiles calls create, which writes files, and prints their paths.
func (f *certificateFlags) createFiles(command *cobra.Command, files certificate.Files, create func(expiryTime time.Time) error) error {
	if f.dayCount < 1 || f.dayCount > maxCertificateDays {
		return newUsageError("--days is %d, expected 1 to %d", f.dayCount, maxCertificateDays)
	}
	expiryTime := time.Now().UTC().AddDate(0, 0, f.dayCount).Truncate(time.Second)
	if err := create(expiryTime); err != nil {
		return newUsageError("%w", err)
	}
	if f.isJSON {
		return printJSON(command.OutOrStdout(), map[string]any{"certificate": files.Certificate, "key": files.Key, "expiry_time": expiryTime})
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "Wrote %s and %s, valid until %s\n", files.Certificate, files.Key, expiryTime.Format(time.RFC3339))
	return err
}

// createLeaf is createFiles for a node or user.
func (f *certificateFlags) createLeaf(command *cobra.Command, name string, files certificate.Files, create func(expiryTime time.Time) error) error {
	if err := access.ValidateUserName(name); err != nil {
		return newUsageError("%w", err)
	}
	if err := files.CheckAbsent(); err != nil && !f.isOverwrite {
		return newUsageError("%w; --overwrite replaces it", err)
	}
	err := f.createFiles(command, files, create)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; run `tierkv cert create ca` first", err)
	}
	return err
}

func newCreateAuthorityCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ca",
		Short: "Create a cluster's certificate authority",
		Long:  "Write ca.crt and ca.key; existing ones are never replaced. Whoever has ca.key has full access to the cluster, and no node needs it.",
		Args:  cobra.NoArgs,
	}
	flags := addCertificateFlags(command, defaultAuthorityDays)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.createFiles(command, flags.directory.GetAuthorityFiles(), flags.directory.CreateAuthority)
	}
	return command
}

func newCreateNodeCommand() *cobra.Command {
	command := &cobra.Command{Use: "node NAME", Short: "Create node-NAME.crt and node-NAME.key", Args: cobra.ExactArgs(1)}
	flags := addLeafFlags(command)
	hostList := command.Flags().String("hosts", "", "comma-separated DNS `names` and IP addresses at which the node is reached (required)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		name, hosts := arguments[0], splitAddresses(*hostList)
		if len(hosts) == 0 {
			return newUsageError("--hosts is required, and must include the host of the node's --address")
		}
		for _, host := range hosts {
			if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
				return newUsageError("--hosts has %q, expected a DNS name or an IP address without a port", host)
			}
		}
		return flags.createLeaf(command, name, flags.directory.GetNodeFiles(name), func(expiryTime time.Time) error {
			return flags.directory.CreateNode(name, hosts, expiryTime)
		})
	}
	return command
}

func newCreateUserCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "user NAME",
		Short: "Create user-NAME.crt and user-NAME.key",
		Long:  "Write user-NAME.crt and user-NAME.key. The user root is built in and has every right; any other needs 'tierkv user create'.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addLeafFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		name := arguments[0]
		return flags.createLeaf(command, name, flags.directory.GetUserFiles(name), func(expiryTime time.Time) error {
			return flags.directory.CreateUser(name, expiryTime)
		})
	}
	return command
}
