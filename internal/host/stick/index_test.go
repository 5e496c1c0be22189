package stick

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

// publishMixed makes some 1,000 packets of readings, long updates, orders and reports, of which a few were sent at any time of two days.
func (s *testSite) publishMixed(random *rand.Rand) {
	for range 200 { // its term starts
		s.step()
	}
	open, publisher := 0, packet.Publisher{1, byte(random.Uint32()), byte(random.Uint32()), byte(random.Uint32())}
	for n := range uint64(300 + random.IntN(1200)) {
		offer := ledger.Offer{Publisher: publisher, Counter: n + 1, Body: make([]byte, random.IntN(2500)), Urgent: random.IntN(3000) == 0, New: true}
		offer.Done = func(_ time.Duration, o ledger.Outcome) {
			if open--; o.Verdict != ledger.Accepted {
				s.t.Fatalf("an update came to %+v", o)
			}
		}
		if random.IntN(10) == 0 {
			offer.Label.Subject = "gauges/1"
		}
		open++
		if s.nodes[0].Offer(s.now, offer); random.IntN(300) == 0 {
			offer.Counter, offer.Publisher[4], offer.Publisher[5], offer.Publisher[6] = 1, 1, byte(n), byte(n>>8)
			offer.Label = packet.Label{Sender: "one", Sent: anyTime(random)}
			open++
			s.nodes[0].Offer(s.now, offer)
		}
		if n%100 == 0 {
			s.step()
		}
	}
	for steps := 0; open > 0 || steps < 30; steps++ {
		if s.step(); steps > 1000 {
			s.t.Fatalf("%d updates are not answered", open)
		}
	}
}

// anyTime is often at the very edge of a slot.
func anyTime(random *rand.Rand) time.Time {
	return firstDay.Add(time.Duration(random.IntN(48*12))*5*time.Minute + time.Duration(random.IntN(3)-1)*time.Millisecond)
}

// A search need not count as missing a broken update whose time is known, and is not wanted.
var missingCount = regexp.MustCompile(`\d+ accepted updates are missing`)

// found is all that a search says, and how often its progress leapt.
func found(t *testing.T, stick string, r Reading) (said []string, leaps int) {
	last := uint64(0)
	r.Update = func(u ledger.Update) error { said = append(said, fmt.Sprint(u.Cursor, u.Name)); return nil }
	r.Stranded, r.Gap = r.Update, func(_, _ uint64) {}
	r.Progress = func(done, _ uint64) {
		if done-last > packet.BlockSize {
			leaps++
		}
		last = done
	}
	_, err := Read(t.Context(), stick, r)
	return append(said, missingCount.ReplaceAllString(fmt.Sprint(err), "some are missing")), leaps
}

// expectSeeksEqualScans returns how many parts the seeks did not read.
func expectSeeksEqualScans(t *testing.T, stick string, random *rand.Rand) (leaps int) {
	var times []time.Time
	found(t, stick, Reading{Wants: func(u ledger.Update) bool {
		if !u.Label.Sent.IsZero() {
			times = append(times, u.Time, u.Label.Sent)
		}
		return false
	}})
	for range 4 {
		at := times[random.IntN(len(times))]
		since, until := at.Add(-time.Duration(random.IntN(2))*time.Hour), at.Add(time.Millisecond+time.Duration(random.IntN(2))*time.Hour)
		switch random.IntN(6) {
		case 0:
			since = time.Time{}
		case 1:
			until = time.Time{}
		}
		has := func(t time.Time) bool { return !t.IsZero() && !t.Before(since) && (until.IsZero() || t.Before(until)) }
		scan := Reading{After: uint64(random.IntN(2) * random.IntN(3000)), Wants: func(u ledger.Update) bool { return has(u.Time) || has(u.Label.Sent) }}
		seek := scan
		seek.Since, seek.Until = since, until
		seek.MayWant = func(t time.Time, l *packet.Label) bool { return has(t) || l != nil && has(l.Sent) }
		want, _ := found(t, stick, scan)
		got, leapt := found(t, stick, seek)
		if leaps += leapt; !slices.Equal(got, want) {
			t.Errorf("from %v until %v, the seek gives %d lines and %s, and the scan %d and %s", since, until, len(got), got[len(got)-1], len(want), want[len(want)-1])
		}
	}
	return leaps
}

