package bridge

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"tidecast"
)

const (
	// mqttWindow is the most messages that the broker may have sent unacknowledged, and so the most that can repeat.
	mqttWindow  = 512
	sessionLife = 7 * 24 * time.Hour
	keepAlive   = 15 * time.Second
	ackGap      = 10 * time.Millisecond
	maxTopics   = 100
	// maxMQTTText is what the protocol allows a topic, a name or a password.
	maxMQTTText = 1<<16 - 1
	// retainedOnlyIfNew keeps a reconnection from publishing retained messages again.
	retainedOnlyIfNew = 1
)

// MQTT names a broker, and what to take from it.
type MQTT struct {
	Broker         string // host[:port], or an mqtt:// or mqtts:// address
	Topics         []string
	User, Password string
	// Session is the client id. The default follows from the site and the topics, so that a spare post takes the session over.
	Session string
}

// refusal is a broker's answer that no retry can change.
type refusal struct{ error }

// FromMQTT publishes a broker's messages until ctx ends, and acknowledges each once the mesh has accepted it.
func (b *Bridge) FromMQTT(ctx context.Context, m MQTT) error {
	dial, err := brokerDialer(m.Broker)
	if err = cmp.Or(err, m.check()); err != nil {
		return err
	}
	status, err := b.status(ctx)
	if err != nil {
		return err
	}
	m.Topics = slices.Compact(slices.Sorted(slices.Values(m.Topics)))
	hash := sha256.Sum256(fmt.Appendf(nil, "%v %q", status.Site, m.Topics))
	m.Session = cmp.Or(m.Session, fmt.Sprintf("tidecast%x", hash[:7]))
	return b.publish(ctx, func(ctx context.Context, f *feed) error {
		for {
			connection, err := dial(ctx)
			if err == nil {
				err = b.takeMessages(ctx, m, connection, f)
			}
			if errors.As(err, new(refusal)) {
				return err
			}
			if !pause(ctx, retryGap) {
				return nil
			}
			b.say("the broker at %s: %v; retrying", m.Broker, err)
		}
	})
}

func (m MQTT) check() error {
	if len(m.Topics) == 0 || len(m.Topics) > maxTopics {
		return fmt.Errorf("give 1 to %d topics, such as --topic 'gauges/#'", maxTopics)
	}
	for _, topic := range m.Topics {
		levels := strings.Split(topic, "/")
		for i, level := range levels {
			if topic == "" || strings.ContainsAny(level, "+#") && level != "+" && (level != "#" || i < len(levels)-1) {
				return fmt.Errorf("%.100q is not a topic: + stands for one whole level, and a last # for the rest", topic)
			}
		}
	}
	if slices.ContainsFunc(append([]string{m.User, m.Password, m.Session}, m.Topics...), func(text string) bool { return len(text) > maxMQTTText }) {
		return fmt.Errorf("a topic, user, password or session is at most %d bytes", maxMQTTText)
	}
	return nil
}

func brokerDialer(broker string) (func(context.Context) (net.Conn, error), error) {
	if !strings.Contains(broker, "://") {
		broker = "mqtt://" + broker
	}
	address, err := url.Parse(broker)
	if err != nil || address.Hostname() == "" || address.User != nil || len(address.Path) > 1 || address.Scheme != "mqtt" && address.Scheme != "mqtts" {
		return nil, errors.New("the broker must be host[:port], or mqtts://host[:port] for TLS, with no user or topic in it")
	}
	plain := &net.Dialer{Timeout: keepAlive}
	dial, port := plain.DialContext, "1883"
	if address.Scheme == "mqtts" {
		dial, port = (&tls.Dialer{NetDialer: plain}).DialContext, "8883"
	}
	return func(ctx context.Context) (net.Conn, error) {
		return dial(ctx, "tcp", net.JoinHostPort(address.Hostname(), cmp.Or(address.Port(), port)))
	}, nil
}

