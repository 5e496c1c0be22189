package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tidecast"
	"tidecast/internal/api/calls"
	"tidecast/internal/api/httpapi"
	"tidecast/internal/host/logpipe"
	"tidecast/internal/host/remount"
	"tidecast/internal/host/threads"
)

const exitOnRemount = "exit-on-remount"

func newNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "node FOLDER",
		Short: "Run a node: the post or a tablet, as its folder says",
		Long: `Run a node from a folder that "tidecast site init" made, until it is interrupted.
Once it is ready it prints its name and addresses as one line of JSON.
It logs each change of its role, state, disk and warnings to standard error.`,
		Example: "  tidecast node site/post\n  tidecast node site/boat-7 --peer 10.0.0.1 --quota 20GB",
		Args:    arguments(1, 1),
	}
	var config tidecast.Config
	flags := cmd.Flags()
	flags.StringVar(&config.Listen, "listen", ":7379", "UDP `address` for the mesh")
	flags.StringSliceVar(&config.Peers, "peer", nil, "another node's UDP `host[:port]`; repeat for more")
	flags.BoolVar(&config.NoDiscovery, "no-discovery", false, "do not look for peers on the LAN")
	flags.IntVar(&config.MaxLinks, "max-links", 4, "most links to hold at once")
	flags.Float64Var(&config.MinRate, "min-rate", 0, "on the post, let tablets slower than this many `packets`/s fall behind")
	flags.BoolVar(&config.NoTakeover, "no-takeover", false, "on a spare or post, never take the role from another without \"tidecast promote\"")
	flags.BoolVar(&config.NoCompression, "no-compression", false, "on the post, send and store updates as they are")
	address := flags.String("http", httpapi.DefaultAddress, "`address` of the HTTP API; anywhere but loopback needs a token")
	pages := flags.StringSlice("allow-origin", nil, "let web pages from this `origin`, such as https://app.example, use the HTTP API; repeat for more")
	flags.Bool(exitOnRemount, false, "for a sandboxed service: exit once the folder's card is mounted again outside the sandbox")
	addQuotaFlag(cmd, &config.Quota)
	readToken, emulate := addTokenFlag(cmd), addEmulationFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if config.MaxLinks == 0 { // Config would take it for the default
			return errors.New("--max-links must be 1 or more")
		}
		token, err := readToken()
		if err != nil {
			return err
		}
		origins, err := httpapi.ParseOrigins(*pages...)
		if err != nil {
			return fmt.Errorf("--allow-origin: %w", err)
		}
		config.Dir = args[0]
		if err := emulate(&config); err != nil {
			return err
		}
		return runNode(cmd, config, *address, token, origins)
	}
	return cmd
}

func runNode(cmd *cobra.Command, config tidecast.Config, address, token string, origins []httpapi.Origin) (err error) {
	card := remount.CardOf(config.Dir)
	node, err := tidecast.Start(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	spareTheStateFromDoubling(node)
	server, err := httpapi.Listen(node, address, token, origins...)
	if err != nil {
		return fmt.Errorf("--http: %w", err)
	}
	server.Calls = calls.New(node).Standing
	status, _ := node.Status()
	if status.Role != "tablet" && config.Quota > 0 {
		notice(cmd, "--quota is ignored: a post or a spare keeps its whole log")
	} else if status.Role == "tablet" && config.MinRate > 0 {
		notice(cmd, "--min-rate is ignored on a tablet: give it to the post")
	} else if status.MinRateSet && status.MinRate != config.MinRate && cmd.Flags().Changed("min-rate") {
		notice(cmd, "--min-rate is overridden by `tidecast min-rate %v`, until `tidecast min-rate reset`", status.MinRate)
	}
	if status.Role == "tablet" && config.NoCompression {
		notice(cmd, "--no-compression is ignored on a tablet: give it to the post")
	}
	ready := map[string]string{"name": node.Name(), "udp": node.Addr().String(), "http": server.Addr()}
	signal.Ignore(syscall.SIGPIPE) // a reader of the output that has gone must not take the node with it
	if err := json.NewEncoder(logpipe.New(cmd.OutOrStdout())).Encode(ready); err != nil {
		notice(cmd, "the node is ready, and cannot print its addresses: %v", err)
	}
	threads.Fit()
	go node.LogChanges(cmd.Context(), slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
	group, ctx := errgroup.WithContext(cmd.Context())
	if watches, _ := cmd.Flags().GetBool(exitOnRemount); watches {
		group.Go(func() error { return card.Watch(ctx) })
	}
	group.Go(func() error { return server.Serve(ctx) })
	return group.Wait()
}
