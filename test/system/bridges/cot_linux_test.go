package bridges

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/base/cot"
	"tidecast/internal/testkit/longtest"
)

func event(uid, kind string, life time.Duration, detail string) string {
	const layout = "2006-01-02T15:04:05.000Z"
	now := time.Now().UTC()
	return fmt.Sprintf(`<event version="2.0" uid="%s" type="%s" how="m-g" time="%s" start="%[3]s" stale="%s">`+
		`<point lat="51.5" lon="-2.6" hae="0" ce="9" le="9"/><detail>%s</detail></event>`, uid, kind, now.Format(layout), now.Add(life).Format(layout), detail)
}

func marker(n int) string { return event(fmt.Sprint("marker-", n), "a-f-G", time.Hour, "") }

func dial(t *testing.T, network, address string) net.Conn {
	t.Helper()
	connection, err := net.Dial(network, address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func write(t *testing.T, connection net.Conn, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if _, err := io.WriteString(connection, text); err != nil {
			t.Fatal(err)
		}
	}
}

// awaitPong returns once the bridge has read all that was written to the connection.
func awaitPong(t *testing.T, connection net.Conn) {
	t.Helper()
	write(t, connection, event("me-ping", "t-x-c-t", time.Minute, ""))
	_ = connection.SetReadDeadline(time.Now().Add(patience))
	for e, err := range cot.Read(connection) {
		if err == nil && e.Type == "t-x-c-t-r" {
			return
		}
	}
	t.Fatal("the ping was not answered")
}

func (r *row) cotIn(flags ...string) (bridge *process, address string) {
	address = newAddress()
	bridge = r.bridge("cot-in", append([]string{"--listen", address}, flags...)...)
	bridge.await("taking events")
	return bridge, address
}

func markersIn(stream *output) []int { return numbersIn(stream.String(), `uid="marker-(\d+)"`) }

func expectMarkersOnce(t *testing.T, stream *output, count int) {
	t.Helper()
	for came := 0; came < count; { // so only a stream that is stuck fails, and no slow reader
		before := came
		eventually(t, fmt.Sprint(count, " markers, after ", came), func() bool {
			came = len(slices.Compact(slices.Sorted(slices.Values(markersIn(stream)))))
			return came > before
		})
	}
	if got := len(markersIn(stream)); got != count {
		t.Errorf("%d markers came as %d", count, got)
	}
}

func TestWhatIsReadInAnOutageOutlastsRestarts(t *testing.T) {
	longtest.Only(t)
	begin(t)
	r := startRow(t)
	stream := r.follow()
	bridge, address := r.cotIn()
	back := r.without(1)
	const connections = 7000
	for n := 1; n <= connections; n++ {
		connection := dial(t, "tcp", address)
		write(t, connection, marker(n))
		_ = connection.Close()
	}
	bridge.stop(syscall.SIGTERM)
	bridge.await("stopped with 7000 ")

	// With no node to ask, the next run does not even know its site.
	postBack := r.without(0)
	bridge = bridge.again()
	bridge.await("taking events")
	sender := dial(t, "tcp", address)
	// One write of the spool is complete once the next has begun.
	for _, uid := range []string{fmt.Sprint("marker-", connections+1), "the-next"} {
		write(t, sender, event(uid, "a-f-G", time.Hour, ""))
		eventually(t, "the event on disk", func() bool {
			spools, _ := filepath.Glob(filepath.Join(r.state, "*.spool"))
			return slices.ContainsFunc(spools, func(path string) bool {
				saved, _ := os.ReadFile(path)
				return strings.Contains(string(saved), uid)
			})
		})
	}
	bridge.stop(syscall.SIGKILL)
	bridge.again()
	postBack()
	back()
	expectMarkersOnce(t, stream, connections+1)
}

func TestOneBridgeFinishesWhatTwoBegan(t *testing.T) {
	longtest.Only(t)
	begin(t)
	r := startRow(t)
	stream, back := r.follow(), r.without(1)
	var bridges []*process
	for n := 1; n <= 2; n++ {
		bridge, address := r.cotIn()
		write(t, dial(t, "udp", address), marker(n))
		bridge.await("retrying, with 1 waiting")
		bridges = append(bridges, bridge)
	}
	bridges[0].stop(syscall.SIGKILL)
	bridges[1].stop(syscall.SIGKILL)
	back()
	r.cotIn()
	expectMarkersOnce(t, stream, 2)
}

func TestEventsFollowThePostToASpare(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for _, told := range []bool{true, false} {
		t.Run(fmt.Sprint("told of the spare: ", told), func(t *testing.T) {
			t.Parallel()
			r := newRow(t)
			run(t, r.program, "site", "spare", "--dir", r.site, "tablet-2")
			stream, flags := r.start(nil).follow(), []string(nil)
			if told {
				flags = []string{"--spare", r.http[2]}
			}
			bridge, address := r.cotIn(flags...)
			back, sender := r.without(1), dial(t, "tcp", address)
			for n := 1; n <= 1000; n++ {
				write(t, sender, marker(n))
			}
			awaitPong(t, sender)
			r.nodes[0].signal(syscall.SIGSTOP)
			back()
			run(t, r.program, "promote", "--node", r.http[2])
			r.nodes[0].signal(syscall.SIGCONT)
			if !told {
				bridge.await("not the post. Keeping 1000 events")
				_ = sender.Close()
				bridge.stop(syscall.SIGTERM)
				r.cotIn("--node", r.http[2])
			}
			expectMarkersOnce(t, stream, 1000)
		})
	}
}

func TestEveryDatagramArrivesOrIsCounted(t *testing.T) {
	longtest.Only(t)
	begin(t)
	r := startRow(t)
	stream := r.follow()
	bridge, address := r.cotIn()
	back, sender := r.without(1), dial(t, "udp", address)
	const datagrams = 20_000
	for n := 1; n <= datagrams; n++ {
		if n == datagrams/2 {
			bridge.signal(syscall.SIGSTOP) // so that the socket overflows
		}
		write(t, sender, event(fmt.Sprint("marker-", n), "a-f-G", time.Hour, strings.Repeat(" ", n/(datagrams/2)*4000)))
	}
	bridge.signal(syscall.SIGCONT)
	bridge.await("lost datagrams")
	back()
	eventually(t, "the first datagram", func() bool { return len(markersIn(stream)) > 0 })
	bridge.stop(syscall.SIGTERM)
	bridge.again()
	lost, _ := strconv.Atoi(bridge.await(`(?s).*lost datagrams[^(]*\((\d+) so far`))
	expectMarkersOnce(t, stream, datagrams-lost)
}

func TestABacklogLargerThanMemoryWaitsOnDiskAndAnEmergencyPassesIt(t *testing.T) {
	longtest.Only(t)
	begin(t)
	r := startRow(t)
	stream := r.follow()
	_, address := r.cotIn()
	back, sender := r.without(1), dial(t, "tcp", address)
	const drawings = 2400
	for n := range drawings {
		write(t, sender, event(fmt.Sprint("marker-", n), "u-d-f", time.Hour, strings.Repeat(" ", 60_000)))
	}
	write(t, sender, event("boat-7-9-1-1", "b-a-o-tbl", 10*time.Second, `<emergency type="911 Alert"/>`))
	awaitPong(t, sender)
	back()
	r.await(3, "every event", func(s tidecast.Status) bool { return s.Delivered > drawings })
	expectMarkersOnce(t, stream, drawings)
	if before, _, came := strings.Cut(stream.String(), "911 Alert"); !came || strings.Count(before, "\n") > drawings/2 {
		t.Errorf("the emergency came behind %d of %d", strings.Count(before, "\n"), drawings)
	}
}

func TestAFullBridgeAnswersPingsTakesEmergenciesAndCountsTheRest(t *testing.T) {
	longtest.Only(t)
	begin(t)
	r := startRow(t)
	if err := syscall.Mount("tmpfs", r.state, "tmpfs", 0, "size=4m"); err != nil {
		t.Skip("no small disk can be mounted: ", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(r.state, syscall.MNT_DETACH) })
	stream := r.follow()
	bridge, address := r.cotIn()
	back, sender := r.without(1), dial(t, "tcp", address)
	r.await(0, "the post to refuse", func(s tidecast.Status) bool { return !s.Accepting })
	const drawings = 2400
	go func() {
		for n := range drawings {
			_, _ = io.WriteString(sender, event(fmt.Sprint("marker-", n), "u-d-f", time.Hour, strings.Repeat(" ", 60_000))) // what is missing fails the test
		}
	}()
	bridge.await("senders must wait")
	bridge.await("cannot write")
	write(t, dial(t, "udp", address), event("datagram", "u-d-f", time.Hour, ""))
	bridge.await(`lost event "datagram"`)
	other := dial(t, "tcp", address)
	write(t, other, event("boat-7-9-1-1", "b-a-o-tbl", 10*time.Second, `<emergency type="911 Alert"/>`))
	awaitPong(t, other)
	back()
	r.await(3, "every event", func(s tidecast.Status) bool { return s.Delivered > drawings })
	expectMarkersOnce(t, stream, drawings)
	if before, _, came := strings.Cut(stream.String(), "911 Alert"); !came || strings.Count(before, "\n") > drawings/2 {
		t.Errorf("the emergency came behind %d of %d", strings.Count(before, "\n"), drawings)
	}
}

func TestEmergenciesAndChatPassAndNewerPositionsReplaceOlder(t *testing.T) {
	longtest.Only(t)
	begin(t)
	r := startRow(t)
	stream := r.follow()
	bridge, address := r.cotIn()
	back, sender := r.without(1), dial(t, "tcp", address)
	const backlog, fixes = 3000, 50
	for n := 1; n <= backlog; n++ {
		write(t, sender, marker(n))
	}
	for fix := 1; fix <= fixes; fix++ {
		write(t, sender, event("boat-7", "a-f-G", time.Hour, fmt.Sprintf("<remarks>fix %d</remarks>", fix)))
	}
	write(t, sender, event("boat-7-9-1-1", "b-a-o-tbl", 10*time.Second, `<emergency type="911 Alert"/>`),
		event("GeoChat.1", "b-t-f", time.Hour, `<__chat id="All Chat Rooms"/><remarks>leave now</remarks>`))
	awaitPong(t, sender)
	r.await(0, "the post to hear of the wait", func(s tidecast.Status) bool { return s.PostWait >= 2 })
	back()
	expectMarkersOnce(t, stream, backlog)
	for _, text := range []string{"911 Alert", "leave now"} {
		if before, _, _ := strings.Cut(stream.String(), text); strings.Count(before, "\n") > backlog/2 {
			t.Errorf("%q came behind %d of %d", text, strings.Count(before, "\n"), backlog)
		}
	}
	eventually(t, "the last fix", func() bool { return strings.Contains(stream.String(), fmt.Sprint("fix ", fixes)) })
	bridge.stop(syscall.SIGTERM)
	bridge.await(fmt.Sprintf(`replaced a waiting position.*\(%d so far`, fixes-1))
	if got := numbersIn(stream.String(), `fix (\d+)`); len(got) != 1 {
		t.Errorf("these fixes came: %v", got)
	}
}

func TestAGroupIsJoinedAndNoOtherAddressIsOpened(t *testing.T) {
	begin(t)
	r := startRow(t)
	stream := r.follow()
	bridge := r.bridge("cot-in", "--listen", "239.2.3.1:6969")
	bridge.await("joined 239.2.3.1 on ")
	// A network that comes later is joined too.
	run(t, "ip", "link", "add", "radio", "type", "veth", "peer", "name", "radio-far")
	defer run(t, "ip", "link", "delete", "radio")
	run(t, "ip", "address", "add", "10.9.9.1/24", "dev", "radio")
	run(t, "ip", "link", "set", "radio", "up")
	run(t, "ip", "link", "set", "radio-far", "up")
	run(t, "ip", "route", "add", "239.0.0.0/8", "dev", "radio")
	bridge.await(`joined 239.2.3.1 on .*radio(,|\n)`)

	if connection, err := net.Dial("tcp", "10.9.9.1:6969"); err == nil {
		t.Errorf("TCP is open: %v", connection.Close())
	}
	write(t, dial(t, "udp", "10.9.9.1:6969"), marker(2))
	write(t, dial(t, "udp", "127.0.0.1:6969"), marker(3))
	write(t, dial(t, "udp", "239.2.3.1:6969"), marker(1))
	eventually(t, "the group's event", func() bool { return slices.Contains(markersIn(stream), 1) })
	if got := markersIn(stream); slices.Max(got) > 1 {
		t.Errorf("events to other addresses were published: %v", got)
	}
}

// takClient is what a client of cot-out has been sent.
func (r *row) takClient(address string) (net.Conn, *output) {
	connection, got := dial(r.t, "tcp", address), new(output)
	go func() { _, _ = io.Copy(got, connection) }()
	return connection, got
}

func (r *row) cotOut() (bridge *process, address string) {
	address = newAddress()
	bridge = start(r.t, r.program, "bridge", "cot-out", "--state", r.state, "--node", r.far, "--port", portOf(address))
	bridge.await("serving")
	return bridge, address
}

func awaitText(t *testing.T, got *output, texts ...string) {
	t.Helper()
	for _, text := range texts {
		eventually(t, text, func() bool { return strings.Contains(got.String(), text) })
	}
}

func TestAfterAHealAClientGetsWhatStandsAndNoOldPositionAsLive(t *testing.T) {
	begin(t)
	r := startRow(t)
	_, in := r.cotIn()
	_, out := r.cotOut()
	sender := dial(t, "tcp", in)
	_, got := r.takClient(out)
	write(t, sender, event("tent", "b-m-p-s-m", time.Hour, ""))
	awaitText(t, got, `uid="tent"`)

	r.nodes[3].stop(syscall.SIGKILL)
	write(t, sender, event("gone-home", "a-f-G", time.Second, ""),
		event("boat-7-9-1-1", "b-a-o-tbl", time.Second, `<emergency type="911 Alert"/>`),
		event("d1", "t-x-d-d", time.Second, `<link uid="tent" relation="none" type="none"/><__forcedelete/>`))
	r.await(2, "the events", func(s tidecast.Status) bool { return s.Delivered >= 5 }) // a deletion is two
	time.Sleep(2 * time.Second)                                                        // they expire, and the bridge finds that its node has gone
	r.nodes[3].again()
	awaitText(t, got, "911 Alert", "__forcedelete")
	write(t, sender, marker(1))
	if awaitText(t, got, "marker-1"); strings.Contains(got.String(), "gone-home") {
		t.Error("a position that had expired was sent as if it were new")
	}
}

func TestAnSOSOutlastsADeadNodeAndAKilledBridgeAndItsCrewIsTold(t *testing.T) {
	longtest.Only(t)
	begin(t)
	r := startRow(t)
	bridge, out := r.cotOut()
	back := r.without(3)
	connection, got := r.takClient(out)
	write(t, connection, event("me", "a-f-G-U-C", time.Minute, `<contact callsign="Boat 7" endpoint="*:-1:stcp"/>`), marker(1), marker(2),
		event("me-9-1-1", "b-a-o-tbl", 10*time.Second, `<contact callsign="Boat 7-Alert"/><emergency type="911 Alert">Boat 7</emergency>`),
		event("GeoChat.me.1", "b-t-f", time.Hour, `<__chat id="All Chat Rooms"/><remarks>help</remarks>`))
	awaitText(t, got, "Your emergency alert has NOT YET left", "Your message has NOT YET left", "What you shared has NOT YET left")
	bridge.stop(syscall.SIGKILL)
	bridge.again().await("serving")
	connection, got = r.takClient(out)
	write(t, connection, marker(3), event("ping", "t-x-c-t", time.Minute, ""))
	awaitText(t, got, "t-x-c-t-r")
	back()
	stream := r.follow()
	awaitText(t, got, "Your emergency alert has reached the command post")
	awaitText(t, stream, ">help<", "me-9-1-1") // the post has accepted it, and this reader is at a far tablet
	if expectMarkersOnce(t, stream, 3); strings.Count(stream.String(), "me-9-1-1") != 1 {
		t.Errorf("the stream has %s", stream)
	}
}
