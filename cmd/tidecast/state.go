package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/client"
)

// statePatience is how long the command waits before it says what for.
const statePatience = 5 * time.Second

var errPartial = errors.New("the state is partial: some updates are lost or out of reach, so values may be old or missing")

type stateOptions struct{ watch, json, skipGaps bool }

func newStateCommand() *cobra.Command {
	var options stateOptions
	cmd := &cobra.Command{
		Use:   "state [PREFIX]",
		Short: "Print the latest update of each subject",
		Long: `Print the latest update of each subject that starts with PREFIX, as subscribe would, in the order
of the subjects. It waits until that takes account of all that the node knows to be accepted. A new
tablet needs little of the history for that.`,
		Example: "  tidecast state gauges/\n  tidecast state --watch --json",
		Args:    arguments(0, 1),
	}
	flags := cmd.Flags()
	flags.BoolVar(&options.watch, "watch", false, "print values as the node learns them, and then their changes")
	flags.BoolVar(&options.json, "json", false, "print JSON with each update's subject and number")
	flags.BoolVar(&options.skipGaps, "skip-gaps", false, "where lost updates leave the state partial, say so and do not fail")
	return asClientOfAll(cmd, func(nodes client.Nodes, args []string) error {
		node, prefix, run := nodes.Current(), append(args, "")[0], options.printOnce
		if node.Trouble = tellOfBreaks(cmd); options.watch {
			run = options.printChanges
		} else if err := checkAddress(cmd, nodes); err != nil {
			return err
		}
		return interruptibly(cmd, func() error { return run(cmd, node, prefix) })
	})
}

func (o *stateOptions) printOnce(cmd *cobra.Command, node *client.Client, prefix string) error {
	slow := time.AfterFunc(statePatience, func() { notice(cmd, "the node is still getting the state; --watch prints it as it comes") })
	state, err := node.State(cmd.Context(), prefix)
	if slow.Stop(); err != nil {
		return err
	}
	show := printer(cmd, newOutput(cmd.OutOrStdout()), o.json)
	if err := show(state.Values); err != nil || !state.Partial {
		return err
	}
	if !o.skipGaps {
		return fmt.Errorf("%w; --skip-gaps accepts that", errPartial)
	}
	notice(cmd, "%v", errPartial)
	return nil
}

var stateNotices = map[tidecast.EventKind]string{
	tidecast.Whole: "the picture is whole, though some values may be out of date",
	tidecast.Exact: "the picture is exact",
	tidecast.Reset: "forget the values so far; the present ones follow",
}

func (o *stateOptions) printChanges(cmd *cobra.Command, node *client.Client, prefix string) error {
	out, said := newOutput(cmd.OutOrStdout()), ""
	show := printer(cmd, out, o.json)
	err := node.Watch(cmd.Context(), prefix, func(event tidecast.Event) error {
		text := stateNotices[event.Kind]
		switch {
		case event.Kind == tidecast.Value:
			return show([]tidecast.Update{event.Update})
		case o.json:
			out.add(jsonLine(apiwire.NewStateEvent(event)))
			return out.flush()
		case event.Partial:
			text = errPartial.Error()
		}
		if text != said {
			notice(cmd, "%s", text)
		}
		said = text
		return nil
	})
	if cmd.Context().Err() != nil {
		return nil
	}
	return err
}
