package mqtt

import (
	"maps"
	"strings"
	"testing"

	"tidecast/internal/api/bridge"
	"tidecast/internal/testkit/bridgetest"
)

func TestABrokerThatHasGoneBackToItsLastSaveLosesNoEqualReading(t *testing.T) {
	s := newShed(t)
	h := s.newHand()
	h.noteLull(true)
	h.publish(true)
	saved := maps.Clone(s.notes)
	h.deliver(false, 1, "photo", "tip", "tip")
	h.publishDeaf()
	s.notes = saved
	h.connect()
	h.deliver(true, 1, "door", "tip", "tip")
	h.resume(searchIn(s.post))
	s.notes.store(h.nextErrand(false).notes...)

	next := s.newHand()
	next.deliver(true, 1, "door", "tip", "tip")
	next.publish(true)
	s.expect(6)
}

func TestABacklogWhoseIDsComeRoundAgainIsKnownWhenItIsSentAgain(t *testing.T) {
	h := newShed(t).newHand()
	for range 2 {
		h.deliver(true, 1, tips(mqttWindow+10)...)
		h.connect()
	}
	if h.Unaccepted() != mqttWindow+10 {
		t.Errorf("%d were taken", h.Unaccepted())
	}
}

func TestAReadingThatHasExpiredLeavesThoseBehindItKnown(t *testing.T) {
	for _, sameFolder := range []bool{true, false} {
		s := newShed(t)
		h := s.newHand()
		h.deliver(false, 1, tips(4)...)
		h.offerUnanswered()
		if h.connect(); !sameFolder {
			h = s.newHand()
		}
		h.deliver(true, 1, "tip")
		h.deliver(true, 3, tips(2)...)
		h.publish(true)
		s.expect(4)
	}
}

// offerUnanswered leaves the post with all the readings, and the broker with their offers.
func (h hand) offerUnanswered() {
	h.resume(searchIn(h.shed.post))
	h.SendAll()
	e := h.nextErrand(false)
	h.shed.notes.store(e.notes...)
	for h.done(e); h.Offer(0); {
	}
}

func TestNoOfferIsMadeAgainAheadOfOneThatAnotherSessionHas(t *testing.T) {
	s := newShed(t)
	o := s.start()
	for _, session := range []string{"one", "another"} {
		o.Add(&bridge.Message{Body: []byte(session), Delivery: bridge.Delivery{Session: session}})
	}
	if o.SendAll(); len(s.post.Series) != 2 {
		t.Error("two sessions share a series, which a successor could resume out of turn")
	}
}

// The broker's window is full of equal readings, so each id goes to a new one as soon as it is acknowledged.
func comeRound(t *testing.T, publish func(hand)) {
	s := newShed(t)
	first := s.newHand()
	first.deliver(false, 7, tips(2)...)
	first.resume(searchIn(s.post))
	s.notes.store(first.nextErrand(false).notes...)
	publish(first)
	second := s.newHand()
	for _, id := range []int{8, 40_000, 7} {
		second.deliver(true, id, "tip")
	}
	second.publish(true)
	s.expect(4)
}

func TestAMarkCancelsNoReadingThatHasItsIDTheNextTimeRound(t *testing.T) {
	comeRound(t, hand.publishDeaf)
}

func TestAnEntryCancelsNoSavedReadingThatHasItsIDTheNextTimeRound(t *testing.T) {
	comeRound(t, func(h hand) { h.publish(false) })
}

func TestAFolderThatComesBackARoundOfIDsLaterTakesNoNewReadingForItsOwn(t *testing.T) {
	s := newShed(t)
	first := s.newHand()
	first.deliver(false, 7, "tip")
	first.publish(false)
	second := s.newHand()
	second.deliver(true, 7, "tip")
	second.deliver(false, 40_000, "tip")
	second.publish(true)
	first.connect()
	first.deliver(true, 7, "tip")
	first.publish(true)
	s.expect(3)
}

func TestAPlainMarkCancelsNoReadingThatHasItsIDTheNextTimeRound(t *testing.T) {
	s := newShed(t)
	s.room = 0
	first := s.newHand()
	first.deliver(false, 6, tips(2)...)
	first.resume(searchIn(s.post))
	first.publishDeaf()
	second := s.newHand()
	second.deliver(true, 8, tips(mqttWindow)...)
	if second.noteLull(false); !second.resume(searchIn(s.post)) || second.Unaccepted() != mqttWindow {
		t.Errorf("%d of %d new readings are left to publish", second.Unaccepted(), mqttWindow)
	}
}

