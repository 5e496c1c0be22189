package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/mqtt"
)

func newMQTTCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mqtt --topic TOPIC",
		Short: "Publish a broker's messages with their topics",
		Long: `Subscribe to an MQTT 5 broker, and publish each message as {"topic":…,"json":…}, or with "text" or "base64".
Run one bridge for a broker, best on the broker's machine, and name the post and its spares with --node.
A message is saved in the --state folder, and acknowledged once the mesh has accepted it. On the broker's machine, a long
backlog is acknowledged from the folder. While the mesh is behind, urgent topics go first and the others take turns.
The broker's password is read from $TIDECAST_MQTT_PASSWORD.`,
		Example: "  tidecast bridge mqtt --node 10.0.0.1,10.0.0.2 --topic 'gauges/#' --urgent-topic 'orders/#'",
	}
	m := mqtt.Options{Password: os.Getenv("TIDECAST_MQTT_PASSWORD")}
	flags := cmd.Flags()
	flags.StringVar(&m.Broker, "broker", "127.0.0.1:1883", "the broker's `host[:port]`, or mqtts://host[:port] for TLS")
	flags.StringArrayVar(&m.Topics, "topic", nil, "a `topic`, in which + and # are wildcards; repeat for more")
	flags.StringArrayVar(&m.UrgentTopics, "urgent-topic", nil, "a `topic` whose messages go ahead of all others; repeat for more")
	flags.StringVar(&m.User, "user", "", "the broker's user `name`")
	flags.StringVar(&m.Session, "session", "", "the client `id` under which the broker keeps messages (default: the folder's, or a new one)")
	flags.BoolVar(&m.EndsSession, "end-session", false, "publish what waits, have the broker forget the session, and stop")
	return asPublishingBridge(cmd, func(ctx context.Context, b *bridge.Bridge) error { return mqtt.Run(ctx, b, m) })
}
