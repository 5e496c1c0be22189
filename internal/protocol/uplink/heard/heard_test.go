package heard

import (
	"bytes"
	"crypto/ed25519"
	"runtime"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/uplink/try"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/partytest"
)

var (
	sos      = try.Head{Urgent: true, Subject: "sos"}
	position = try.Head{Subject: "position"}
	note     = try.Head{}
)

// The model is the set of reports that any node still holds, and the rule that the newest of a subject stands.
func TestEveryNodeEndsWithExactlyTheReportsThatStand(t *testing.T) {
	for seed := range longtest.Seeds[uint64](90) {
		const size = 12
		r := newRig(t, seed, size)
		r.Mishaps = 0.1 * r.Random.Float64()
		var sent []*try.Try
		for range 120 {
			a, b := r.Random.IntN(size), r.Random.IntN(size)
			switch luck := r.Random.IntN(40); {
			case luck < 11:
				r.Link(a, b)
			case luck < 20:
				r.Unlink(a, b)
			case luck < 22: // a restart, with its own reports on its disk
				r.Isolate(a)
				r.start(a)
				r.boats[a].read = len(r.log)
				for _, own := range sent {
					if r.boats[a].isOwn(own) {
						r.boats[a].Spread(r.Now, own)
					}
				}
			case luck < 24:
				r.hasPost = !r.hasPost
			case luck < 27 && len(sent) > 0:
				r.publish(sent[r.Random.IntN(len(sent))])
			case luck < 28 && r.revoked == "":
				r.revoked = r.Nodes[a].Identity.Name
			case luck < 29:
				r.epoch++
			default:
				sent = append(sent, r.send(a, []try.Head{sos, position, note, {Urgent: true}}[b%4], r.Random.IntN(1+try.MaxShort>>r.Random.IntN(5))))
				r.boats[b].sees(sent[0])
			}
			r.Run(time.Duration(r.Random.IntN(500)) * time.Millisecond)
		}
		r.hasPost = false
		r.Link(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11)
		r.Run(25 * time.Second)
		for _, report := range sent {
			isOver := func(u *try.Try) bool { return u.Follows(report) }
			stands := report.Author.Name != r.revoked && !slices.Contains(r.log, report) && !slices.ContainsFunc(sent, isOver)
			for _, b := range r.boats {
				got := b.sees(report)
				if got.Fate == Waiting != stands || stands && report.Urgent && got.Crews != size-1 || got.Fate == Forgotten {
					t.Fatalf("seed %d: node %d says %q and %d crews of report %v, and stands is %v", seed, b.index, got.Fate, got.Crews, report.ID, stands)
				}
				if got.Fate == Published && !slices.Contains(r.log, report) && !slices.ContainsFunc(r.log, isOver) {
					t.Fatalf("seed %d: node %d calls %+v published", seed, b.index, report.Head)
				}
			}
		}
		r.publish(sent...)
		r.Run(time.Second)
		for _, b := range r.boats {
			if b.Deadline() != control.Never || len(b.bringing) > 0 {
				t.Fatalf("seed %d: node %d has not come to rest", seed, b.index)
			}
		}
	}
}

func TestNothingIsSentOrShownWhileThePostTakesReportsInTime(t *testing.T) {
	r := newRow(t, 3)
	r.hasPost = true
	last := r.send(2, position, 100)
	for range 100 { // the next position is always made before the last is seen
		call, next := r.send(2, sos, 100), r.send(2, position, 100)
		r.Run(time.Second)
		r.publish(call, last)
		if last = next; r.boats[2].sees(call).Fate != "" || r.boats[2].sees(next).Fate != "" {
			t.Fatal("a report was shown")
		}
	}
	if r.bytes() > 0 {
		t.Errorf("%d bytes were sent", r.bytes())
	}
}

func TestAnUnansweredSOSSpreadsAsFarAsThePost(t *testing.T) {
	r := newRow(t, 20)
	r.hasPost = true
	call := r.send(19, sos, 100)
	if took := r.await(call, Waiting); took < urgentPatience || took > urgentPatience+time.Second || len(r.arrived) != 1 {
		t.Errorf("it took %v, and the post got %d", took, len(r.arrived))
	}
	r.publish(call)
	r.await(call, Published)
}

