package picture

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/longtest"
)

const alarm, breach, cancel, position, deletion, chat = "b-a-o-tbl", "b-a-g", "b-a-o-can", "a-f-G", "t-x-d-d", "b-t-f"

// hear is an event that a bridge at the post has just heard.
func (s *screen) hear(uid, kind, remarks string, to ...string) tidecast.Update {
	u := s.next("", "cot", s.event(uid, kind, remarks, to...))
	u.Stamp = tidecast.StampAt(s.now)
	return u
}

func TestACancellationEndsOnlyItsAddresseesAlarm(t *testing.T) {
	s := newScreen(t)
	s.read(s.hear("T", alarm, "for Ann", "Ann"), s.hear("T", alarm, "for Bob", "Bob"), s.hear("T", cancel, "", "Ann"))
	s.expect("Ann", "")
	s.expect("Bob", "for Bob")
	s.expect("", "for Bob")
	s.read(s.hear("T", cancel, ""))
	s.expect("", "")
}

func TestABreachHidesNoAlarmAndOneCancellationEndsBoth(t *testing.T) {
	s := newScreen(t)
	s.read(s.hear("T", alarm, "help"), s.hear("T", breach, "fence"), s.hear("T", position, "moved"))
	s.expect("", "fence; help; moved")
	s.read(s.hear("T", cancel, ""))
	s.expect("", "moved")
}

func TestADeletionEndsAnAlarmThatReachesTheStreamAfterIt(t *testing.T) {
	s := newScreen(t)
	raised, deleted, moved, again := s.hear("T", alarm, "old"), s.hear("T", deletion, ""), s.hear("T", position, "moved"), s.hear("T", alarm, "new")
	raised.Cursor.Seq = 9
	s.read(deleted, moved, raised)
	s.expect("", "moved")
	removal := s.next("", raised.Subject, "")
	removal.Cursor.Seq, removal.Removes, removal.Stamp = 10, true, deleted.Stamp
	s.read(removal, again)
	s.expect("", "moved; new")
}

func TestStampsAloneOrderAUnitsEvents(t *testing.T) {
	s := newScreen(t)
	first := s.hear("T", position, "then")
	s.now = s.now.Add(-time.Hour) // every clock, and the stream, has them the wrong way round
	second := s.hear("T", position, "now")
	second.Stamp, first.Cursor.Seq = first.Stamp.Next(), 3
	s.read(second, first)
	s.expect("", "now")
}

func TestAnEqualStampKeepsTheAlarm(t *testing.T) {
	s := newScreen(t)
	raised, ended := s.hear("T", alarm, "help"), s.hear("T", cancel, "")
	ended.Stamp = raised.Stamp
	s.read(raised, ended)
	s.expect("", "help")
}

func TestAClockThatIsSetBackFreezesNoMarker(t *testing.T) {
	s := newScreen(t)
	for _, text := range []string{"then", "now"} {
		e, _ := cot.Parse([]byte(s.event("T", position, text)))
		s.read(s.next("", "cot", string(cot.Stamp(e.XML, s.now.Add(time.Second)))))
		s.now = s.now.Add(-time.Hour)
	}
	s.expect("", "now")
}

func TestChatIsShownOnceAndOnlyToItsAddressees(t *testing.T) {
	s := newScreen(t)
	s.read(s.hear("c", chat, "come in", "Ann"), s.hear("c", chat, "come in", "Ann"), s.hear("c", chat, "come in", "Bob"))
	s.expect("Ann", "come in")
	s.expect("Cy", "")
}

func TestACrewEndsThePostsCopyOnlyOfItsConfirmedDevice(t *testing.T) {
	s := newScreen(t)
	raised := s.event("A-9-1-1", alarm, "help")
	s.read(s.next("", "cot", raised), s.next("Boat", "cot", raised))
	s.expect("", "help; help")
	s.read(s.next("Boat", "cot", s.event("A-9-1-1", cancel, "")), s.next("", DeviceSubject("A"), "Raft"))
	s.expect("", "help, which Boat says is over")
	s.read(s.next("", DeviceSubject("A"), "Boat\r\n"))
	s.expect("", "")

	s.now = s.now.Add(time.Minute)
	again := s.event("A-9-1-1", alarm, "again")
	s.read(s.next("", "cot", again))
	s.expect("", "again")
	s.read(s.next("Boat", "cot", again))
	s.expect("", "again")
	s.read(s.next("", "cot", s.event("A-9-1-1", alarm, "again")))
	s.expect("", "again")
	s.now = s.now.Add(RepeatLife)
	s.read(s.next("", "cot", s.event("A-9-1-1", alarm, "again")))
	s.expect("", "again; again")
}

