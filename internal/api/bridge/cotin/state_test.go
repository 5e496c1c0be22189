package cotin

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/meshtest"
	"tidecast/internal/testkit/porttest"
)

// site is a post, and a bridge that has yet to start.
type site struct {
	t    *testing.T
	post *meshtest.Node
	node *client.Client
}

func newSite(t *testing.T) site {
	post := meshtest.Start(t, 3).Nodes[0]
	return site{t, post, client.New(post.HTTP, "")}
}

// startBridge returns once the bridge stamps what it hears.
func (s site) startBridge() (send func(...[]byte)) {
	port, err := Listen(porttest.Reserve(s.t), nil)
	if err != nil {
		s.t.Fatal(err)
	}
	b := &bridge.Bridge{Node: s.node, StateDir: s.t.TempDir(), Notice: func(string) {}}
	s.t.Cleanup(bridge.InBackground(meshtest.Context(s.t), func(ctx context.Context) { _ = Run(ctx, b, []*Port{port}) }))
	connection, err := net.Dial("tcp", port.streams.Addr().String())
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = connection.Close() })
	send = func(events ...[]byte) { _, _ = connection.Write(bytes.Join(events, nil)) }
	s.await("cot/probe", func(values []tidecast.Update) bool {
		send([]byte(worded("probe", "b-m-p", "", time.Now())))
		return len(values) > 0 && !values[0].Stamp.IsZero()
	})
	return send
}

// publish is as another bridge, or an earlier release, would.
func (s site) publish(subject string, stamp tidecast.Stamp, xml []byte) {
	label := tidecast.Labelling{Label: tidecast.Label{Subject: subject, Stamp: stamp}}
	if _, err := s.post.PublishBatch(meshtest.Context(s.t), tidecast.Batch{Bodies: [][]byte{xml}, Urgent: true, Label: label.Of}); err != nil {
		s.t.Fatal(err)
	}
}

func (s site) await(prefix string, isDone func([]tidecast.Update) bool) {
	s.t.Helper()
	for ctx := meshtest.Context(s.t); ; {
		state, err := s.node.State(ctx, prefix)
		if err == nil && isDone(state.Values) {
			return
		} else if !sleep.For(ctx, 20*time.Millisecond) {
			s.t.Fatalf("the state has %s", typesIn(state.Values))
		}
	}
}

func typesIn(values []tidecast.Update) string {
	var all []string
	for _, u := range values {
		e, _ := cot.Parse(u.Body)
		all = append(all, strings.TrimPrefix(u.Subject, "cot/")+":"+e.Type)
	}
	return strings.Join(all, " ")
}

func (s site) expect(uid, want string) {
	s.t.Helper()
	s.await("cot/"+uid, func(values []tidecast.Update) bool { return typesIn(values) == strings.ReplaceAll(want, "T", uid) })
}

func eventFor(uid, letter string) []byte {
	now := time.Now()
	switch kind, to, _ := strings.Cut(letter, ">"); kind {
	case "deletion":
		return cot.Deletion(now, cot.Event{UID: uid, Type: "none"})
	default:
		text := worded(uid, map[string]string{"alarm": "b-a-o-tbl", "breach": "b-a-g", "cancel": "b-a-o-can", "position": "a-f-G"}[kind], rand.Text(), now)
		return []byte(strings.Replace(text, "</detail>", `<marti><dest callsign="`+to+`"/></marti></detail>`, 1))
	}
}

func TestAnEndedAlarmLeavesTheState(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	cases := []struct{ storedUnder, heard, want string }{
		{"", "alarm deletion position", "T:a-f-G T/deleted:t-x-d-d"},
		{"", "alarm deletion alarm", "T:t-x-d-d T/alert:b-a-o-tbl T/deleted:t-x-d-d"},
		{"", "alarm>B deletion", "T:t-x-d-d T/deleted:t-x-d-d"},
		{"", "position alarm cancel", "T:a-f-G T/alert:b-a-o-can"},
		{"", "alarm breach", "T/alert:b-a-o-tbl T/breach:b-a-g"},
		{"", "alarm>B breach cancel", "T/alert:b-a-o-can"},
		{"", "alarm>A alarm>B cancel>A", "T/alert/to/A:b-a-o-can T/alert/to/B:b-a-o-tbl"},
		{"/alert", "deletion", "T:t-x-d-d T/deleted:t-x-d-d"},
		{" ", "cancel", "T/alert:b-a-o-can"}, // earlier releases stored alerts under the uid's own subject
		{" ", "position cancel", "T:a-f-G T/alert:b-a-o-can"},
	}
	for i, c := range cases {
		if uid := fmt.Sprint("u", i); c.storedUnder != "" {
			s.publish(strings.TrimSpace("cot/"+uid+c.storedUnder), tidecast.Stamp{}, eventFor(uid, "alarm"))
		}
	}
	send := s.startBridge()
	for i, c := range cases {
		for letter := range strings.FieldsSeq(c.heard) {
			send(eventFor(fmt.Sprint("u", i), letter))
		}
	}
	send(eventFor("last", "position"))
	s.expect("last", "T:a-f-G")
	for i, c := range cases {
		s.expect(fmt.Sprint("u", i), c.want)
	}
}

