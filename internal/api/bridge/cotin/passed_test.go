package cotin

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/api/client"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/catcher"
	"tidecast/internal/testkit/meshtest"
)

func callFromHere(t *testing.T) cotnet.Call {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = connection.Close() }()
	return cotnet.NewCaller(connection).Call
}

func quietAlarms() *alarms { return &alarms{say: func(int, string, ...any) {}} }

func eventIn(t *testing.T, xml []byte) cot.Event {
	e, err := cot.Parse(xml)
	if err != nil {
		t.Fatal(err)
	}
	return e
}

func TestNoAlertGivesWayToAnything(t *testing.T) {
	o, now, r := newBarn(t).open().Outbox, time.Now(), rand.New(rand.NewPCG(1, 0))
	raised, calls := quietAlarms(), []cotnet.Call{datagramFromHere(), callFromHere(t), callFromHere(t)}
	for range 1000 {
		uid, sent := []string{"T", "T-9-1-1"}[r.IntN(2)], now.Add(-time.Duration(r.IntN(100))*time.Second)
		e := eventIn(t, [][]byte{
			[]byte(worded(uid, "b-a-o-tbl", "", sent)), []byte(worded(uid, "b-a-g", "", sent)),
			cot.Cancellation(uid, sent), cot.Deletion(sent, cot.Event{UID: uid, Type: "none"}),
		}[r.IntN(4)])
		before := time.Now().Truncate(time.Millisecond)
		update := messageOf(o, heardEvent{Event: raised.hear(e, calls[r.IntN(len(calls))])}).Update()
		if raises(e) && (labelOf(update).Subject != e.Label() || eventIn(t, update).Arrived.Before(before)) {
			t.Fatalf("an alert is published under %q as %s", labelOf(update).Subject, update)
		}
	}
}

func TestAnEndThatWasPassedHasNoSubjectAndKeepsItsName(t *testing.T) {
	o, now, first, next := newBarn(t).open().Outbox, time.Now(), callFromHere(t), callFromHere(t)
	for _, uid := range []string{"T", "T-9-1-1"} {
		for _, xml := range [][]byte{cot.Cancellation(uid, now.Add(-time.Second)), cot.Deletion(now.Add(-time.Second), cot.Event{UID: uid, Type: "none"})} {
			in, end := &intake{stamper: newStamper(), alarms: alarms{say: quietAlarms().say}}, eventIn(t, xml)
			raised := &in.alarms
			raised.hear(eventIn(t, []byte(worded(uid, "b-a-o-tbl", "", now))), next)
			raised.hear(eventIn(t, []byte(worded(uid, "b-a-o-tbl", "", now.Add(-time.Minute)))), first)
			var all []heardEvent
			in.taking(first, func(e heardEvent) { all = append(all, e) })(end)
			passed, inOrder := messageOf(o, all[0]), messageOf(o, heardEvent{Event: end})
			if subject := labelOf(passed.Update()).Subject; len(all) != 1 || subject != "" {
				t.Errorf("%s is published as %d events, the first under %q", xml, len(all), subject)
			}
			if passed.Key != inOrder.Key || !bytes.Equal(eventIn(t, passed.Update()).XML, end.XML) {
				t.Errorf("%s is not known for a copy of %s", passed.Update(), xml)
			}
		}
	}
}

func datagramFromHere() cotnet.Call { return cotnet.DatagramFrom(netip.MustParseAddr("127.0.0.1")) }

func TestADatagramLeavesAnAlertProtected(t *testing.T) {
	now, first, next := time.Now(), callFromHere(t), callFromHere(t)
	for _, later := range []time.Duration{-time.Minute, 0, time.Minute} {
		raised := quietAlarms()
		raised.hear(eventIn(t, []byte(worded("T", "b-a-o-tbl", "", now))), next)
		raised.hear(eventIn(t, []byte(worded("T", "b-a-o-tbl", "", now.Add(later)))), datagramFromHere())
		end := eventIn(t, cot.Cancellation("T", now.Add(-time.Second)))
		if !raised.hear(end, first).Passed {
			t.Errorf("after a datagram that is timed %v later, an older cancellation ends the alert", later)
		}
		if isNewAlert := later > 0; raised.hear(end, next).Passed != isNewAlert {
			t.Errorf("after a datagram that is timed %v later, the alert's own connection is misjudged", later)
		}
	}
}

func TestAnOlderEndNeverEndsAnAlertThatCameAnotherWay(t *testing.T) {
	now, connection := time.Now(), callFromHere(t)
	ways := map[string]func() cotnet.Call{"a connection": func() cotnet.Call { return connection }, "a datagram": datagramFromHere}
	for _, c := range [][2]string{{"a datagram", "a connection"}, {"a connection", "a datagram"}, {"a datagram", "a datagram"}} {
		for _, later := range []time.Duration{-time.Second, time.Second} {
			raised, endsWay := quietAlarms(), ways[c[1]]()
			raised.hear(eventIn(t, []byte(worded("T", "b-a-o-tbl", "", now))), ways[c[0]]())
			if isPassed := raised.hear(eventIn(t, cot.Cancellation("T", now.Add(later))), endsWay).Passed; isPassed != (later < 0) {
				t.Errorf("an alert by %s, and an end by %s that is timed %v later: passed is %v", c[0], c[1], later, isPassed)
			}
		}
	}
}

