package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/client"
	"tidecast/internal/api/follow"
)

type publishOptions struct {
	files     []string
	follow    string
	oldFiles  []string
	inDoubt   string
	base64    bool
	urgent    bool
	to        []string
	key       string
	patience  time.Duration
	state     string
	labelling tidecast.Labelling
	label     func(body []byte) (tidecast.Label, error) // its rule
}

func newPublishCommand() *cobra.Command {
	var options publishOptions
	cmd := &cobra.Command{
		Use:   "publish [UPDATE...]",
		Short: "Publish updates on the post, and print their numbers",
		Long: `Publish each argument, each --file, or else each line of standard input, as one update.
A number is printed once its update is on three disks. Whatever is refused or unanswered is
offered again in order, and is never published twice.`,
		Example: "  tidecast publish 'bridge 4 is out'\n  tidecast publish --file flood.geojson\n  tidecast publish --subject gauges/weir --expires 10m 0.88\n" +
			"  tidecast publish --urgent --to 'Boat 12' 'Go to the school'\n  tidecast publish --follow gauges.log --key gauges --patience 0",
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&options.files, "file", nil, "publish this whole `file` as one update (- is standard input); repeat for more")
	flags.StringVar(&options.follow, "follow", "", "publish each line of this log `file` and of its older files, and then each line that is added")
	flags.StringArrayVar(&options.oldFiles, "old-files", nil, "with --follow, a `pattern` such as 'logs/*.csv' for old files that it would not find; repeat for more")
	flags.StringVar(&options.inDoubt, "in-doubt", "", "with --follow, `publish` or skip lines that may have been published already, or may be another log's, instead of stopping")
	flags.StringVar(&options.state, "state", "", "with --follow, save the position in this `folder` (default ~/.local/state/tidecast)")
	flags.BoolVar(&options.base64, "base64", false, "the lines are base64")
	flags.BoolVar(&options.urgent, "urgent", false, "go ahead of the updates that are waiting, and show as urgent: for orders and alarms")
	flags.StringArrayVar(&options.to, "to", nil, "with --urgent, alarm only the crew or team of this `name`; repeat for more (every tablet can still read it)")
	flags.StringVar(&options.key, "key", "", "`name` this input, so that running the command again publishes nothing twice")
	flags.DurationVar(&options.patience, "patience", time.Minute, "give up after this long with nothing accepted; 0 is never, as with --follow once a node has answered")
	addLabelFlags(cmd, &options.labelling)
	hintAtHyphens(cmd, "an update")
	return asClientOfAll(cmd, func(nodes client.Nodes, args []string) error {
		// A reader of the numbers that goes away must not end the publishing, unseen and half done.
		signal.Ignore(syscall.SIGPIPE)
		if options.patience < 0 {
			return errors.New("--patience must be 0 or more")
		}
		if err := options.chooseLabels(cmd, args); err != nil {
			return err
		}
		if options.follow != "" {
			return interruptibly(cmd, func() error { return options.followLog(cmd, nodes, args) })
		}
		for _, name := range []string{"state", "in-doubt", "old-files"} {
			if flags.Changed(name) {
				return fmt.Errorf("--%s is for --follow", name)
			}
		}
		p := publishing{publishOptions: options, name: cmp.Or(options.key, rand.Text())}
		return p.explain(interruptibly(cmd, func() error { return p.run(cmd, nodes, args) }))
	})
}

// publishing is one run of the command. Its progress is atomic, since an interrupted run may be left stuck on a pipe.
type publishing struct {
	publishOptions
	name     string // the key, given or drawn
	series   string // the name in use, once that is not the key
	accepted atomic.Uint64
	doubt    atomic.Bool // whether any attempt has ended as Unknown
}

func (p *publishing) run(cmd *cobra.Command, nodes client.Nodes, args []string) error {
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	updates, err := p.updates(cmd, args)
	if err != nil {
		return err
	}
	bodies, inputErr := apiwire.Feed(ctx, updates)

	out := newOutput(cmd.OutOrStdout())
	var printErr error
	var trouble string
	var passed uint64    // updates that the post could not compare
	var unconfirmed bool // no repeat has since shown that this is the same input
	err = nodes.Publish(ctx, tidecast.Stream{
		Publisher: tidecast.Publisher{Name: p.name, Urgent: p.urgent, New: p.key == ""}, Bodies: bodies, Label: p.label, Patience: p.patience,
		Report: func(a tidecast.Attempt) {
			if a.Verdict == tidecast.Accepted {
				p.accepted.Add(1)
				unconfirmed = unconfirmed && !a.Repeat
				if out.addNumber(a.Cursor.Seq); a.Reason != "" && a.Reason != trouble {
					trouble = a.Reason
					notice(cmd, "update %d is published, but %s", a.Cursor.Seq, trouble)
				}
				return
			}
			if a.Verdict == tidecast.Unknown {
				p.doubt.Store(true)
			}
			if a.RetryAfter > 0 && a.Unreadable == 0 && a.Reason != trouble && ctx.Err() == nil {
				trouble = a.Reason
				notice(cmd, "%s; retrying", trouble)
			}
		},
		PassOver: func(uint64) {
			passed, unconfirmed = passed+1, true
			out.addNumber(0)
		},
		Rename: func(counter uint64, line []byte, last uint64) string {
			return p.afterCutLine(cmd, nodes, counter, line, last)
		},
		Flush: func() {
			if printErr = cmp.Or(printErr, out.flush()); printErr != nil {
				out = newOutput(io.Discard) // later numbers would stand beside the wrong lines
			}
		},
	}, func(text string) { notice(cmd, "%s", text) })
	if passed > 0 {
		notice(cmd, "%d updates have the number 0: this key's earlier run took their places, in a part of the log that no node in reach has. They were not published again", passed)
	}
	if err == nil && unconfirmed {
		err = errors.New("the post cannot tell whether the updates numbered 0 are those of the earlier run; if they are new, publish them under a new key")
	}
	if err != nil {
		return err
	}
	if err = printErr; err != nil && inputErr() == nil {
		return fmt.Errorf("every update is published, but not every number was printed: %w", err)
	}
	if errors.Is(inputErr(), errUnfinished) && p.key != "" {
		notice(cmd, "%v", inputErr())
		return nil
	}
	return inputErr()
}

