package cotout

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/longtest"
)

// told is an event, and the truth about it.
type told struct {
	tidecast.Update
	uid, text string
	turn      int // the true order
	kind      string
	isStale   bool
}

// teller makes up the events of a few uids. Each sender's clock is right, fast, slow or stuck.
type teller struct {
	*rand.Rand
	began time.Time
	turn  int
}

func (r *teller) tell() told {
	r.turn++
	unit, arrived := r.IntN(12), r.began.Add(time.Duration(r.turn)*2*time.Second)
	sent := [...]time.Time{arrived, arrived.Add(time.Hour), arrived.Add(-50 * time.Hour), r.began}[unit%4]
	e := told{uid: fmt.Sprint("u", unit), text: fmt.Sprint("word ", r.turn), turn: r.turn}
	uid, kind, detail, stale := e.uid, "a-f-G", "", time.Now().Add(time.Hour)
	switch r.IntN(7) {
	case 0:
		kind, stale = "b-a-o-tbl", sent.Add(10*time.Second)
	case 1:
		kind = "b-a-o-can"
	case 2:
		uid, kind, detail = e.text, "t-x-d-d", `<link uid="`+e.uid+`"/><__forcedelete/>`
	case 3:
		kind, detail, stale = "b-m-p", "<archive/>", r.began
	case 4:
		stale, e.isStale = r.began, true
	}
	e.kind, e.Time, e.Body = kind, arrived, cot.Stamp(fmt.Appendf(nil, `<event uid=%q type=%q time=%q stale=%q><point lat="1" lon="2"/><detail>%s<remarks>%s</remarks></detail></event>`,
		uid, kind, sent.Format(time.RFC3339), stale.Format(time.RFC3339), detail, e.text), arrived)
	return e
}

// stream adds events of a term to those before. Some wait in a bridge, and some are recovered from another term.
func (r *teller) stream(before []told, term uint32, count int) []told {
	all, late := slices.Clone(before), []told(nil)
	publish := func(e told) { e.Cursor = bridgetest.Place(term, uint64(len(all)+1)); all = append(all, e) }
	for range count {
		switch e := r.tell(); r.IntN(6) {
		case 0:
			e.Time = e.Time.Add(time.Hour)
			late = append(late, e)
		case 1:
			e.Recovered, e.Origin = true, bridgetest.Place(2*r.Uint32N(3), uint64(r.turn))
			late = append(late, e)
		default:
			publish(e)
		}
	}
	for _, e := range late {
		publish(e)
	}
	return all
}

func (r *teller) readAll(p *screen, stream []told) {
	order := append(r.Perm(len(stream)), r.Perm(len(stream))[:r.IntN(len(stream))]...)
	r.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	for _, i := range order {
		p.add(stream[i].Update, false)
	}
}

// display is what ATAK shows as current, by uid.
type display map[string]string

func (s display) read(t *testing.T, events [][]byte) display {
	for _, text := range events {
		e, err := cot.Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		if s[e.UID] = e.Remarks; e.IsCancel() || e.Subject() != e.UID {
			delete(s, e.UID)
			delete(s, e.Subject())
		}
	}
	return s
}

// trueDisplay has the later of each uid's alarm and its marker, of those that stand.
func trueDisplay(stream []told) display {
	alarms, markers := map[string]told{}, map[string]told{}
	for _, e := range slices.SortedFunc(slices.Values(stream), func(a, b told) int { return a.turn - b.turn }) {
		switch {
		case e.kind == "b-a-o-tbl":
			alarms[e.uid] = e
		case e.kind == "b-a-o-can":
			delete(alarms, e.uid)
		case e.kind == "t-x-d-d":
			delete(alarms, e.uid)
			delete(markers, e.uid)
		case e.isStale:
			delete(markers, e.uid)
		default:
			markers[e.uid] = e
		}
	}
	s := display{}
	for _, e := range slices.AppendSeq(slices.Collect(maps.Values(alarms)), maps.Values(markers)) {
		if e.turn == max(alarms[e.uid].turn, markers[e.uid].turn) {
			s[e.uid] = e.text
		}
	}
	return s
}

