package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
)

func newBridgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bridge",
		Short: "Feed the stream from MQTT or Cursor on Target, or serve it to a TAK client",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newMQTTCommand(), newCoTInCommand(), newCoTOutCommand())
	return cmd
}

// asBridge has a command run until it is interrupted, which is no error.
func asBridge(cmd *cobra.Command, run func(context.Context, *bridge.Bridge) error) *cobra.Command {
	cmd.Args = arguments(0, 0)
	return asClient(cmd, func(node *client.Client, _ []string) error {
		err := run(cmd.Context(), &bridge.Bridge{Node: node, Notice: func(text string) { notice(cmd, "%s", text) }})
		if errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	})
}

func newMQTTCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mqtt --topic TOPIC",
		Short: "On the post, publish a broker's messages with their topics",
		Long: `Subscribe to an MQTT 5 broker, and publish each message as {"topic":…,"json":…}, or with "text" or "base64".
A message is acknowledged only once the mesh has accepted it. It may come twice if this bridge is killed, or loses
the broker, in between. The broker's password is read from $TIDECAST_MQTT_PASSWORD.`,
		Example: "  tidecast bridge mqtt --broker 10.0.0.5 --topic 'gauges/#'",
	}
	m := bridge.MQTT{Password: os.Getenv("TIDECAST_MQTT_PASSWORD")}
	flags := cmd.Flags()
	flags.StringVar(&m.Broker, "broker", "127.0.0.1:1883", "the broker's `host[:port]`, or mqtts://host[:port] for TLS")
	flags.StringArrayVar(&m.Topics, "topic", nil, "a `topic`, in which + and # are wildcards; repeat for more")
	flags.StringVar(&m.User, "user", "", "the broker's user `name`")
	flags.StringVar(&m.Session, "session", "", "the client `id` under which the broker keeps messages (default from the site and the topics)")
	return asBridge(cmd, func(ctx context.Context, b *bridge.Bridge) error { return b.FromMQTT(ctx, m) })
}

func newCoTInCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cot-in",
		Short: "On the post, publish Cursor on Target events from TCP and UDP",
		Long: `Take Cursor on Target events as XML, over TCP and UDP on one port, and publish each as one update.
CoT has no password: whoever can reach the address can publish.`,
		Example: "  tidecast bridge cot-in --listen 10.0.0.1:8087",
	}
	address := cmd.Flags().String("listen", "127.0.0.1:8087", "the `host:port` for TCP and UDP")
	return asBridge(cmd, func(ctx context.Context, b *bridge.Bridge) error {
		streams, err := listenTCP(*address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		datagrams, err := net.ListenUDP("udp", (*net.UDPAddr)(streams.Addr().(*net.TCPAddr)))
		if err != nil {
			return errors.Join(fmt.Errorf("--listen: %w", err), streams.Close())
		}
		notice(cmd, "taking events over TCP and UDP at %v", streams.Addr())
		return b.FromCoT(ctx, streams, datagrams)
	})
}

func newCoTOutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cot-out",
		Short: "On a tablet, serve the stream's Cursor on Target events to a TAK client",
		Long: `Act as a TAK streaming server on loopback, over plain TCP. A client that connects gets the latest
unexpired event for each uid, and then every new one.`,
	}
	port := cmd.Flags().Uint16("port", 8088, "the loopback `port`")
	return asBridge(cmd, func(ctx context.Context, b *bridge.Bridge) error {
		listener, err := listenTCP("127.0.0.1:" + strconv.Itoa(int(*port)))
		if err != nil {
			return fmt.Errorf("--port: %w", err)
		}
		notice(cmd, "serving TAK clients at %v", listener.Addr())
		return b.ToCoT(ctx, listener)
	})
}

func listenTCP(address string) (*net.TCPListener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	return net.ListenTCP("tcp", resolved)
}
