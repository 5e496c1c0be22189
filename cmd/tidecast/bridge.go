package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"os/user"
	"path/filepath"

	"github.com/spf13/cobra"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/cotin"
	"tidecast/internal/api/bridge/cotout"
	"tidecast/internal/api/bridge/takcert"
	"tidecast/internal/api/client"
	"tidecast/internal/base/rebind"
)

func newBridgeCommand() *cobra.Command {
	return newParentCommand("bridge", "Feed the stream from MQTT or Cursor on Target, or serve it to a TAK client",
		newMQTTCommand(), newCoTInCommand(), newCoTOutCommand())
}

// asBridge has a command run until it is interrupted, which is no error.
func asBridge(cmd *cobra.Command, run func(context.Context, *bridge.Bridge) error) *cobra.Command {
	cmd.Args = arguments(0, 0)
	return asClientOfAll(cmd, func(nodes client.Nodes, _ []string) error {
		err := run(cmd.Context(), &bridge.Bridge{Node: nodes[0], Spares: nodes[1:], Notice: func(text string) { notice(cmd, "%s", text) }})
		if errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	})
}

// asPublishingBridge is asBridge with the flags of one that publishes.
func asPublishingBridge(cmd *cobra.Command, run func(context.Context, *bridge.Bridge) error) *cobra.Command {
	state := cmd.Flags().String("state", "", "keep what waits for the mesh in this `folder` (default ~/.local/state/tidecast)")
	spares := cmd.Flags().StringArray("spare", nil, "a spare post's HTTP `host[:port]`, as if it were added to --node; repeat for more")
	return asBridge(cmd, func(ctx context.Context, b *bridge.Bridge) (err error) {
		for _, typed := range *spares {
			address, err := nodeAddress(typed)
			if err != nil {
				return fmt.Errorf("--spare is written as --node is: %w", err)
			}
			b.Spares = append(b.Spares, b.Node.At(address))
		}
		if b.StateDir, err = stateDir(*state); err != nil {
			return err
		}
		return run(ctx, b)
	})
}

// stateDir follows the XDG rules if no folder is named. A service may have no $HOME.
func stateDir(named string) (string, error) {
	if named != "" {
		return named, nil
	} else if dir := os.Getenv("XDG_STATE_HOME"); dir != "" {
		return filepath.Join(dir, "tidecast"), nil
	}
	home := os.Getenv("HOME")
	if home == "" {
		self, err := user.Current()
		if err != nil {
			return "", fmt.Errorf("name a folder with --state: %w", err)
		}
		home = self.HomeDir
	}
	return filepath.Join(home, ".local", "state", "tidecast"), nil
}

func newCoTInCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cot-in",
		Short: "On the post, publish Cursor on Target events from TCP, UDP and multicast",
		Long: `Take Cursor on Target events, and publish each as one update. Emergencies and chat go first. While the mesh
is behind, a unit's newer position replaces one that is still waiting.
CoT has no password: whoever can reach the address can publish.`,
		Example: "  tidecast bridge cot-in --listen 10.0.0.1:8087 --listen 239.2.3.1:6969",
	}
	addresses := cmd.Flags().StringArray("listen", []string{"127.0.0.1:8087"}, "a `host:port` for TCP and UDP, or a multicast group's; repeat for more")
	networks := cmd.Flags().StringArray("interface", nil, "join groups only on the network interface of this `name`; repeat for more")
	return asPublishingBridge(cmd, func(ctx context.Context, b *bridge.Bridge) error {
		var ports []*cotin.Port
		for _, address := range *addresses {
			port, err := cotin.Listen(address, *networks)
			if err != nil {
				return fmt.Errorf("--listen %s: %w", address, err)
			}
			defer port.Close()
			ports = append(ports, port)
		}
		return cotin.Run(ctx, b, ports)
	})
}

func newCoTOutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cot-out",
		Short: "On a tablet, connect a TAK client to the mesh, both ways",
		Long: `Act as a TAK streaming server on loopback. A client that connects gets the latest
event for each uid, less stale positions, and then every new one. Orders come as chat, and GeoJSON as markers. The client's own position, chat,
markers and alerts are sent as this tablet's reports.
With a token it serves only by TLS, to a client that has imported ` + takcert.PackageName + ` from the --state folder. Otherwise it serves plain TCP.`,
	}
	port := cmd.Flags().Uint16("port", 8088, "the loopback `port`")
	state := cmd.Flags().String("state", "", "note what has been served, and what waits for the node, in this `folder` (default ~/.local/state/tidecast)")
	locked := cmd.Flags().Bool("lock", true, "with a token, keep out any client that lacks ATAK's certificate")
	return asBridge(cmd, func(ctx context.Context, b *bridge.Bridge) (err error) {
		if *locked && cmd.Flags().Changed("lock") && !b.Node.HasToken() {
			return errors.New("--lock needs the node to have a token, or other programs could read the node itself: give it with --token-file")
		}
		*locked = *locked && b.Node.HasToken()
		if b.StateDir, err = stateDir(*state); err != nil && *locked {
			return err
		} else if err != nil {
			notice(cmd, "%v", err) // it serves without one
		}
		listener, err := rebind.Patiently(func() (*net.TCPListener, error) {
			return net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(*port)})
		})
		if err != nil {
			return fmt.Errorf("--port: %w", err)
		}
		var lock *tls.Config
		if *locked {
			if lock, err = takcert.Prepare(b.StateDir, listener.Addr().(*net.TCPAddr).Port); err != nil {
				return errors.Join(fmt.Errorf("ATAK's certificate cannot be kept in the --state folder: %w", err), listener.Close())
			}
			notice(cmd, "locked: import %s into ATAK", b.PathOf(takcert.PackageName))
		}
		notice(cmd, "serving TAK clients at %v", listener.Addr())
		return cotout.Run(ctx, b, listener, lock)
	})
}
