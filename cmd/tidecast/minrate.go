package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/api/client"
)

func newMinRateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "min-rate [PACKETS | reset]",
		Short: "Show or change, at a running post, which slow tablets may fall behind",
		Long: `Let tablets that cannot take this many packets a second fall behind. With 0, the post waits for all.
It lasts through restarts and takeovers, and overrides each node's --min-rate until you reset it.`,
		Example: "  tidecast min-rate 80\n  tidecast min-rate reset",
		Args:    arguments(0, 1),
	}
	return asClient(cmd, func(node *client.Client, args []string) error {
		status, err := changeMinRate(cmd.Context(), node, args)
		if err == nil && len(args) > 0 && !status.Accepting {
			notice(cmd, "this post has saved it, but is not accepting, so its spares may not have it yet: %s", status.Reason)
		}
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), describeMinRate(status))
		}
		return err
	})
}

func changeMinRate(ctx context.Context, node *client.Client, args []string) (tidecast.Status, error) {
	if len(args) == 0 {
		return node.Status(ctx)
	} else if args[0] == "reset" {
		return node.ResetMinRate(ctx)
	}
	rate, err := strconv.ParseFloat(args[0], 64)
	if err != nil {
		return tidecast.Status{}, fmt.Errorf(`%q is neither a number of packets a second nor "reset"`, args[0])
	}
	return node.SetMinRate(ctx, rate)
}

func describeMinRate(s tidecast.Status) string {
	if s.MinRate == 0 {
		return "0 packets/s: the post waits for the slowest tablet"
	}
	return fmt.Sprintf("%v packets/s: slower tablets may fall behind", s.MinRate)
}