// The clock is set at random, within terms and between them. The stick first gets a branch that later loses, and at last it loses packets.
func TestASeekGivesWhatAFullScanDoes(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(3) {
		s, stick, random := newSite(t), t.TempDir(), rand.New(rand.NewPCG(seed, 1))
		work := func(terms int) {
			for range terms {
				for range 1 + random.IntN(2) {
					s.clockError = anyTime(random).Sub(firstDay) - s.now - time.Duration(random.IntN(4))*time.Second
					s.publishMixed(random)
				}
				s.stop()
				s.start()
			}
			s.stop()
		}
		export := func() {
			if _, err := s.exportStopped(s.Folder("post"), stick); err != nil && !errors.Is(err, ErrIncomplete) {
				t.Fatal(err)
			}
		}
		work(1)
		old := copyOf(t, filepath.Dir(s.Folder("post")))
		s.start()
		work(2)
		export()
		leaps := expectSeeksEqualScans(t, stick, random)
		for _, name := range []string{"post", "one", "two"} {
			must(t, os.RemoveAll(logFolder(s.Folder(name))))
			must(t, os.Rename(logFolder(filepath.Join(old, name)), logFolder(s.Folder(name))))
		}
		s.start()
		work(4)
		export()
		leaps += expectSeeksEqualScans(t, stick, random)
		hole := uint64(random.IntN(3000))
		s.alter(stick, func(log *store.Log, _ *manifest) { log.Withdraw(0, hole, hole+70) })
		if leaps += expectSeeksEqualScans(t, stick, random); leaps == 0 {
			t.Errorf("seed %d: no search used the index", seed)
		}
	}
}

func TestAnExportMakesItsLostIndexAgain(t *testing.T) {
	s, stick := newSite(t), t.TempDir()
	s.publish(indexedPackets + 100)
	s.stop()
	s.export("post", stick)
	must(t, os.Truncate(filepath.Join(stick, store.ValueFile(indexName)), 10))
	for want := range 2 {
		if said, leaps := found(t, stick, hourOf(9)); leaps != want || !slices.Equal(said, []string{"<nil>"}) {
			t.Errorf("it leapt %d times, and said %q", leaps, said)
		}
		s.export("post", stick)
	}
}

func TestAnEarlierReleasesIndexIsNotAskedForFirstCopies(t *testing.T) {
	s, stick := exported(t)
	s.stop()
	must(t, os.RemoveAll(logFolder(s.Folder("post"))))
	_, err := s.seed("post", stick)
	must(t, err)
	s.start()
	must(t, s.nodes[0].Promote(s.now))
	for range 200 {
		s.step()
	}
	s.publish(2 * indexedPackets)
	view := s.nodes[0].View()
	for range 2 { // the next export makes them again
		_, err = s.tryExport("post", stick)
		wantError(t, err, "not heard from")
		folder, err := vfs.OpenFolder(stick)
		must(t, err)
		var disk jobs
		value, before, err := openIndex(folder, &disk, view)
		must(t, err)
		before.HasFirstCopies = false
		must(t, saveJSON(value, &disk, before))
		_, after, err := openIndex(folder, &disk, view)
		must(t, errors.Join(err, folder.Close()))
		if want := int(view.FirstSplit() / indexedPackets); len(after.Entries) != want || len(before.Entries) <= want {
			t.Errorf("of %d entries %d are believed, and %d are before the split", len(before.Entries), len(after.Entries), want)
		}
	}
}