// checkAddress fails if no node answers, unless the user has said how long to wait. A wrong address should not cost a minute that nobody asked for.
func checkAddress(cmd *cobra.Command, nodes client.Nodes) error {
	if cmd.Flags().Changed("patience") {
		return nil
	}
	var err error
	if len(nodes) == 1 {
		_, err = nodes[0].Status(cmd.Context())
	} else if survey, refusal := nodes.Survey(cmd.Context()); refusal != nil || survey.Node == nil {
		err = cmp.Or(refusal, errors.Join(survey.Failures...))
	}
	if errors.Is(err, client.ErrBusy) {
		return nil
	}
	return err
}

// afterCutLine gives the name under which the input goes on, if an earlier run's input ended part way through this line.
// Every later run comes to the same name.
func (p *publishing) afterCutLine(cmd *cobra.Command, nodes client.Nodes, counter uint64, line []byte, last uint64) string {
	if len(cmd.Flags().Args())+len(p.files) > 0 {
		return ""
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), time.Minute)
	defer cancel()
	wasCut := false
	_ = nodes.Current().Subscribe(ctx, tidecast.Cursor{Seq: last - 1}, func(updates []tidecast.Update) error { // if it fails, the refusal stands
		wasCut = len(updates[0].Body) > 0 && len(updates[0].Body) < len(line) && bytes.HasPrefix(line, updates[0].Body)
		return errCounted
	})
	if !wasCut {
		return ""
	}
	notice(cmd, "update %d is only the start of a line that was then unfinished; the whole line follows it", last)
	p.series = follow.AfterCutLine(cmp.Or(p.series, p.name), counter)
	return p.series
}

// explain adds to an error what was published, and how to go on without publishing it twice.
func (p *publishing) explain(err error) error {
	accepted := p.accepted.Load()
	if err == nil || accepted == 0 && !p.doubt.Load() {
		return err
	}
	if accepted > 0 {
		err = fmt.Errorf("%w; accepted so far: %d", err, accepted)
	}
	if p.key != "" {
		return fmt.Errorf("%w; the same --key with the same input publishes nothing twice", err)
	}
	return fmt.Errorf("%w; to publish nothing twice, run it again with --key %s", err, p.name)
}

// updates reads files up front, so that one bad file stops all of them.
func (o *publishOptions) updates(cmd *cobra.Command, args []string) (iter.Seq2[[]byte, error], error) {
	switch {
	case len(args) > 0 && len(o.files) > 0:
		return nil, errors.New("give updates as arguments or with --file, not both")
	case len(args)+len(o.files) > 0 && o.base64:
		return nil, errors.New("--base64 is for lines on standard input")
	case slices.Contains(args, ""):
		return nil, errors.New("an argument, which is an update, is empty")
	case slices.Contains(args, "-"):
		return nil, errors.New("to read standard input, give no arguments for its lines or --file - for all of it")
	case o.labelling.Removes:
		args = []string{""}
	case len(args)+len(o.files) == 0:
		return apiwire.ReadBodies(&wholeLines{ctx: cmd.Context(), source: cmd.InOrStdin()}, o.format()), nil
	}
	var bodies [][]byte
	for _, arg := range args {
		bodies = append(bodies, []byte(arg))
	}
	for _, path := range o.files {
		body, err := readUpdateFile(cmd.InOrStdin(), path)
		if err != nil {
			return nil, err
		}
		bodies = append(bodies, body)
	}
	return func(yield func([]byte, error) bool) {
		for _, body := range bodies {
			if !yield(body, nil) {
				return
			}
		}
	}, nil
}

func (o *publishOptions) format() apiwire.Format {
	if o.base64 {
		return apiwire.Base64
	}
	return apiwire.Lines
}

func readUpdateFile(source io.Reader, path string) ([]byte, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer func() { _ = file.Close() }()
		source = file
	}
	body, err := io.ReadAll(io.LimitReader(source, tidecast.MaxUpdate+1))
	if len(body) > tidecast.MaxUpdate {
		return nil, fmt.Errorf("%s is %w", path, apiwire.ErrTooLong)
	}
	if err == nil && len(body) == 0 {
		return nil, fmt.Errorf("%s, which is an update, is empty", path)
	}
	return body, err
}

// hintAtHyphens is for a command whose argument, such as a negative number, may look like a flag.
func hintAtHyphens(cmd *cobra.Command, argument string) {
	cmd.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		if errors.As(err, new(*pflag.InvalidValueError)) {
			return err
		}
		return fmt.Errorf("%w (put -- before %s that starts with a hyphen)", err, argument)
	})
}
