package main

import (
	"bufio"
	"fmt"

	"github.com/spf13/cobra"

	"tidecast/internal/api/client"
	"tidecast/internal/base/site"
)

func newSiteCommand() *cobra.Command {
	var office site.Office
	cmd := &cobra.Command{
		Use: "site", Short: "Make a site's keys, and enrol or revoke its tablets",
		// Without these, a mistyped subcommand would print help and succeed.
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.PersistentFlags().StringVar((*string)(&office), "dir", "site", "the site's `folder`")
	cmd.AddCommand(siteInit(&office), siteAdd(&office), siteRevoke(&office), siteSpare(&office), siteList(&office))
	return cmd
}

func siteRevoke(office *site.Office) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "revoke NAME",
		Short:   "Shut a tablet out for good, through any running node",
		Example: `  tidecast site revoke "Boat 5"`,
		Args:    arguments(1, 1),
	}
	return asClient(cmd, func(node *client.Client, args []string) error {
		member, revocation, err := office.Revoke(args[0])
		if err != nil {
			return err
		}
		if err := node.Revoke(cmd.Context(), revocation); err != nil {
			return fmt.Errorf("%q is off the roster, but the mesh has not been told; run this again with a node in reach: %w", member.Name, err)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Revoked %s. The node is telling the mesh.\n", member.Name)
		return nil
	})
}

func siteSpare(office *site.Office) *cobra.Command {
	return &cobra.Command{
		Use:   "spare NAME",
		Short: "Give a tablet the post's key, so that `tidecast promote` can make it the post",
		Args:  arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			member, err := office.Spare(args[0])
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s is a spare post; guard it like the post.\n"+
				"If it is already in the field, copy %s and %s from %s into its folder, and restart it.\n",
				member.Name, site.PostFile, site.RosterFile, office.Folder(member.Name))
			return nil
		},
	}
}

func siteList(office *site.Office) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "Print each member's number, name, folder and standing, separated by tabs",
		Args:  arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			authority, err := office.Authority()
			if err != nil {
				return err
			}
			out := bufio.NewWriter(cmd.OutOrStdout())
			for _, member := range authority.Members() {
				standing := "enrolled"
				if authority.Revoked(member.ID) {
					standing = "revoked"
				}
				fmt.Fprintf(out, "%d\t%s\t%s\t%s\n", member.ID, member.Name, site.FolderName(member.Name), standing)
			}
			return out.Flush()
		},
	}
}