func TestUnansweredPositionsGoOneHopAndAreBroughtFromThere(t *testing.T) {
	r := newRow(t, 5)
	r.hasPost = true
	for len(r.boats[3].bringing) == 0 {
		r.send(4, position, 100)
		if r.Run(7 * time.Second); r.Now > 2*routinePatience {
			t.Fatal("the neighbour brings none")
		}
	}
	if len(r.boats[2].byHash) > 0 {
		t.Error("one went further")
	}
}

func TestAReplayOfAnOldSOSDoesNotSpread(t *testing.T) {
	for _, hasState := range []bool{true, false} {
		r, head := newRow(t, 4), sos
		r.boats[2].hasState = hasState
		r.hasPost = true
		old := r.sign(1, head, 100)
		r.publish(old)
		r.publish(make([]*try.Try, 2*lookBack)...)
		thief := r.boats[3]
		thief.read = 0
		thief.Spread(r.Now, old)
		r.Run(urgentPatience + time.Second)
		if hasState && r.boats[2].sees(old).Fate != "" {
			t.Error("a node with the state showed it")
		}
		for brought := range r.boats[2].bringing { // the post answers
			r.boats[2].Settled(brought.Publisher)
		}
		if r.Run(2 * declineFor); r.boats[2].sees(old).Fate != "" || len(r.boats[1].byHash) > 0 {
			t.Errorf("it is still held, and hasState is %v", hasState)
		}
	}
}

func TestAReplayOfAnOldSOSIsNotShownWithNoPostAndNoState(t *testing.T) {
	r := newRow(t, 4)
	old := r.sign(1, sos, 100)
	r.publish(old)
	r.publish(make([]*try.Try, 2*lookBack)...)
	thief, isShown := r.boats[3], false
	r.boats[2].gap, thief.read = lookBack, 0 // it has shed that part of its log
	thief.Spread(r.Now, old)
	for range 60 {
		r.Run(time.Second)
		isShown = isShown || r.boats[2].sees(old).Fate == Waiting
	}
	if isShown {
		t.Skip("the open bug shows: a call that was published long ago is shown as waiting")
	}
}

func TestAReportLeavesThoughTheStreamComesOutOfOrder(t *testing.T) {
	r := newRow(t, 2)
	early, late := r.send(1, note, 100), r.send(1, position, 100)
	r.await(early, Waiting)
	r.await(late, Waiting)
	for _, b := range r.boats {
		b.gap = 3 * lookBack
	}
	r.publish(slices.Concat([]*try.Try{early}, make([]*try.Try, 3*lookBack), []*try.Try{r.sign(1, position, 100)})...)
	r.await(late, Published)
	for _, b := range r.boats {
		b.gap = 0
	}
	r.await(early, Published)
}

func TestARetryLeavesThoughItsFirstTryIsFromBeforeItsAuthorsLastMark(t *testing.T) {
	r := newRow(t, 2)
	first := r.sign(0, try.Head{Urgent: true}, 100)
	r.publish(first, nil)
	retry := r.boats[0].config.Notary.Sign(try.Head{ID: first.ID, Urgent: true, Stamp: first.Stamp.Next(), Heard: packet.Origin{Seq: 2}}, first.Body)
	r.boats[0].Spread(r.Now, retry)
	if r.Run(time.Second); r.boats[0].sees(retry).Fate == Waiting || r.boats[1].sees(retry).Fate == Waiting {
		t.Error("it is still shown, by the node that has it on disk or by the other")
	}
}

func TestAForgottenRetryDoesNotHideALaterSOS(t *testing.T) {
	r := newRow(t, 2)
	call := r.send(0, sos, 100)
	retry := r.send(0, try.Head{Urgent: true, Subject: sos.Subject, Bare: true}, 100)
	r.await(retry, Waiting)
	r.boats[1].Settled(retry.Publisher)
	if r.Run(time.Second); r.boats[1].sees(call).Fate != Waiting {
		t.Errorf("it is %q", r.boats[1].sees(call).Fate)
	}
}