func TestADeviceWhoseClockIsSetBackStillRaisesAnAlarm(t *testing.T) {
	s := newScreen(t)
	early := s.event("A-9-1-1", alarm, "new")
	s.read(s.next("", DeviceSubject("A"), "Boat"), s.next("Boat", "cot", s.event("A-9-1-1", cancel, "")), s.next("", "cot", early))
	s.expect("", "new")
}

func TestACrewCannotEndAnothersWords(t *testing.T) {
	s := newScreen(t)
	s.read(s.hear("T", alarm, "tracker"), s.next("Boat", "cot", s.event("A", alarm, "boat")))
	for _, uid := range []string{"T", "crews/Boat/A"} {
		u := s.next("Thief", "", s.event(uid, deletion, ""))
		s.read(u)
	}
	s.expect("", "boat; tracker")
	s.read(s.hear("crews/Boat/A", deletion, ""))
	s.expect("", "tracker")
}

func TestABranchUndoesNothingUntilItsPostIsRevoked(t *testing.T) {
	s := newScreen(t)
	shared := []tidecast.Update{s.hear("T", alarm, "help"), s.next("", "s", s.event("tent", position, "tent"))}
	removal := s.next("", "s", "")
	removal.Removes = true
	s.read(append(shared, removal, s.hear("T", cancel, ""), s.hear("F", alarm, "false"))...)
	s.Strand(shared[1].Cursor)
	s.read(shared...)
	s.expect("", "false")
	s.Withdraw(func(*Word) bool { return true })
	s.expect("", "help; tent")
	if void := s.Look(KeyOfUID("F")).For(Anybody).Void; len(void) != 1 {
		t.Errorf("a screen has %d words to take back", len(void))
	}
}

func TestAStrandedWordGoesWhenItsUpdateComesBackEmpty(t *testing.T) {
	s := newScreen(t)
	shared, lost := s.next("", "", ""), s.hear("T", alarm, "help")
	s.read(shared, lost)
	s.Strand(shared.Cursor)
	if s.read(tidecast.Update{Cursor: bridgetest.Place(2, 2), Recovered: true, Origin: lost.Cursor}); len(s.StrandedWords()) > 0 {
		t.Error("it stays unconfirmed")
	}
}

func (s *screen) call(kind crew.Kind, text string) tidecast.Update {
	u := s.next("Boat", "sos", string(crew.Report{Kind: kind, Text: text}.Encode()))
	u.Urgent, u.Stamp = true, tidecast.StampAt(s.now)
	return u
}

func heard(u tidecast.Update) Reading {
	u.Cursor, u.Time = tidecast.Cursor{}, time.Time{}
	return ReadHeard(u)
}

func TestAHeardReportIsTheSameWordAsItsUpdate(t *testing.T) {
	for _, isHeardFirst := range []bool{true, false} {
		s := newScreen(t)
		earlier, sos := s.call(crew.Safe, ""), s.call(crew.SOS, "help")
		expect := func(footing Footing) {
			t.Helper()
			s.refresh()
			call, message := s.Look(KeyOfUID("crews/Boat/sos")).Alerts(), s.Look(KeyOfMessage(sos.Name.String()))
			if len(call) != 1 || call[0].Footing != footing || len(message.Words) != 1 || !message.Words[0].Stands() || message.Words[0].ID != ID(sos) {
				t.Errorf("the call is %v, and its message %v", call, dump(message))
			}
		}
		if s.seq = 1; isHeardFirst {
			s.Early(heard(sos))
			s.exactly(earlier)
			expect(Heard)
		}
		s.read(sos)
		s.Early(heard(sos))
		expect(InStream)
	}
}

