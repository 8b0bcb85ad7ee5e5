package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/curlew-grid/tierkv/internal/base/access"
	"github.com/curlew-grid/tierkv/internal/operations/admin"
	"github.com/curlew-grid/tierkv/internal/server/auth"
)

func newTokenCommand() *cobra.Command {
	return newGroupCommand("token", "Create or revoke the tokens of users", newTokenCreateCommand(), newTokenRevokeCommand())
}

func newTokenCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create USER",
		Short: "Print a new token",
		Long:  "Print a new token. The cluster receives only its hash, so it cannot be shown again. Its ID goes to standard error.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runWithUser(command, flags, arguments[0], func(current invocation, user access.User) error {
			token := auth.NewToken()
			hash := access.HashToken(token)
			_, laggingIDs, err := admin.DistributeUserChange(current.router, access.Change{Name: user.Name, AddToken: &hash}, current.deadline)
			if err != nil {
				return err
			}
			warnOfLaggingNodes(current, laggingIDs)
			if current.isJSON {
				return printJSON(current.output, map[string]string{"user": user.Name, "id": hash.GetID(), "token": token})
			}
			command.PrintErrf("Created token %s of user %s\n", hash.GetID(), user.Name)
			_, err = fmt.Fprintln(current.output, token)
			return err
		})
	}
	return command
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke USER ID", Short: "Revoke a token, also on open connections", Args: cobra.ExactArgs(2)}
	flags := addClientFlags(command, shortTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runWithUser(command, flags, arguments[0], func(current invocation, user access.User) error {
			for _, hash := range user.Tokens {
				if hash.GetID() == arguments[1] {
					return changeUser(current, access.Change{Name: user.Name, RemoveToken: &hash})
				}
			}
			// The argument is not repeated, because it may be a token.
			return newCheckError("user %q has no token with that ID; see `tierkv user list`", user.Name)
		})
	}
	return command
}