func TestWhatAKilledRunsConnectionHeldIsJudgedByWhatThatRunHadHeard(t *testing.T) {
	now := time.Now()
	alert, position := worded("T", "b-a-o-tbl", "", now), worded("U", "a-f-G", "", now)
	backlog := string(cot.Cancellation("T", now.Add(-time.Minute))) + worded("U", "a-f-G", "", now.Add(-time.Minute))
	for _, c := range []struct {
		tap                      string
		isInState                bool
		wantsPassed, wantsMarked bool
	}{{"earlier", false, true, true}, {"later", false, false, false}, {"earlier", true, true, false}} {
		o, saved := newBarn(t).open().Outbox, &lastWords{latest: map[string][]*bridge.Message{}}
		in := &intake{stamper: newStamper(), alarms: alarms{say: quietAlarms().say}}
		in.state = &stateKeeper{stamper: in.stamper}
		if in.state.take(tidecast.Event{Kind: tidecast.Reset}); c.isInState {
			in.state.take(tidecast.Event{Kind: tidecast.Value, Update: tidecast.Update{Label: tidecast.Label{Subject: "cot/T/alert"}, Body: []byte(alert)}})
		} else {
			source := xxhash.Sum64String("later")
			saved.latest["T"], saved.latest["U"] = []*bridge.Message{{Body: []byte(alert), Source: source}}, []*bridge.Message{{Body: []byte(position), Source: source}}
		}
		in.takeCaught(o, nil, catcher.Caught{ID: c.tap, Data: []byte(backlog), At: now}, saved)
		isPassed, isMarked := eventIn(t, o.HeldOf("T")[0].Body).Passed, bytes.Contains(o.HeldOf("U")[0].Body, []byte("out of turn"))
		if isPassed != c.wantsPassed || isMarked != c.wantsMarked {
			t.Errorf("%+v: the end is passed %v, and the position marked %v", c, isPassed, isMarked)
		}
	}
}

func TestAnEndThatWasPassedCanBeSaidAgain(t *testing.T) {
	post, end := meshtest.Start(t, 3).Nodes[0], eventIn(t, cot.Cancellation("T", time.Now()))
	l := newLoner(t, post)
	l.LabelOf = labelOf
	for _, end.Passed = range []bool{true, true, false, false} {
		addDatagram(l.Outbox, direct, heardEvent{Event: end})
	}
	l.sendAllBut(0)
	expectRemarks(t, post, "", "")
	state, err := client.New(post.HTTP, "").State(meshtest.Context(t), "cot/")
	if err != nil || len(state.Values) != 1 || state.Values[0].Cursor.Seq != 2 {
		t.Errorf("the state should have the second of two updates, and has %v, %v", state.Values, err)
	}
}

func TestAnEndThatWasPassedCanBeSaidAgainAfterARestart(t *testing.T) {
	for later, wantEnded := range map[time.Duration]bool{time.Minute: true, 0: false} { // at once, it is another bridge's copy
		post, end := meshtest.Start(t, 3).Nodes[0], eventIn(t, cot.Cancellation("T", time.Now()))
		for _, end.Passed = range []bool{true, false} {
			l := newLoner(t, post)
			l.LabelOf = labelOf
			addDatagram(l.Outbox, direct, heardEvent{Event: end})
			l.AllHeld()[0].Arrived = end.Time.Add(later)
			l.sendAllBut(0)
		}
		state, err := client.New(post.HTTP, "").State(meshtest.Context(t), "cot/")
		if err != nil || len(state.Values) == 1 != wantEnded {
			t.Errorf("if it is said again %v later, the state has %v, %v", later, state.Values, err)
		}
	}
}

func TestDeletionsOfMarkersMakeNoAlarmForgotten(t *testing.T) {
	raised, now, first, next := quietAlarms(), time.Now(), callFromHere(t), callFromHere(t)
	raised.hear(eventIn(t, []byte(worded("T", "b-a-o-tbl", "", now))), next)
	for i := range 2 * lookedAtUnplaced {
		raised.hear(cot.Event{Deletes: fmt.Sprint("marker-", i)}, cotnet.Call{})
	}
	if !raised.hear(eventIn(t, cot.Cancellation("T", now.Add(-time.Minute))), first).Passed {
		t.Error("an older cancellation ends it")
	}
}