func TestAHeardAllClearEndsOnlyAnOlderCall(t *testing.T) {
	s := newScreen(t)
	old, sos, safe := s.call(crew.Safe, ""), s.call(crew.SOS, "help"), s.call(crew.Safe, "")
	s.exactly(sos)
	if s.Early(heard(old)); !strings.Contains(s.seenBy(""), "help") {
		t.Error("an older all-clear has ended it")
	}
	s.Early(heard(safe))
	s.expect("", "")
	if s.withdrawHeard(heard(safe).Words); !strings.Contains(s.seenBy(""), "help") {
		t.Error("a revoked tablet's all-clear still counts")
	}
}

func TestTheStateDecidesBetweenReportsThatHaveNoStamps(t *testing.T) {
	s := newScreen(t)
	report := func(kind string) tidecast.Update { return s.next("Boat", "a", s.event("A", kind, "help")) }
	raised := report(alarm)
	s.read(raised)
	s.expect("", "help")
	late := report(cancel) // an old one, which a neighbour has brought
	late.Sent = raised.Sent.Add(-time.Minute)
	s.read(late)
	s.expect("", "help")
	s.read(report(cancel)) // and one whose clock hides that
	s.expect("", "")
	s.exactly(raised)
	s.expect("", "help")
}

func TestWhatTheStateLacksStaysEndedAfterARestart(t *testing.T) {
	s := onDisk(t)
	order := s.next("", "s", "go")
	order.Urgent, s.seq = true, 2
	s.read(order)
	s.expect("", "go")
	s.exactly()
	s.save()
	s.reopen()
	s.expect("", "")
}

func TestAnOrderExpiresByThePostsPresentTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScreen(t)
		order := s.next("", "s", "go")
		order.Urgent, order.Expires, order.Time = true, time.Minute, order.Time.Add(24*time.Hour)
		s.read(order)
		s.NoteStatus(tidecast.Status{Delivered: 1, PostTime: order.Time, PostNow: order.Time.Add(50 * time.Second)})
		s.expect("", "go")
		time.Sleep(10 * time.Second)
		s.expect("", "")
		s.NoteStatus(tidecast.Status{Delivered: 2, PostTime: order.Time, LiveStale: new(0.1)}) // its clock has been set back
		s.expect("", "")
	})
}

func TestAClockThatHasHadOnlyOldNewsSaysHowLateItMayBe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, then := newScreen(t), time.Now()
		for i, step := range []struct {
			status tidecast.Status
			late   time.Duration
		}{
			{tidecast.Status{Delivered: 1, PostTime: then}, math.MaxInt64},
			{tidecast.Status{Delivered: 1, PostTime: then, LiveStale: new(3600.0)}, time.Hour}, // from a neighbour
			{tidecast.Status{Delivered: 2, PostTime: then, LiveStale: new(0.1)}, math.MinInt64},
			{tidecast.Status{Delivered: 2, PostTime: then, LiveStale: new(3600.0)}, math.MinInt64},
			{tidecast.Status{Delivered: 3, PostTime: then, LiveStale: new(60.0)}, time.Minute},
		} {
			if s.NoteStatus(step.status); s.MayBeAt().Sub(then).Round(time.Second) != step.late {
				t.Errorf("after step %d it may be %v", i, s.MayBeAt())
			}
		}
	})
}

func TestACancellationNamesItsOrders(t *testing.T) {
	s := newScreen(t)
	var updates []tidecast.Update
	for _, text := range []string{"first", "second", ""} {
		u := s.next("", "s", text)
		u.Urgent, u.Removes = true, text == ""
		updates = append(updates, u)
	}
	s.read(updates...)
	s.refresh()
	if orders := s.Cancelled(s.Look(KeyOfMessage(MessageUID(updates[2]))).Words[0].Word); len(orders) != 1 || string(orders[0].Body) != "second" {
		t.Errorf("it cancels %v", orders)
	}
}

func TestAnOrderThatIsSavedBeforeAnyScreenHasLookedStillExpires(t *testing.T) {
	s := onDisk(t)
	order := s.next("", "s", "go")
	order.Urgent, order.Expires = true, time.Minute
	s.read(order)
	s.save()
	s.reopen()
	s.NoteStatus(tidecast.Status{Delivered: 1, PostTime: order.Time.Add(time.Minute)})
	s.expect("", "")
}

