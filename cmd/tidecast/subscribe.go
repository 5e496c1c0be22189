package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/client"
)

type subscribeOptions struct {
	from                        start
	count                       uint64
	cursorPath                  string
	json, crossBranch, skipGaps bool
}

// start is the value of --from: the cursor before the first update.
type start tidecast.Cursor

func (s *start) Type() string { return "number" }

func (s *start) String() string {
	if after := tidecast.Cursor(*s); after == tidecast.Latest {
		return after.String()
	}
	return strconv.FormatUint(s.Seq+1, 10)
}

func (s *start) Set(typed string) error {
	if strings.EqualFold(typed, tidecast.Latest.String()) {
		*s = start(tidecast.Latest)
		return nil
	}
	first, err := strconv.ParseUint(typed, 10, 64)
	if err != nil {
		return errors.New(`want an update's number, or "latest"`)
	}
	*s = start{Seq: max(first, 1) - 1}
	return nil
}

func newSubscribeCommand() *cobra.Command {
	var options subscribeOptions
	cmd := &cobra.Command{
		Use:   "subscribe",
		Short: "Print updates in order, and wait for more",
		Long: `Print each update on a line, from any node. It reconnects by itself with nothing skipped or
repeated, and waits while the node is behind it. An update that was recovered from a stranded branch
comes late, and a line on standard error says so.`,
		Example: "  tidecast subscribe --from 1\n  tidecast subscribe --from latest\n  tidecast subscribe --json --cursor map.cursor >> map.ndjson",
		Args:    arguments(0, 0),
	}
	flags := cmd.Flags()
	flags.Var(&options.from, "from", "`number` of the first update, or \"latest\" for only new ones, where there is no saved cursor")
	flags.Uint64Var(&options.count, "count", 0, "stop after this `many` updates; 0 is never")
	flags.StringVar(&options.cursorPath, "cursor", "", "resume from this `file`, and keep it up to date")
	flags.BoolVar(&options.json, "json", false, "print JSON with each update's number; safe for line breaks and binary")
	flags.BoolVar(&options.crossBranch, "cross-branch", false, "on a stranded branch, say so and go on from where it left the stream")
	flags.BoolVar(&options.skipGaps, "skip-gaps", false, "where updates are lost, at the post and at every node in reach, say so and go on")
	return asClient(cmd, func(node *client.Client, _ []string) error {
		return interruptibly(cmd, func() error { return options.run(cmd, node) })
	})
}

var errCounted = errors.New("enough updates")

func (o *subscribeOptions) run(cmd *cobra.Command, node *client.Client) error {
	out, after := newOutput(cmd.OutOrStdout()), tidecast.Cursor(o.from)
	defer out.close()
	save := func(tidecast.Cursor) error { return nil }
	saved := func() bool { return false }
	if o.cursorPath != "" {
		file, err := openCursorFile(o.cursorPath, &after, out)
		if err != nil {
			return err
		}
		defer file.close()
		save, saved = file.save, func() bool { return !file.fresh }
	}
	node.Placed = save
	lost := false
	node.Trouble = func(err error) {
		if err != nil && !lost {
			notice(cmd, "%v; retrying", err)
		} else if err == nil && lost {
			notice(cmd, "connected")
		}
		lost = err != nil
	}

	var printed uint64
	show := printer(cmd, out, o.json)
	deliver := func(updates []tidecast.Update) error {
		if o.count > 0 {
			updates = updates[:min(uint64(len(updates)), o.count-printed)]
		}
		if !saved() { // so that even the first lines can be mended
			if err := save(after); err != nil {
				return err
			}
		}
		if err := show(updates); err != nil {
			return err
		}
		if err := save(updates[len(updates)-1].Cursor); err != nil {
			return err
		}
		if printed += uint64(len(updates)); printed == o.count {
			return errCounted
		}
		return nil
	}
	for {
		err := node.Subscribe(cmd.Context(), after, deliver)
		if errors.Is(err, errCounted) || errors.Is(err, cmd.Context().Err()) {
			return nil
		}
		problem := apiwire.NewProblem(err)
		switch {
		case problem.Resume == nil:
			return err
		case problem.Kind == apiwire.Branch && !o.crossBranch:
			return fmt.Errorf("%w; discard what you read after it, and run again with --cross-branch", err)
		case problem.Kind != apiwire.Branch && !o.skipGaps && saved():
			return fmt.Errorf("%w; to go on from there, run again with --skip-gaps", err)
		case problem.Kind != apiwire.Branch && !o.skipGaps:
			return fmt.Errorf("%w; to go on from there, run again with --from %d or --skip-gaps", err, problem.First)
		}
		notice(cmd, "%v; going on from there", err)
		if after = *problem.Resume; o.json {
			out.add(jsonLine(problem)) // printed with the next batch
		}
	}
}