func TestAnAlarmThatWasPassedByItsDeletionLeavesTheState(t *testing.T) {
	t.Parallel()
	s, earlier := newSite(t), tidecast.StampAt(time.Now().Add(-time.Minute))
	s.startBridge()(eventFor("u", "deletion"), eventFor("u", "position"))
	s.expect("u", "T:a-f-G T/deleted:t-x-d-d")
	s.publish("cot/u/alert", earlier, eventFor("u", "alarm"))
	s.expect("u", "T:a-f-G T/deleted:t-x-d-d")
	s.publish("cot/u/alert", tidecast.StampAt(time.Now().Add(time.Minute)), eventFor("u", "alarm"))
	s.expect("u", "T:a-f-G T/alert:b-a-o-tbl T/deleted:t-x-d-d")
}

func TestALateAlarmCanBeDeletedWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	for i, stamp := range []tidecast.Stamp{{}, tidecast.StampAt(time.Now().Add(-time.Hour)), tidecast.StampAt(time.Now().Add(time.Hour))} {
		s.publish(fmt.Sprint("cot/u", i, "/alert"), stamp, cot.Stamp(eventFor(fmt.Sprint("u", i), "alarm"), time.Now().Add(time.Hour)))
	}
	send := s.startBridge()
	for _, uid := range []string{"u0", "u1", "u2"} {
		send(eventFor(uid, "deletion"))
		s.expect(uid, "T:t-x-d-d T/deleted:t-x-d-d")
	}
}

func TestARemovalHasItsEndsStampAndSparesAnAlarmThatCameAfterThat(t *testing.T) {
	k := &stateKeeper{stamper: newStamper()}
	k.take(tidecast.Event{Kind: tidecast.Reset})
	for i, v := range [][2]string{{"cot/u/breach", "breach"}, {"cot/u/deleted", "deletion"}, {"cot/u/alert", "alarm"}} {
		label := tidecast.Label{Subject: v[0], Stamp: tidecast.StampAt(time.Unix(int64(1+i), 0))}
		k.take(tidecast.Event{Kind: tidecast.Value, Update: tidecast.Update{Cursor: tidecast.Cursor{Seq: uint64(3 - i)}, Label: label, Body: eventFor("u", v[1])}})
	}
	k.take(tidecast.Event{Kind: tidecast.Exact})
	if got := k.removals(); !slices.Equal(got, []tidecast.Label{{Subject: "cot/u/breach", Removes: true, Stamp: tidecast.StampAt(time.Unix(2, 0))}}) {
		t.Errorf("it removes %+v", got)
	}
}

func TestAnAlarmThatComesAfterADeletionStandsUntilTheNext(t *testing.T) {
	now := time.Now()
	for name, alarm := range map[string][]byte{"held in its bridge": cot.Stamp(eventFor("u", "alarm"), now.Add(-time.Minute)), "not from a bridge": eventFor("u", "alarm")} {
		k, seq := &stateKeeper{stamper: newStamper()}, uint64(0)
		k.take(tidecast.Event{Kind: tidecast.Reset})
		removalsAfter := func(label tidecast.Label, body []byte) int {
			seq++
			k.take(tidecast.Event{Kind: tidecast.Value, Update: tidecast.Update{Cursor: tidecast.Cursor{Seq: seq}, Label: label, Body: body, Time: now}})
			k.take(tidecast.Event{Kind: tidecast.Exact})
			return len(k.removals())
		}
		deleted := tidecast.Label{Subject: "cot/u/deleted", Stamp: tidecast.StampAt(now)}
		removalsAfter(deleted, cot.Stamp(eventFor("u", "deletion"), now))
		if first, next := removalsAfter(tidecast.Label{Subject: "cot/u/alert"}, alarm), removalsAfter(deleted, cot.Stamp(eventFor("u", "deletion"), now)); first != 0 || next != 1 {
			t.Errorf("an alarm with no stamp, %s, is removed %d times at once, and %d times after the next deletion", name, first, next)
		}
	}
}

func TestADeletionThatHasWaitedEndsAnAlarmFromAClockThatIsAheadOnlyIfItWasHeardLater(t *testing.T) {
	raised := time.Now()
	for later, want := range map[time.Duration]int{time.Second: 1, -time.Second: 0} {
		k, heard := &stateKeeper{stamper: newStamper()}, raised.Add(later)
		stamp := tidecast.Stamp{Clock: tidecast.StampAt(heard).Clock, Run: 7}
		k.take(tidecast.Event{Kind: tidecast.Reset})
		for i, u := range []tidecast.Update{
			{Label: tidecast.Label{Subject: "cot/u/alert"}, Body: cot.Stamp(eventFor("u", "alarm"), raised.Add(time.Hour)), Time: raised},
			{Label: tidecast.Label{Subject: "cot/u/deleted", Stamp: stamp}, Body: cot.Stamp(eventFor("u", "deletion"), heard), Time: raised.Add(time.Minute)},
		} {
			u.Cursor.Seq = uint64(i + 1)
			k.take(tidecast.Event{Kind: tidecast.Value, Update: u})
		}
		if k.take(tidecast.Event{Kind: tidecast.Exact}); len(k.removals()) != want {
			t.Errorf("one that is heard %v later does not make %d removals", later, want)
		}
	}
}
