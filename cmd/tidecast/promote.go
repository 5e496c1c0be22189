package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidecast/internal/api/client"
)

func newPromoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "promote",
		Short: "Make a spare, or a post that lost its log, the post",
		Long: `Make this node the post for good, even if too few of the old post's panel are in reach.
Updates that only unanswered tablets hold are published again, under new numbers, when those
tablets return. "tidecast status" shows who has not answered, and changes nothing.
It needs the node's token or, if that has none, the right to read the node's folder.`,
		Args: arguments(0, 0),
	}
	wait := cmd.Flags().Duration("wait", time.Minute, "how long to wait for the node to start accepting")
	folder := addKeysFlag(cmd)
	forget := cmd.Flags().Bool("forget-keys", false, "promote nothing, but have the running post take as new any key that it could only find in the part of its log that it lacks")
	return asClientOfOne(cmd, func(node *client.Client, _ []string) error {
		if *forget {
			err := node.ForgetKeys(cmd.Context(), *folder)
			if err == nil {
				notice(cmd, "the post now takes any key that it does not know as new")
			}
			return err
		}
		return interruptibly(cmd, func() error { return promote(cmd, node, *folder, *wait) })
	})
}

func addKeysFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("dir", "", "a `folder` with the node's keys, if it has no token and its own cannot be read from here")
}

func promote(cmd *cobra.Command, node *client.Client, folder string, wait time.Duration) error {
	status, err := node.Status(cmd.Context())
	if err != nil {
		return err
	}
	if err := node.PromoteWithKeys(cmd.Context(), folder); err != nil {
		return fmt.Errorf("%s: %w", status.Name, err)
	}
	if status.Accepting || status.State == "refusing" {
		fmt.Fprintf(cmd.OutOrStdout(), "%s is already the post, and opens a higher term.\n", status.Name)
	} else {
		notice(cmd, "%s is promoted, and is asking the mesh for the newest updates", status.Name)
	}
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if status, err = node.Status(cmd.Context()); err != nil {
			return err
		}
		if status.Accepting || time.Since(start) > wait {
			break
		}
	}
	out := cmd.OutOrStdout()
	if len(status.Unanswered) > 0 {
		fmt.Fprintf(out, "Not answered: %s\n", countedNames(status.Unanswered, len(status.Unanswered)))
	} else if status.Accepting {
		fmt.Fprintln(out, "Every tablet has answered.")
	}
	if status.State == "fenced" {
		return fmt.Errorf("after %v %s is fenced by a higher term; promote it again if it is to be the post: %s", wait, status.Name, status.Reason)
	} else if !status.Accepting {
		return fmt.Errorf("after %v %s is still not accepting, but needs no second promotion: %s", wait, status.Name, status.Reason)
	}
	_, err = fmt.Fprintf(out, "%s is the post in term %d, and goes on after update %d.\n", status.Name, status.Term, status.Delivered)
	return err
}