func TestASuccessorPublishesNoReadingThatHadPassedAPhoto(t *testing.T) {
	for _, room := range []int{0, 1000} {
		s, photo := newShed(t), strings.Repeat("x", 20_000)
		if s.room = room; room == 0 {
			s.witnesses = map[uint64]bool{}
		}
		first := s.newHand()
		first.deliver(false, 1, photo, "tip", "tip")
		first.resume(searchIn(s.post))
		first.Offer(0)
		_ = first.Save()
		e := first.nextErrand(true)
		s.read(e)
		for first.done(e); first.Offer(0); {
		}
		s.expect(2)
		second := s.newHand()
		second.deliver(true, 1, photo, "tip", "tip", "tip")
		second.noteLull(false)
		second.publish(true)
		s.expect(4)
	}
}

func TestAnUntoldOfferGivesWayToAnotherBridges(t *testing.T) {
	s := newShed(t)
	first := s.newHand()
	first.deliver(false, 7, "tip")
	first.resume(searchIn(s.post))
	first.SendAll() // which makes the offer, and waits for the broker
	s.expect(0)
	second := s.newHand()
	second.deliver(true, 7, "tip")
	second.offerUnanswered()
	first.connect()
	first.deliver(true, 7, "tip")
	first.publish(true)
	if s.expect(1); first.Unaccepted() > 0 {
		t.Error("it still waits")
	}
}

func TestABacklogCostsTheBrokerLittleToBeToldOf(t *testing.T) {
	const count = 20_000
	s := newShed(t)
	h := s.newHand()
	h.deliver(false, 2, tips(count)...)
	if h.resume(searchIn(s.post)); len(h.nextErrand(true).notes) > 1 {
		t.Error("pages tell of readings that only wait")
	}
	h.publishDeaf()
	size := 0
	for _, n := range h.nextErrand(true).notes {
		size += len(n.content)
	}
	if s.expect(count); size > 128<<10 {
		t.Errorf("%d bytes go ahead of the first acknowledgement", size)
	}
}

// The other bridge's update may be on a branch, where no search finds it.
func TestAnOfferThatAnotherBridgeHasMadeAndConfirmedKeepsItsName(t *testing.T) {
	s := newShed(t)
	first := s.newHand()
	first.deliver(false, 7, "tip")
	first.resume(searchIn(s.post))
	first.SendAll()
	s.notes.store(first.nextErrand(true).notes...) // whose answer it never gets
	second := s.newHand()
	second.deliver(true, 7, "tip")
	second.publish(true)
	first.connect()
	first.noteLull(true)
	first.resume(searchIn(bridgetest.NewModelPost(t)))
	first.publish(true)
	if s.expect(1); first.Unaccepted() > 0 {
		t.Error("it still waits")
	}
}

func FuzzReadLegacy(f *testing.F) {
	p := page{pageHead: pageHead{Counter: 3, NameSize: 1}, publisher: "p"}
	p.add(&bridge.Message{Place: 9}, bridge.Offer{Publisher: "p", Counter: 3, Ahead: true, Mark: 5})
	f.Add(p.encode(), []byte(`{"format":2,"head":1}`))
	f.Fuzz(func(t *testing.T, page, summary []byte) {
		parseRecord(summary)
		for _, e := range readLegacy(shelved{"p0": page, "0": page, summaryName: summary}).entries {
			if !e.accepted && e.offer != (bridge.Offer{}) && (e.offer.Counter == 0 || e.offer.Lane >= bridge.LaneCount || !publisherName.MatchString(e.offer.Publisher)) {
				t.Errorf("it would offer %+v", e.offer)
			}
		}
	})
}

func (s *shed) restartOnItsDisk(h *hand) {
	_ = h.Close() // the next finds nothing otherwise
	h.sender = newSender(h.Disk.(*bridgetest.SimDisk), s.post, "mqtt")
	saved, _ := h.Adopt()
	h.deliveries = newDeliveries("s", h.Outbox, h.folder, saved)
	h.MayRelease = h.mayRelease
	h.connect()
}

func TestASavedOfferThatCanHaveNoMarkWaitsForABrokerThatIsSlowToAnswer(t *testing.T) {
	s := newShed(t)
	h := s.newHand()
	h.deliver(false, 7, "tip")
	h.resume(searchIn(s.post))
	h.SendAll()
	s.restartOnItsDisk(&h)
	h.deliver(true, 7, "tip")
	h.resume(searchIn(s.post))
	h.publishDeaf()
	s.expect(0)
	h.publish(true)
	s.expect(1)
}

