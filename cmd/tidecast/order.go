package main

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/api/client"
)

const (
	// A post that has only just asked is given firstAnswers to hear from everyone.
	firstAnswers = 3 * time.Second
	answersPoll  = 200 * time.Millisecond
)

func newOrderCommand() *cobra.Command {
	return newParentCommand("order", "See who has an urgent update, or acknowledge one",
		orderStatus(), orderAck())
}

func orderAck() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ack N",
		Short: "Say that this node's crew has seen urgent update N",
		Long: `Print "acknowledged" once that is on this node's disk, which needs no link. The node then tells the post.
N is the update's number, or its cursor.`,
		Args: arguments(1, 1),
	}
	return asClientOfOne(cmd, func(node *client.Client, args []string) error {
		order, err := tidecast.ParseCursor(args[0])
		if err == nil {
			_, err = node.Acknowledge(cmd.Context(), order)
		}
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "acknowledged")
		}
		return err
	})
}

func orderStatus() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status N",
		Short: "List who has acknowledged urgent update N, who has only received it, and who is missing",
		Long:  "Ask the post who has an urgent update. N is the number that publish printed, or the update's cursor.",
		Args:  arguments(1, 1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print it as JSON")
	return asClient(cmd, func(node *client.Client, args []string) error {
		order, err := tidecast.ParseCursor(args[0])
		if err != nil {
			return err
		}
		receipts, err := node.Receipts(cmd.Context(), order)
		for until := time.Now().Add(firstAnswers); err == nil && receipts.Gathering && receipts.Asked < firstAnswers.Seconds() && time.Now().Before(until); {
			time.Sleep(answersPoll)
			receipts, err = node.Receipts(cmd.Context(), order)
		}
		if err != nil {
			return err
		} else if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(receipts)
		}
		return printReceipts(cmd, receipts)
	})
}

// printReceipts puts the missing last, so that they stay on the screen.
func printReceipts(cmd *cobra.Command, r tidecast.Receipts) error {
	out, title := newOutput(cmd.OutOrStdout()), fmt.Sprintf("order %d", r.Seq)
	if r.Sender != "" {
		title = fmt.Sprintf("report %d from %s", r.Seq, r.Sender)
	}
	if r.To != "" {
		title += " to " + r.To.String()
	}
	if r.Text != "" {
		title += ": " + r.Text
	}
	out.add(fmt.Appendln(nil, title))
	list := func(heading string, names []string) {
		out.add(fmt.Appendf(nil, "%s: %d\n", heading, len(names)))
		for _, name := range names {
			out.add(fmt.Appendf(nil, "  %s\n", name))
		}
	}
	list("acknowledged", r.Acknowledged)
	list("received, not acknowledged", r.Received)
	if len(r.OffDuty) > 0 {
		list("off duty", r.OffDuty)
	}
	list("missing", r.Missing)
	if err := out.flush(); err != nil {
		return err
	}
	if r.ToUnsure {
		notice(cmd, "the post could not tell whom the order is for, so it went to every crew, and all are listed")
	}
	if r.Gathering {
		notice(cmd, "this post began to ask %.0f s ago, and more receipts may be on their way", r.Asked)
	}
	return nil
}