// A thief's branch is read and then left.
func TestThePictureIsTheSameInAnyOrderOfReading(t *testing.T) {
	for seed := range longtest.Seeds[uint64](120) {
		r := &teller{Rand: rand.New(rand.NewPCG(seed, 0)), began: time.Now().Add(-time.Hour).Truncate(time.Second)}
		p := bareScreen()
		connected, away, onScreen := p.watch(nil), display{}, display{}
		shared := r.stream(nil, 1, 25)
		branch := r.stream(shared, 5, 20)
		r.readAll(p, branch[:len(branch)-10])
		away.read(t, p.take(p.watch(nil)))
		r.readAll(p, branch)
		p.strand(uint64(len(shared)))
		p.withdrawAll()
		stream := r.stream(shared, 3, 5)
		r.readAll(p, stream)
		want, fresh := trueDisplay(stream), display{}.read(t, p.take(p.watch(nil)))
		onScreen.read(t, p.take(connected))
		away.read(t, p.take(p.watch(nil)))
		if !maps.Equal(fresh, want) || !maps.Equal(onScreen, want) || !maps.Equal(away, want) {
			t.Fatalf("seed %d: for\n%v a new client has\n%v, a connected one\n%v, and one that was away\n%v", seed, want, fresh, onScreen, away)
		}
	}
}

func TestChatIsServedForADayAndWithdrawnWithItsBranch(t *testing.T) {
	s := newStory(t)
	s.send("old", "b-t-f", "yesterday", "", -messageLife-time.Minute)
	s.send("new", "b-t-f", "cross now", "", -time.Minute)
	w := s.watch(nil)
	s.expect(w, "cross now")
	s.strand(1)
	s.expect(w)
	s.withdrawAll()
	s.expect(w, `WITHDRAWN: the command post does not confirm the message "cross now"`)
}

func TestACancellationFromATermThatNobodyKnowsHidesNoAlarmOfTheStream(t *testing.T) {
	s := newStory(t)
	s.send("sos", "b-a-o-tbl", "alarm", "", time.Minute)
	alarm := s.picture.Look(picture.KeyOfUID("sos")).Words[0].Update
	s.send("sos", "b-a-o-can", "cancelled", `<emergency cancel="true"/>`, time.Minute)
	s.strand(0)
	if s.add(alarm, false); !slices.Contains(remarksOf(t, s.take(s.watch(nil))...), "alarm") {
		t.Error("the alarm stays cancelled")
	}
}

func TestAnEventThatIsRecoveredIsNotWithdrawn(t *testing.T) {
	s := newStory(t)
	w := s.watch(nil)
	s.send("sos", "b-a-o-tbl", "alarm", `<link uid="sos"/><emergency type="911 Alert"/>`, time.Minute)
	s.strand(0)
	s.add(tidecast.Update{Cursor: bridgetest.Place(2, 7), Recovered: true, Origin: bridgetest.Place(1, 1), Body: s.picture.Look(picture.KeyOfUID("sos")).Words[0].Body}, false)
	s.withdrawAll()
	s.expect(w, "alarm")
}

func TestAClientThatWasFrozenIsSentNothingThatWentStaleMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := bareScreen()
		w := p.watch(func() {})
		p.isLive = func(time.Time, tidecast.Update, cot.Event) bool { return true }
		for seq, life := range []time.Duration{2 * time.Second, time.Hour} {
			p.picture.Early(picture.Read(tidecast.Update{Cursor: bridgetest.Place(1, uint64(seq+1)), Body: []byte(bridgetest.EventText(life.String(), life.String(), life))}))
			p.refresh()
		}
		time.Sleep(20 * time.Second)
		if got := remarksOf(t, p.take(w)...); !slices.Equal(got, []string{"1h0m0s"}) {
			t.Errorf("it was sent %q", got)
		}
	})
}