// takeMessages uses one connection until it breaks or ctx ends.
func (b *Bridge) takeMessages(ctx context.Context, m MQTT, connection net.Conn, f *feed) error {
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	var taking sync.Mutex
	broker := paho.NewClient(paho.ClientConfig{
		Conn: packets.NewThreadSafeConn(connection), EnableManualAcknowledgment: true, SendAcksInterval: ackGap,
		OnClientError:      hangUp,
		OnServerDisconnect: func(d *paho.Disconnect) { hangUp(errors.New(d.Packet().Reason())) },
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(r paho.PublishReceived) (bool, error) {
			taking.Lock()
			defer taking.Unlock()
			if ctx.Err() == nil { // else the broker keeps it for the next connection
				b.takeMessage(r, f)
			}
			return true, nil
		}},
	})
	answer, err := broker.Connect(ctx, &paho.Connect{
		ClientID: m.Session, KeepAlive: uint16(keepAlive.Seconds()),
		Username: m.User, UsernameFlag: m.User != "", Password: []byte(m.Password), PasswordFlag: m.Password != "",
		Properties: &paho.ConnectProperties{SessionExpiryInterval: new(uint32(sessionLife.Seconds())), ReceiveMaximum: new(uint16(mqttWindow))},
	})
	if answer != nil && slices.Contains([]byte{packets.ConnackBadUsernameOrPassword, packets.ConnackNotAuthorized}, answer.ReasonCode) {
		return refusal{errors.New("the broker refused this user and password")}
	} else if err != nil {
		return fmt.Errorf("%w (it must speak MQTT 5)", err)
	}
	if err := subscribe(ctx, broker, m.Topics); err != nil {
		hangUp(err)
	} else if answer.SessionPresent {
		b.Notice("subscribed, and resumed session " + m.Session)
	} else {
		b.Notice("subscribed in a new session, " + m.Session + ": the broker has kept no earlier messages for it")
	}
	<-ctx.Done()
	taking.Lock()
	taking.Unlock() //nolint:staticcheck // it waits for the last message to be offered
	f.settle()
	time.Sleep(5 * ackGap)
	_ = broker.Disconnect(&paho.Disconnect{}) // the session is kept either way
	return context.Cause(ctx)
}

func subscribe(ctx context.Context, broker *paho.Client, topics []string) error {
	var request paho.Subscribe
	for _, topic := range topics {
		request.Subscriptions = append(request.Subscriptions, paho.SubscribeOptions{Topic: topic, QoS: 1, RetainHandling: retainedOnlyIfNew})
	}
	answer, err := broker.Subscribe(ctx, &request)
	if answer != nil {
		if i := slices.IndexFunc(answer.Reasons, func(granted byte) bool { return granted != 1 }); i >= 0 && i < len(topics) {
			return refusal{fmt.Errorf("the broker will not give %q at QoS 1: %s", topics[i], answer.Packet().Reason(i))}
		}
	}
	return err
}

func (b *Bridge) takeMessage(r paho.PublishReceived, f *feed) {
	acknowledge := func() { _ = r.Client.Ack(r.Packet) } // on a connection that has broken, the message comes again
	if r.Packet.QoS == 0 {
		b.say("%.100q is sent at QoS 0, which the broker does not keep while this bridge is away; send it at QoS 1", r.Packet.Topic)
	}
	if body := envelope(r.Packet.Topic, r.Packet.Payload); len(body) <= tidecast.MaxUpdate {
		f.offer(body, acknowledge)
		return
	}
	b.Notice(fmt.Sprintf("left out a message of %d bytes on %.100q: with its topic, an update is at most %d", len(r.Packet.Payload), r.Packet.Topic, tidecast.MaxUpdate))
	acknowledge()
}

// envelope is a message as an update. Its payload can be had back byte for byte.
func envelope(topic string, payload []byte) []byte {
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	encoder.SetEscapeHTML(false)
	add := func(before string, value any) {
		body.WriteString(before)
		_ = encoder.Encode(value) // text and bytes always encode
		body.Truncate(body.Len() - len("\n"))
	}
	add(`{"topic":`, topic)
	switch {
	case !utf8.Valid(payload):
		add(`,"base64":`, payload)
	case bytes.HasPrefix(bytes.TrimSpace(payload), []byte("{")) && json.Valid(payload):
		body.WriteString(`,"json":`)
		body.Write(payload)
	default:
		add(`,"text":`, string(payload))
	}
	return append(body.Bytes(), '}')
}
