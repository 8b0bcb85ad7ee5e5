package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/base/keyspace"
	"github.com/curlew-grid/tierkv/internal/base/kv"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/operations/recovery"
	"github.com/curlew-grid/tierkv/internal/replication/fencing"
)

func newUserCommand() *cobra.Command {
	command := newGroupCommand("user", "Manage users and their rights",
		newUserListCommand(), newUserCreateCommand(), newUserDeleteCommand(), newUserGrantCommand(), newUserRevokeCommand())
	command.Long = `Manage users and their rights, which nodes with TLS enforce. A change returns when every node that is up has it.

read allows gets and scans. write-keys allows puts and deletes, and write also range deletions; neither includes read.
admin includes all of them, and splits, tiers and compacts ranges. admin on all keys administers the cluster.`
	command.Example = `  tierkv user create ingest
  tierkv user grant ingest read,write --prefix m/
  tierkv token create ingest`
	return command
}

func newUserListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the users, their rights and the IDs of their tokens", Args: cobra.NoArgs}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithRouter(command, func(current invocation) error {
			state, err := admin.GetSystemState(current.router, current.deadline)
			if err != nil {
				return err
			}
			return printUsers(current, state.Users)
		})
	}
	return command
}

func newUserCreateCommand() *cobra.Command {
	command := &cobra.Command{Use: "create NAME", Short: "Create a user without rights", Args: cobra.ExactArgs(1)}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runUserCommand(command, flags, func(current invocation) error {
			switch _, isFound, err := findUser(current, arguments[0]); {
			case kv.GetStatus(err) == kv.StatusDenied:
				// The change is denied too, and its audit record says what was attempted.
			case err != nil:
				return err
			case isFound:
				return newCheckError("user %q already exists", arguments[0])
			}
			if current.credentials.Files.CA == "" {
				command.PrintErrln("Warning: this cluster has no TLS, so it enforces no rights and anyone who can connect has full access.")
			}
			return changeUser(current, access.Change{Name: arguments[0], IsCreate: true})
		})
	}
	return command
}

func newUserDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete NAME", Short: "Delete a user, which revokes its tokens and certificates", Args: cobra.ExactArgs(1)}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runWithUser(command, flags, arguments[0], func(current invocation, user access.User) error {
			return changeUser(current, access.Change{Name: user.Name, IsDelete: true})
		})
	}
	return command
}

func newUserGrantCommand() *cobra.Command {
	return newRightsCommand("grant", "Add rights on a key prefix", func(current invocation, user access.User, grant access.Grant) error {
		return changeUser(current, access.Change{Name: user.Name, Grant: &grant})
	})
}

func newUserRevokeCommand() *cobra.Command {
	return newRightsCommand("revoke", "Remove rights that were granted on exactly this prefix", func(current invocation, user access.User, grant access.Grant) error {
		// Succeeding here would let an operator believe that a wider grant no longer covers the prefix.
		if missing := grant.Rights &^ user.GetGrantedRights(grant.Prefix); missing != 0 {
			return newCheckError("user %q has no grant of %s on exactly %s; see `tierkv user list`", user.Name, missing, formatPrefix(grant.Prefix))
		}
		return changeUser(current, access.Change{Name: user.Name, Revoke: &grant})
	})
}

func newRightsCommand(name, summary string, run func(invocation, access.User, access.Grant) error) *cobra.Command {
	command := &cobra.Command{Use: name + " NAME {read|write-keys|write|admin}[,...] {--prefix PREFIX | --all-keys}", Short: summary, Args: cobra.ExactArgs(2)}
	flags, encoding := addClientFlags(command, shortTimeout), addHexFlag(command)
	prefixText := command.Flags().String("prefix", "", "the keys that start with these `bytes`")
	isAllKeys := command.Flags().Bool("all-keys", false, "all keys; with admin, also the cluster")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		// An empty --prefix, as from an unset shell variable, must not select all keys.
		if *isAllKeys == (*prefixText != "") {
			return newUsageError("expected either a --prefix that is not empty or --all-keys")
		}
		rights, err := access.ParseRights(arguments[1])
		if err != nil {
			return newUsageError("%w", err)
		}
		prefix, err := encoding.decodeArgument("--prefix", *prefixText)
		if err != nil {
			return err
		}
		if len(prefix) > access.MaxPrefixSize {
			return newUsageError("--prefix has %d bytes, expected at most %d", len(prefix), access.MaxPrefixSize)
		}
		return runWithUser(command, flags, arguments[0], func(current invocation, user access.User) error {
			return run(current, user, access.Grant{Prefix: keyspace.Key(prefix), Rights: rights})
		})
	}
	return command
}

