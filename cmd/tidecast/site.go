package main

import (
	"bufio"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tidecast/internal/api/client"
	"tidecast/internal/base/site"
	"tidecast/internal/host/enrol"
)

const defaultSiteFolder = "site"

func newSiteCommand() *cobra.Command {
	var office enrol.Office
	cmd := newParentCommand("site", "Make a site's keys, and enrol or revoke its tablets",
		siteInit(&office), siteInstall(&office), siteAdd(&office), siteRevoke(&office), siteSpare(&office), siteUpgrade(&office), siteList(&office))
	cmd.PersistentFlags().StringVar((*string)(&office), "dir", defaultSiteFolder, "the site's `folder`")
	return cmd
}

func siteInstall(office *enrol.Office) *cobra.Command {
	return &cobra.Command{
		Use:   "install NAME FOLDER",
		Short: "Copy a member's keys to the folder in which its node will run",
		Args:  arguments(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			member, first, err := office.Install(args[0], args[1])
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			fmt.Fprintf(out, "Installed %s in %s.\n", member.Name, args[1])
			if first {
				fmt.Fprintln(out, "It will start a new site.")
			} else if member.ID == site.PostID {
				fmt.Fprintln(out, "The site has had a post before, or this folder of its keys is a copy, or its stick keeps no times by which to tell.\n"+
					"Without its log, this post waits until every tablet has answered. If any of them is new or emptied, it waits for `tidecast promote`.")
			}
			return nil
		},
	}
}

func siteSpare(office *enrol.Office) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "spare NAME",
		Short: "Appoint a tablet as a spare, which takes over if the post is lost",
		Long:  "This is for good: only revoking the tablet ends it. It needs no running node, but with one it checks the call signs and observers.",
		Args:  arguments(1, 1),
	}
	return asClient(cmd, func(node *client.Client, args []string) error {
		name, err := nameToAppoint(cmd.Context(), *office, node, args[0])
		if err != nil {
			return err
		}
		member, err := office.Spare(name)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s is a spare post; guard it like the post.\n"+
			"If it is already in the field, copy %s and %s from %s into its folder, and restart it.\n",
			member.Name, enrol.PostFile, enrol.RosterFile, office.Folder(member.Name))
		return nil
	})
}

// nameToAppoint gives the enrolled name.
func nameToAppoint(ctx context.Context, office enrol.Office, node *client.Client, typed string) (string, error) {
	authority, err := office.Authority()
	if err != nil {
		return "", err
	}
	var changes site.Changes
	if status, err := node.Status(ctx); err == nil && status.Term > 0 && status.Site == fmt.Sprintf("%x", authority.Site()) {
		if changes, err = changesAt(ctx, node); err != nil {
			return "", err
		}
	}
	name, err := site.DirectoryOf(authority.Members(), changes).AsEnrolled(typed)
	if member, _ := authority.Find(name); err == nil && changes.IsMarkedObserver(member.Name) {
		err = fmt.Errorf("%q is an observer, and a spare can never be one: the post would wait for its link from then on. "+
			"Choose another tablet, or first run `tidecast crew %q --no-observer`", member.Name, site.Exactly(member.Name))
	} else if err == nil && changes.IsCallSign(member.Name) && !site.SameName(changes.CallSign(member.Name), member.Name) {
		err = fmt.Errorf("%q is another tablet's call sign, and a spare's name must mean no other. Choose another tablet, or first rename that one", member.Name)
	}
	return name, err
}

func siteList(office *enrol.Office) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "Print each member's number, name, folder, standing and teams, separated by tabs",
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
				fmt.Fprintf(out, "%d\t%s\t%s\t%s\n", member.ID, cell(member.Name), site.FolderName(member.Name), strings.TrimSpace(standing+"\t"+cell(member.Teams)))
			}
			return out.Flush()
		},
	}
}
