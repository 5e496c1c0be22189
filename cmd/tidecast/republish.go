package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tidecast/internal/api/client"
)

func newRepublishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "republish NAME",
		Short: "Publish again what a post or spare accepted under a key that is now retired or revoked",
		Long: "Such updates are kept out of the stream, since a thief may have made them, and `tidecast status` names who accepted them.\n" +
			"Run this at the post or a spare. It waits while that node copies them from the tablets in reach. They then arrive marked as recovered.\n" +
			"It needs the node's token or, if that has none, the right to read the node's folder.",
		Example: `  tidecast republish "Shelter 1"`,
		Args:    arguments(1, 1),
	}
	dismiss := cmd.Flags().Bool("dismiss", false, "leave them out of the stream, and end the warning")
	folder := addKeysFlag(cmd)
	return asClient(cmd, func(node *client.Client, args []string) error {
		if err := node.Republish(cmd.Context(), args[0], *dismiss, *folder); err != nil {
			return err
		}
		done := "What %s accepted will be published again, as far as this node has checked it. If its disk is short of room, keep the tablets in reach until it is all back.\n"
		if *dismiss {
			done = "What %s accepted stays out of the stream, unless it has been published again already. Run this without --dismiss to change that.\n"
		}
		if _, err := fmt.Fprintf(cmd.OutOrStdout(), done, args[0]); err != nil || *dismiss {
			return err
		}
		status, err := node.Status(cmd.Context())
		for _, w := range status.Withheld {
			_, _ = fmt.Fprintf(cmd.ErrOrStderr(), "Updates of %s are still withheld. To publish those, bring the tablets that have them into reach, and run `tidecast republish %q`.\n", w.Post, w.Post)
		}
		return err
	})
}