func TestAnOldEndFromAClockThatWasAheadHidesNoNewAlarm(t *testing.T) {
	s := newScreen(t)
	hear := func(kind, remarks string) {
		u := s.hear("T", kind, remarks)
		u.Body = cot.Stamp(u.Body, u.Time)
		s.read(u)
	}
	s.now = s.now.AddDate(1, 0, 0)
	hear(alarm, "old")
	hear(cancel, "")
	s.now = s.now.AddDate(-1, 0, 0) // and the bridge has a new folder, and finds none of that in the state
	hear(alarm, "new")
	s.expect("", "new")
}

func TestACrewsRepeatOfABreachThatItsCancellationHasPassedIsOver(t *testing.T) {
	s := newScreen(t)
	repeat, ended := s.next("Boat", "cot", s.event("T", breach, "fence")), s.next("Boat", "cot", s.event("T", cancel, ""))
	repeat.Urgent, repeat.Cursor.Seq, s.seq = false, 3, 3
	s.exactly(ended, repeat)
	s.expect("", "")
}

// Each of the three orders that used to vote may be wrong: the stream's, the bridges' wall clocks and the sender's clock.
func TestNoWrongClockMisplacesAnEvent(t *testing.T) {
	for wrong := range 8 {
		for _, kinds := range [][2]string{{cancel, alarm}, {deletion, alarm}, {position, position}} {
			s := newScreen(t)
			began := s.now
			for i, text := range []string{"first", "second"} {
				turn := func(order int) int { return i ^ wrong>>order&1 }
				s.now = began.Add(time.Duration(turn(0)) * time.Hour)
				u := s.hear("T", kinds[i], text)
				u.Stamp, u.Body = tidecast.StampAt(began.Add(time.Duration(i)*10*time.Second)), cot.Stamp(u.Body, began.Add(time.Duration(turn(1))*time.Hour))
				u.Cursor.Seq, u.Time = uint64(1+turn(2)), began.Add(time.Duration(10+turn(2))*time.Second)
				s.read(u)
			}
			s.expect("", "second")
		}
	}
}

// Two bridges each hear one event of a unit. Each may be late, give no stamp, be on a branch, and have wrong clocks, as may the sender.
func TestAnEventThatMayNotBeTheLatestIsShownWithItsDoubt(t *testing.T) {
	pairs := [][2]string{{cancel, alarm}, {deletion, alarm}, {alarm, cancel}, {alarm, alarm}, {position, position}, {deletion, position}, {position, deletion}}
	doubts := 0
	for seed := range longtest.Seeds[uint64](6000) {
		r, s := rand.New(rand.NewPCG(seed, 0)), newScreen(t)
		began, kinds, bridges := s.now, pairs[r.IntN(len(pairs))], 1+r.IntN(2)
		wrongly := func(at time.Time) time.Time { return at.Add(time.Duration(r.IntN(3)-1) * time.Hour) }
		var stream []tidecast.Update
		isSmooth := true
		for i, text := range []string{"first", "second"} {
			heard, wait := began.Add(time.Duration(i)*time.Minute), time.Duration(r.IntN(3))*100*time.Second
			s.now = wrongly(heard)
			u := s.hear("T", kinds[i], text)
			e, _ := cot.Parse(u.Body)
			u.Stamp, u.Time = tidecast.StampAt(heard), heard.Add(wait)
			if bridges > 1 && wait > 0 {
				u.Stamp = tidecast.StampAt(wrongly(heard))
			}
			if u.Stamp.Run = uint32(1 + i%bridges); wait > 0 && r.IntN(3) == 0 {
				e.Bridge, u.Stamp = u.Stamp.Run, tidecast.Stamp{}
			}
			u.Body, isSmooth = e.Stamped(wrongly(heard)), isSmooth && (wait == 0 || bridges == 1 && e.Bridge == 0)
			stream = append(stream, u)
		}
		if bridges > 1 || stream[1].Urgent && !stream[0].Urgent {
			slices.SortFunc(stream, func(a, b tidecast.Update) int { return a.Time.Compare(b.Time) })
		}
		stream[0].Cursor.Seq, stream[1].Cursor.Seq = 1, 2
		if lost := &stream[1]; r.IntN(4) == 0 {
			lost.Recovered, lost.Origin, isSmooth = true, bridgetest.Place(2, 1), isSmooth && bridges == 1
		}
		r.Shuffle(2, reflect.Swapper(stream))
		s.read(stream...)
		sight, want := s.Look(KeyOfUID("T")).For(Anybody), map[string]string{alarm: "second", position: "second"}[kinds[1]]
		var got string
		var isMarked bool
		for _, said := range []*Said{sight.Thing, sight.Alarm} {
			if said.Stands() {
				got, isMarked = said.Event.Remarks, said.MayBeOlder()
			}
		}
		if got != want && !isMarked || want != "" && got == "" || isMarked && isSmooth {
			t.Fatalf("with the seed %d, %q shows %q (marked: %t)", seed, kinds, got, isMarked)
		} else if isMarked {
			doubts++
			s.now = began.Add(5 * time.Hour)
			next := s.hear("T", kinds[1], "third")
			next.Cursor.Seq, next.Stamp.Run, next.Body = 3, 1, cot.Stamp(next.Body, next.Time)
			s.read(next)
			if sight = s.Look(KeyOfUID("T")).For(Anybody); slices.ContainsFunc([]*Said{sight.Thing, sight.Alarm}, func(s *Said) bool { return s.Stands() && (s.MayBeOlder() || !s.Is(Read(next).Words[0])) }) {
				t.Fatalf("with the seed %d, the doubt outlasts the unit's next event", seed)
			}
		}
	}
	if doubts == 0 {
		t.Error("nothing was in doubt")
	}
}