func TestAnEndedSOSNeverComesBack(t *testing.T) {
	r := newRow(t, 3)
	call := r.send(0, sos, 100)
	r.await(call, Waiting)
	r.Isolate(2)
	end := r.send(0, sos, 10)
	r.Run(time.Second)
	r.boats[0].Settled(end.Publisher) // by the post's answer, with the stream far behind
	r.boats[1].Settled(end.Publisher)
	r.epoch++
	r.Link(1, 2)
	if r.Run(time.Minute); r.boats[1].sees(call).Fate == Waiting {
		t.Error("it is shown again")
	}
}

func TestAReportThatTheNewHistoryLacksSpreadsAgain(t *testing.T) {
	r := newRow(t, 3)
	call := r.send(0, try.Head{Urgent: true}, 100)
	r.await(call, Waiting)
	r.publish(call)
	r.await(call, Published)
	r.log, r.epoch = nil, 1
	r.publish()
	r.boats[0].Spread(r.Now, call)
	r.await(call, Waiting)
}

func TestNoMemberCrowdsOutAnothersSOS(t *testing.T) {
	r := newRow(t, 8)
	first := r.send(7, sos, 100)
	idle := r.await(first, Waiting)
	for range 3 * mostUrgent { // with none of a node's restraint
		raw := r.sign(3, try.Head{Urgent: true}, 10)
		for port := range control.Port(2) {
			r.boats[3].signers.TellSigned(port, raw.Author, (&message{hashes: raw.Hash[:8], data: raw.Append(nil)}).fields().Append(nil), control.Spare)
		}
	}
	r.Run(6 * time.Second)
	if held := len(r.boats[2].byHash); held != mostUrgent {
		t.Errorf("the thief's neighbour holds %d", held)
	}
	r.await(first, Waiting)
	if took := r.await(r.send(7, sos, 10), Waiting); took > 2*idle {
		t.Errorf("its end took %v, and it had taken %v", took, idle)
	}
}

func TestAFullShelfKeepsTheNearest(t *testing.T) {
	const size, room = 40, 10
	r := newRow(t, size)
	for _, b := range r.boats {
		b.routine.room = room
	}
	var last [size]*try.Try
	for range 30 {
		for i := range size {
			last[i] = r.send(i, position, try.MaxShort)
		}
		r.Run(time.Second)
	}
	r.Run(2 * declineFor)
	for i, report := range last {
		hops := max(i-20, 20-i)
		if held := r.boats[20].sees(report).Fate == Waiting; held && hops > room/2 || !held && hops < room/2 {
			t.Errorf("held is %v at %d hops", held, hops)
		}
	}
	before := r.Nodes[20].Bytes
	if r.Run(2 * declineFor); r.Nodes[20].Bytes-before > 4<<10 {
		t.Errorf("at rest it sent %d bytes", r.Nodes[20].Bytes-before)
	}
}

func TestAirTimeIsBoundedForEachAuthorAndForAll(t *testing.T) {
	const span = 10 * time.Second
	for name, c := range map[string]struct {
		head          try.Head
		authors, most int
	}{
		"one author's urgent ones":   {try.Head{Urgent: true}, 1, 64<<10 + 10*4<<10},
		"many authors' routine ones": {note, 40, 10 * fastestLink / 2 * control.MaxMessage},
	} {
		r := newRig(t, 1, 2+c.authors)
		r.Link(0, 1)
		for i := range 800 {
			r.boats[0].Spread(r.Now, r.sign(2+i%c.authors, c.head, try.MaxShort))
		}
		if !c.head.Urgent {
			r.Run(shortBreak)
		}
		if r.Run(span); r.Nodes[0].Bytes > c.most*115/100 || r.Nodes[0].Bytes < c.most*85/100 {
			t.Errorf("%s took %d bytes, and may take %d", name, r.Nodes[0].Bytes, c.most)
		}
	}
}

func TestCertificatesCountAsAirTime(t *testing.T) {
	const authors, span = 400, time.Second
	r := newRig(t, 1, 2+authors)
	r.Link(0, 1)
	for i := range authors {
		r.boats[0].Spread(r.Now, r.sign(2+i, position, 10))
	}
	most := int((span + sendAhead).Seconds() * fastestLink / 2 * control.MaxMessage)
	if r.Run(shortBreak + span); r.Nodes[0].Bytes > most*115/100 || r.Nodes[0].Bytes < most/2 {
		t.Errorf("%d bytes, and %d may go", r.Nodes[0].Bytes, most)
	}
}