func TestAnEndGivesWayOnlyToAnAlertThatItWouldEnd(t *testing.T) {
	now, first, next := time.Now().Truncate(time.Second), callFromHere(t), callFromHere(t)
	for _, c := range []struct {
		alertFor, endFor []string
		isPassed         bool
	}{{[]string{"B9"}, []string{"B1"}, false}, {[]string{"B1", "B9"}, []string{"B1"}, true}, {nil, []string{"B1"}, true}, {[]string{"B9"}, nil, true}} {
		raised, alarm := quietAlarms(), eventIn(t, []byte(worded("T", "b-a-o-tbl", "", now)))
		alarm.To = c.alertFor
		raised.hear(alarm, next)
		if raised.hear(eventIn(t, cot.Cancellation("T", now, c.endFor...)), first).Passed != c.isPassed {
			t.Errorf("%+v is wrong", c)
		}
	}
}

func TestWhatALaterConnectionHasPassedIsMarkedAndEndsNothing(t *testing.T) {
	now, first := time.Now(), callFromHere(t)
	next := callFromHere(t)
	for ; !first.Precedes(next); next = callFromHere(t) {
		time.Sleep(10 * time.Millisecond)
	}
	timeless := func(xml []byte) cot.Event { return eventIn(t, filledInTimes.ReplaceAll(xml, nil)) }
	for name, c := range map[string]struct {
		newer, late        cot.Event
		isMarked, isPassed bool
	}{
		"an older position":   {newer: eventIn(t, []byte(worded("T", "a-f-G", "", now))), late: eventIn(t, []byte(worded("T", "a-f-G", "", now.Add(-time.Minute)))), isMarked: true},
		"a newer position":    {newer: eventIn(t, []byte(worded("T", "a-f-G", "", now))), late: eventIn(t, []byte(worded("T", "a-f-G", "", now.Add(time.Minute))))},
		"another's position":  {newer: eventIn(t, []byte(worded("T", "a-f-G", "", now))), late: eventIn(t, []byte(worded("U", "a-f-G", "", now.Add(-time.Minute))))},
		"a cancelled alert":   {newer: eventIn(t, cot.Cancellation("T", now)), late: eventIn(t, []byte(worded("T", "b-a-o-tbl", "", now.Add(-time.Minute)))), isMarked: true},
		"an end with no time": {newer: eventIn(t, []byte(worded("T", "b-a-o-tbl", "", now))), late: timeless(cot.Cancellation("T", now)), isPassed: true},
	} {
		for _, isOutOfTurn := range []bool{true, false} {
			in, calls := &intake{stamper: newStamper(), alarms: alarms{say: quietAlarms().say}}, []cotnet.Call{first, next}
			if isOutOfTurn {
				calls = []cotnet.Call{next, first}
			}
			var late heardEvent
			in.taking(calls[0], func(heardEvent) {})(c.newer)
			in.taking(calls[1], func(e heardEvent) { late = e })(c.late)
			if bytes.Contains(late.XML, []byte("out of turn")) != (c.isMarked && isOutOfTurn) || late.Passed != (c.isPassed && isOutOfTurn) {
				t.Errorf("%s, out of turn %v: it is passed %v, as %s", name, isOutOfTurn, late.Passed, late.XML)
			}
		}
	}
}

func TestASenderWithNoClockCanEndAnAlertThatCameAsADatagram(t *testing.T) {
	now, connection := time.Now().Truncate(time.Second), callFromHere(t)
	clocks := map[string]func([]byte) []byte{"no": func(xml []byte) []byte { return filledInTimes.ReplaceAll(xml, nil) }, "a stopped": bytes.Clone}
	for name, timed := range clocks {
		alarm := func() cot.Event { return eventIn(t, timed([]byte(worded("T", "b-a-o-tbl", "", now)))) }
		end := eventIn(t, timed(cot.Cancellation("T", now)))
		both := quietAlarms()
		both.hear(alarm(), connection)
		later := alarm()
		if !later.HasTime() {
			later.Time = now.Add(time.Second) // its arrival
		}
		if both.hear(later, datagramFromHere()); both.hear(end, connection).Passed {
			t.Errorf("with %s clock, a copy keeps an alert from its end", name)
		}
		for _, age := range []time.Duration{-time.Hour, cotnet.LongestFlight} { // the first has just come, however slow the test
			alone := quietAlarms()
			alone.raised.put("T", map[string]alert{alarm().Label(): {sending: sending{alarm().Time, datagramFromHere(), now.Add(-age)}}})
			if isPassed := alone.hear(end, connection).Passed; isPassed != (age < 0) {
				t.Errorf("with %s clock, %v after a datagram, an end is passed: %v", name, age, isPassed)
			}
		}
	}
}

func TestACaughtEndByAStoppedClockEndsAnAlertThatOnlyTheStateHas(t *testing.T) {
	raised, now := quietAlarms(), time.Now().Truncate(time.Second)
	raised.recall(eventIn(t, []byte(worded("T", "b-a-o-tbl", "", now))), 0)
	if raised.hear(eventIn(t, cot.Cancellation("T", now)), cotnet.Lost(7)).Passed {
		t.Error("it is passed")
	}
}