func TestEqualReadingsThatOnlyAFolderHasAreNotTakenForItsEarlierOnes(t *testing.T) {
	s := newShed(t)
	h := s.newHand()
	h.deliver(false, 2, tips(3)...)
	h.publish(true)
	h.deliver(false, 5, tips(3)...)
	clear(s.notes)
	s.notes.store(h.reconnected(legacy{}, s.room, false)...)
	h.connect()
	h.noteLull(true)
	h.publish(true)
	s.expect(6)
}

func TestAMarkCountsOnlyWhileTheBrokerHasItsWitness(t *testing.T) {
	for sessionLasts, want := range map[bool]int{true: 5, false: 10} {
		s := newShed(t)
		s.room, s.witnesses = 0, map[uint64]bool{}
		for _, again := range []bool{false, true} {
			h := s.newHand()
			if !sessionLasts {
				clear(s.witnesses)
			}
			h.deliver(again, 1, tips(5)...)
			h.noteLull(false)
			h.publish(false)
		}
		s.expect(want)
	}
}

func TestAPhotoThatIsTooLargeForJSONIsFoundByItsMark(t *testing.T) {
	s, photo := newShed(t), "cam"+strings.Repeat("\xff\n", 450_000)
	first := s.newHand()
	first.deliver(false, 7, photo)
	first.resume(searchIn(s.post))
	s.notes.store(first.nextErrand(false).notes...)
	first.publishDeaf()
	second := s.newHand()
	second.deliver(true, 7, photo)
	second.publish(true)
	s.expect(1)
	if plain, mark := bridge.WithoutMark([]byte(s.post.Log[0])); mark == 0 || string(plain) != string(envelope("cam", []byte(photo))) || !strings.HasSuffix(s.post.Log[0], "}\n"+photo) {
		t.Errorf("it came as %.80q", s.post.Log[0])
	}
}

func TestAnAcknowledgedReadingsEntryCancelsNoneThatGetsItsID(t *testing.T) {
	s := newShed(t)
	first := s.newHand()
	first.deliver(false, 7, tips(2)...)
	first.publish(false)
	s.notes.store(first.nextErrand(true).notes...) // and the broker reads the first's acknowledgement
	second := s.newHand()
	second.deliver(true, 8, "tip")
	second.deliver(true, 7, "tip")
	second.publish(true)
	s.expect(3)
}

func TestASavedReadingWaitsToComeAgainThoughTheBrokerIsSlowToAnswer(t *testing.T) {
	s := newShed(t)
	first := s.newHand()
	first.deliver(false, 7, "tip")
	first.resume(searchIn(s.post))
	s.notes.store(first.nextErrand(false).notes...)
	first.connect()
	first.publishDeaf()
	s.expect(0)
	first.deliver(true, 7, "tip")
	first.resume(searchIn(s.post))
	first.publishDeaf()
	s.expect(1)
	second := s.newHand()
	second.deliver(true, 7, "tip")
	second.publish(true)
	s.expect(1)
}

func TestTheBrokerIsToldOfEveryOffer(t *testing.T) {
	const count = 5000
	s := newShed(t)
	h := s.newHand()
	h.deliver(false, 2, tips(count)...)
	h.publish(false)
	if told := len(readLegacy(s.notes).entries); told != count {
		t.Errorf("it is told of %d offers of %d", told, count)
	}
}

func TestAFolderThatComesBackWithNoProofTakesNoNewReadingForItsOwn(t *testing.T) {
	const id = 1
	for want, witnesses := range map[int]map[uint64]bool{10: nil, 7: {}} {
		s := newShed(t)
		s.room, s.witnesses = 0, witnesses
		first, second := s.newHand(), s.newHand()
		first.deliver(false, id, tips(3)...)
		first.publish(false)
		second.deliver(true, id, "tip", "tip", "tip", "door")
		second.noteLull(false)
		second.resume(searchIn(bridgetest.NewModelPost(t))) // across a split
		second.publish(true)
		first.connect()
		first.deliver(true, id, tips(3)...)
		first.noteLull(false)
		first.resume(searchIn(&bridgetest.ModelPost{Log: s.post.Log[:3]}))
		first.publish(true)
		if s.expect(want); first.doubtful() != 3 {
			t.Errorf("it tells of %d that may be repeats", first.doubtful())
		}
	}
}