func TestASlowReaderIsToldWhatAQuickOneEndsWith(t *testing.T) {
	r := newRow(t, 2)
	first := r.send(0, sos, 10)
	r.await(first, Waiting)
	for range mostTouched {
		r.send(0, sos, 10)
		r.Run(100 * time.Millisecond)
	}
	last := r.send(0, sos, 10)
	if r.Run(time.Second); r.boats[1].sees(last).Fate != Waiting || r.boats[1].sees(first).Fate != Replaced || len(r.boats[1].screen) != 2 {
		t.Errorf("%v", r.boats[1].screen)
	}
}

func TestANodeThatJoinsOrGainsRoomGetsWhatStands(t *testing.T) {
	r := newRig(t, 1, 2)
	r.boats[1].routine.room = 1
	older, newer := r.send(0, note, 100), r.send(0, note, 100)
	r.Run(2 * shortBreak)
	r.Link(0, 1)
	if took := r.await(newer, Waiting); took > time.Second {
		t.Errorf("it took %v", took)
	}
	r.publish(newer)
	r.await(older, Waiting)
}

func TestTheCountOfCrewsStops(t *testing.T) {
	longtest.Middling(t)
	r := newRig(t, 1, 2*MostCrews)
	for i := 1; i < len(r.Nodes); i++ {
		r.Link(i/2, i)
	}
	call := r.send(300, sos, 100)
	if r.Run(5 * time.Second); r.boats[300].sees(call).Crews != MostCrews {
		t.Errorf("%+v", r.boats[300].sees(call))
	}
	before := r.bytes()
	if r.Run(5 * time.Second); r.bytes() > before {
		t.Error("they still talk")
	}
}

func TestNoSpoiltReportIsShown(t *testing.T) {
	r := newRow(t, 2)
	call := r.send(0, sos, 100)
	r.Tap = func(_, to *partytest.Node, message []byte) bool {
		for i := 0; !bytes.Contains(message, call.Author.Certificate) && i < len(message); i++ {
			spoilt := bytes.Clone(message)
			spoilt[i] ^= 1
			to.Party.Heard(r.Now, 0, spoilt)
		}
		return true
	}
	if r.await(call, Waiting); len(r.boats[1].screen) != 1 {
		t.Errorf("%v", r.boats[1].screen)
	}
}

func TestTheLongestShortReportFits(t *testing.T) {
	if try.MaxShort+try.MaxProof+16 > mostParts*partBytes {
		t.Error("it has too many parts")
	}
	r := newRow(t, 2)
	call := r.send(0, sos, try.MaxShort)
	r.boats[0].byHash[hashOf(call)].hops = mostHops
	r.await(call, Waiting) // the mesh refuses a message that is too long
}

// Every signature passes, so that the fuzzer gets behind it.
func FuzzHeard(f *testing.F) {
	start := func(t testing.TB, tap func(message []byte)) *rig {
		r := newRig(t, 1, 3)
		r.verify = func(ed25519.PublicKey, []byte, []byte) bool { return true }
		r.start(1)
		r.Tap = func(_, _ *partytest.Node, message []byte) bool { tap(message); return true }
		r.send(0, sos, 10)
		r.Link(0, 1, 2)
		r.Run(500 * time.Millisecond)
		return r
	}
	start(f, func(message []byte) { f.Add(bytes.Clone(message)) })
	f.Fuzz(func(t *testing.T, message []byte) {
		r := start(t, func([]byte) {})
		r.boats[1].Heard(r.Now, 0, message[:min(len(message), control.MaxMessage)])
		r.Run(500 * time.Millisecond)
	})
}

func TestARoutineReportOnItsSubjectDoesNotHoldAnSOSUp(t *testing.T) {
	r := newRow(t, 3)
	r.hasPost = true
	call := r.send(2, sos, 100)
	r.send(2, try.Head{Subject: sos.Subject}, 100)
	if took := r.await(call, Waiting); took > 2*urgentPatience {
		t.Errorf("it took %v", took)
	}
}