func findUser(current invocation, name string) (user access.User, isFound bool, _ error) {
	if err := access.ValidateUserName(name); err != nil {
		return user, false, newUsageError("user %w", err)
	}
	if name == access.RootUser {
		return user, false, newUsageError("user %q is built in, has no tokens and cannot be changed", name)
	}
	state, err := admin.GetSystemState(current.router, current.deadline)
	if err != nil {
		return user, false, err
	}
	user, isFound = state.Users.Find(name)
	return user, isFound, nil
}

// runUserCommand is runWithRouter, except that a failed check counts only once no earlier command can change its result.
// Otherwise `user revoke` could report that there is no grant, just before a `user grant` with an unknown outcome adds it.
func runUserCommand(command *cobra.Command, flags *clientFlags, run func(invocation) error) error {
	return flags.runWithRouter(command, func(current invocation) error {
		if err := run(current); getExitCode(err) != exitCheckFailed {
			return err
		}
		if err := fencing.CancelAttempts(current.router, current.deadline); err != nil {
			return err
		}
		return run(current)
	})
}

// runWithUser is runUserCommand for a command on a user that must exist.
func runWithUser(command *cobra.Command, flags *clientFlags, name string, run func(invocation, access.User) error) error {
	return runUserCommand(command, flags, func(current invocation) error {
		user, isFound, err := findUser(current, name)
		switch {
		case kv.GetStatus(err) == kv.StatusDenied:
			// The change is denied too, and its audit record says what was attempted.
			if runErr := run(current, access.User{Name: name}); getExitCode(runErr) != exitCheckFailed {
				return runErr
			}
			return err
		case err != nil:
			return err
		case !isFound:
			return newCheckError("user %q does not exist", name)
		}
		return run(current, user)
	})
}

// changeUser applies a change and prints the user, unless it is gone.
func changeUser(current invocation, change access.Change) error {
	users, laggingIDs, err := admin.DistributeUserChange(current.router, change, current.deadline)
	if err != nil {
		return err
	}
	warnOfLaggingNodes(current, laggingIDs)
	if change.IsDelete || change.Revoke != nil || change.RemoveToken != nil {
		storeRevocation(current)
	}
	user, isFound := users.Find(change.Name)
	switch {
	case current.isJSON && isFound:
		return printJSON(current.output, newUserJSON(user))
	case current.isJSON:
		return printJSON(current.output, map[string]bool{"ok": true})
	case isFound:
		return printUsers(current, access.Users{user})
	default:
		return nil
	}
}

// storeRevocation only warns of a failure, since a revocation must succeed in an outage of the bucket.
func storeRevocation(current invocation) {
	deadline := current.router.GetScheduler().Now().Add(access.DistributionTimeout)
	if err := recovery.StoreUsers(current.router, deadline); err != nil {
		fmt.Fprintf(current.errorOutput, "Warning: the change is in effect, but not yet in the bucket (%v). "+
			"The cluster stores it as soon as it can; a recovery before that would undo it.\n", err)
	}
}

func warnOfLaggingNodes(current invocation, laggingIDs []keyspace.NodeID) {
	if len(laggingIDs) > 0 {
		fmt.Fprintf(current.errorOutput, "Warning: nodes %v did not acknowledge the change. One that is running but "+
			"cut off may apply the old rights and tokens until its --user-cache-timeout ends.\n", laggingIDs)
	}
}

type userJSON struct {
	Name     string      `json:"name"`
	Grants   []grantJSON `json:"grants"`
	TokenIDs []string    `json:"token_ids"`
}

type grantJSON struct {
	Prefix    *string  `json:"prefix,omitempty"`
	PrefixHex string   `json:"prefix_hex,omitempty"`
	Rights    []string `json:"rights"`
}

func newUserJSON(user access.User) userJSON {
	encoded := userJSON{Name: user.Name, Grants: make([]grantJSON, len(user.Grants)), TokenIDs: make([]string, len(user.Tokens))}
	for index, grant := range user.Grants {
		encoded.Grants[index].Prefix, encoded.Grants[index].PrefixHex = encodeJSONBytes(grant.Prefix)
		encoded.Grants[index].Rights = grant.Rights.ListNames()
	}
	for index, hash := range user.Tokens {
		encoded.TokenIDs[index] = hash.GetID()
	}
	return encoded
}

func formatPrefix(prefix keyspace.Key) string {
	if prefix == "" {
		return "all keys"
	}
	return fmt.Sprintf("%q", prefix)
}

func printUsers(current invocation, users access.Users) error {
	rows, encoded := [][]any{{"USER", "RIGHTS", "TOKENS"}}, make([]userJSON, len(users))
	for index, user := range users {
		var grants []string
		for _, grant := range user.Grants {
			grants = append(grants, fmt.Sprintf("%s on %s", grant.Rights, formatPrefix(grant.Prefix)))
		}
		encoded[index] = newUserJSON(user)
		rows = append(rows, []any{user.Name, strings.Join(grants, "; "), strings.Join(encoded[index].TokenIDs, ",")})
	}
	if current.isJSON {
		return printJSON(current.output, encoded)
	}
	return printTable(current.output, rows)
}