func TestAFolderNeedsNoWitnessUnderItsOwnSeal(t *testing.T) {
	s := newShed(t)
	s.room, s.witnesses = 0, map[uint64]bool{}
	h := s.newHand()
	h.noteLull(true)
	h.publish(true)
	h.deliver(false, 1, tips(3)...)
	h.noteFull()
	h.publishDeaf()
	s.expect(3)
	h.connect()
	h.deliver(true, 1, tips(3)...)
	h.noteLull(false)
	h.publish(true)
	s.expect(3)
}

func TestSavedReadingsThatComeAgainAfterALullGoOnceWithNoSeal(t *testing.T) {
	s := newShed(t)
	s.room = 0
	h := s.newHand()
	deliverRest := func(again bool) {
		leftOut := new(bridge.Message)
		leftOut.Accepted = true
		h.take(&arrival{qos: 1, again: again, packetID: 3}, leftOut)
		h.deliver(again, 4, tips(3)...)
	}
	h.deliver(false, 2, "door")
	deliverRest(false)
	h.connect()
	h.deliver(true, 2, "door")
	h.noteLull(false)
	h.publish(true)
	deliverRest(true)
	h.publish(true)
	s.expect(4)
}

func TestAnUnprovenReadingThatComesAfterALullIsPublishedAndToldOf(t *testing.T) {
	s := newShed(t)
	s.room = 0
	h := s.newHand()
	h.deliver(false, 2, "door", "tip")
	h.publish(false)
	h.connect()
	h.deliver(true, 2, "door")
	h.noteLull(false)
	h.publish(true)
	told := h.doubtful()
	h.deliver(true, 3, "tip")
	h.publish(true)
	if s.expect(4); told != 2 {
		t.Errorf("it tells of %d that may be repeats", told)
	}
}

func (h hand) said() *string {
	said := new(string)
	h.Notice = func(text string) { *said += text + "\n" }
	return said
}

// The broker sends the same in both runs, so the bridge can only publish, and say so.
func TestABridgeSaysThatItsBrokerHasGoneBackToItsLastSave(t *testing.T) {
	for _, goesBack := range []bool{false, true} {
		s := newShed(t)
		h := s.newHand()
		said := h.said()
		h.noteLull(true)
		h.deliver(false, 2, "tip")
		h.publish(true)
		saved := maps.Clone(s.notes)
		h.deliver(false, 3, tips(3)...)
		if h.publish(true); goesBack {
			s.notes = saved
		}
		if h.connect(); strings.Contains(*said, "up to 3 readings") != goesBack {
			t.Errorf("gone back: %v, and it said %q", goesBack, *said)
		}
	}
}

func TestABridgeSaysThatAReadingWhichItWasConfirmingMayComeTwice(t *testing.T) {
	for _, id := range []int{1, 2} {
		s := newShed(t)
		h := s.newHand()
		said := h.said()
		h.noteLull(true)
		h.deliver(false, 1, "tip")
		h.publish(false)
		s.notes.store(h.nextErrand(true).notes...) // the acknowledgement may be lost
		h.connect()
		h.deliver(true, id, "tip")
		h.noteLull(false)
		h.publish(true)
		if s.expect(2); strings.Contains(*said, "may be a repeat") != (id == 1) {
			t.Errorf("after packet %d it said %q", id, *said)
		}
	}
}

func TestASuccessorThatIsCutShortStillMarksWhatTheLastBridgeWasSent(t *testing.T) {
	s := newShed(t)
	first := s.newHand()
	first.noteLull(true)
	first.deliver(false, 1, "tip")
	first.publish(true)
	first.deliver(false, 2, "door", "gate")
	second := s.newHand()
	for _, sent := range [][]string{{"door"}, {"door", "gate"}} {
		second.noteCursor(bridgetest.Place(1, 1))
		second.deliver(true, 2, sent...)
		second.noteLull(false)
		second.resume(searchIn(s.post))
		s.notes.store(second.nextErrand(false).notes...)
		second.connect()
	}
	second.deliver(true, 2, "door", "gate")
	second.deliver(false, 4, "new")
	for i, m := range second.owed {
		if isMarked := !m.Heard.Term.IsZero(); isMarked != (i < 2) {
			t.Errorf("%s is to be marked: %v", m.Body, isMarked)
		}
	}
	s.notes.store(second.nextErrand(false).notes...)
	second.publish(true)
	if readLegacy(s.notes).Marks {
		t.Error("the duty has outlasted the repeats")
	}
}