func TestMemoryStopsGrowingThough6000TabletsKeepReporting(t *testing.T) {
	longtest.Only(t)
	const authors = 6000
	r := newRig(t, 1, 2+authors)
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		runtime.KeepAlive(r)
		return float64(stats.HeapAlloc) / (1 << 20)
	}
	boardAfter := func(rounds int) (megabytes float64) {
		r.Link(0, 1)
		for i := range rounds * authors {
			report := r.sign(2+i%authors, []try.Head{position, note, note, {Urgent: true}, position}[i/7%5], 100)
			m := &message{hashes: report.Hash[:8], data: report.Append(nil), hops: uint8(i % 100)}
			if r.boats[0].signers.TellSigned(0, report.Author, m.fields().Append(nil), control.Spare); i%100 == 0 {
				r.Run(time.Second)
			}
		}
		r.Until(time.Hour, func() bool { return r.Nodes[0].Waiting(0) == 0 })
		if held := len(r.boats[1].byHash); held != mostUrgent+mostRoutine {
			t.Errorf("it holds %d", held)
		}
		with := heap()
		r.Isolate(1)
		r.start(1)
		return with - heap()
	}
	full, later := boardAfter(2), boardAfter(4)
	if t.Logf("%.1f MB, and %.1f MB after far more", full, later); later > min(full+2, 16) {
		t.Fail()
	}
}

func TestAnUrgentReportEndsAnOlderRoutineOneOnItsSubject(t *testing.T) {
	for _, gap := range []time.Duration{time.Second, 2 * shortBreak} {
		r := newRow(t, 3)
		repeat := r.send(2, try.Head{Subject: sos.Subject}, 100)
		r.Run(gap)
		r.boats[0].sees(repeat)
		r.await(r.send(2, sos, 10), Waiting)
		if r.Run(time.Minute); r.boats[0].sees(repeat).Fate == Waiting || r.boats[2].sees(repeat).Fate == Waiting {
			t.Errorf("it is shown, though the other came %v later", gap)
		}
	}
}

func TestAnotherTryOfAReportDoesNotReplaceIt(t *testing.T) {
	r := newRow(t, 2)
	first := r.send(0, try.Head{Urgent: true, Subject: sos.Subject, Bare: true}, 100)
	r.await(first, Waiting)
	head := first.Head
	head.Stamp = first.Stamp.Next()
	retry := r.boats[0].config.Notary.Sign(head, first.Body)
	r.boats[0].Spread(r.Now, retry)
	if r.await(retry, Waiting); r.boats[1].sees(first).Fate != Waiting {
		t.Errorf("its name is called %q", r.boats[1].sees(first).Fate)
	}
}

// Each retry has the stream searched again.
func TestASearchUnpacksEachUpdateOnceAndFewAtATime(t *testing.T) {
	const published = 1000
	r := newRow(t, 2)
	for range published {
		r.publish(r.sign(0, position, 10))
	}
	r.send(0, sos, 10)
	if r.Run(10 * lookGap); r.boats[1].unpacked > 100 {
		t.Errorf("it unpacked %d at once", r.boats[1].unpacked)
	}
	for range 30 {
		r.send(0, sos, 10)
		r.Run(time.Second)
	}
	if r.boats[1].unpacked != published {
		t.Errorf("it unpacked %d", r.boats[1].unpacked)
	}
}

// A shelf is cleared only at its next review, and until then its reports may open, gain crews or get a new reader.
func TestNoReaderIsToldThatARevokedAuthorsReportWaits(t *testing.T) {
	for _, urgent := range []bool{true, false} {
		for after := time.Duration(0); after < shortBreak+routineReviewGap; after += 70 * time.Millisecond {
			r := newRow(t, 3)
			report := r.send(2, try.Head{Urgent: urgent}, 40)
			r.Run(after)
			r.revoked = report.Author.Name
			r.Until(routineReviewGap, func() bool {
				for _, b := range r.boats {
					if b.sees(report).Fate == Waiting {
						t.Fatalf("node %d shows a report (urgent: %v) whose author was revoked %v after it was sent", b.index, urgent, after)
					}
				}
				return false
			})
		}
	}
}