// A bridge that has reached no post since its start gives no stamp.
func TestABridgesSlowClockAloneHidesNoAlarmThatHasNoStamp(t *testing.T) {
	for _, end := range []string{cancel, deletion} {
		for _, isLater := range []bool{true, false} {
			s := newScreen(t)
			ended := s.hear("T", end, "")
			ended.Body = cot.Stamp(ended.Body, ended.Time)
			if !isLater {
				s.now = s.now.Add(-time.Minute)
			}
			raised := s.hear("T", alarm, "help")
			raised.Stamp, raised.Body, raised.Time = tidecast.Stamp{}, cot.Stamp(raised.Body, s.now.Add(-time.Hour)), ended.Time.Add(time.Minute)
			s.read(ended, raised)
			s.expect("", map[bool]string{true: "help"}[isLater])
		}
	}
}

func TestAPositionThatAnAlarmHasJustPassedDoesNotReplaceIt(t *testing.T) {
	s := newScreen(t)
	passed, raised := s.hear("T", position, "moved"), s.hear("T", alarm, "help")
	passed.Cursor.Seq = 3
	s.read(raised, passed)
	if sight := s.Look(KeyOfUID("T")).For(Anybody); !sight.Alarm.Stands() || !sight.Thing.Before(sight.Alarm) {
		t.Error("the position is in front")
	}
}

func TestAMarkerThatIsPastItsCrewsShareOfTheStateStays(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2, 3}, {3, 2, 1, 0}, {3, 0, 2, 1}} {
		s := newScreen(t)
		report := func(subject, uid, kind, remarks string) tidecast.Update {
			u := s.next("Boat", subject, s.event(uid, kind, remarks))
			u.Stamp = tidecast.StampAt(s.now)
			return u
		}
		removalOf := func(value tidecast.Update) tidecast.Update {
			u := s.next("", value.Subject, "")
			u.Removes, u.Stamp = true, value.Stamp
			return u
		}
		kept, moved, unread := report("a", "A", position, "kept"), report("b", "B", position, "moved since"), report("b", "B", position, "unread")
		updates := []tidecast.Update{kept, moved, removalOf(kept), removalOf(unread)}
		for _, i := range order {
			s.read(updates[i])
		}
		s.exactly()
		s.expect("", "kept")
		s.read(report("a", "A", deletion, ""))
		s.expect("", "")
	}
}
