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
		Short: "Let a spare, or a post that lost its log, take over the stream",
		Long: `Give the operator's word that this node may number updates without hearing from every tablet.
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
	if status.Accepting {
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "%s is already the post, and is accepting updates. It takes over when it meets any that was promoted out of its reach.\n", status.Name)
		return err
	}
	if status.State == "refusing" {
		notice(cmd, "%s is already the post, and takes over again from any that was promoted out of its reach; waiting for it to accept", status.Name)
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
		return fmt.Errorf("after %v %s is fenced, and takes over by itself only if its promotion turns out to be the later: %s", wait, status.Name, status.Reason)
	} else if !status.Accepting {
		return fmt.Errorf("after %v %s is still not accepting, but needs no second promotion: %s", wait, status.Name, status.Reason)
	}
	_, err = fmt.Fprintf(out, "%s is the post in term %d, and goes on after update %d.\n", status.Name, status.Term, status.Delivered)
	return err
}
