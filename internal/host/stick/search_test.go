package stick

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/store"
)

// hourOf reads what the post's clock puts in that hour of the first day.
func hourOf(hour int) Reading {
	has := func(t time.Time) bool {
		return t.Truncate(time.Hour).Equal(firstDay.Add(time.Duration(hour) * time.Hour))
	}
	return Reading{
		MayWant: func(t time.Time, _ *packet.Label) bool { return has(t) },
		Wants:   func(u ledger.Update) bool { return has(u.Time) },
		Since:   firstDay.Add(time.Duration(hour) * time.Hour), Until: firstDay.Add(time.Duration(hour+1) * time.Hour),
	}
}

func TestASearchByTimeFindsEveryUpdateOfAClockThatJumps(t *testing.T) {
	s, stick, want := newSite(t), t.TempDir(), map[int][]uint64{}
	for _, stay := range [][2]int{{5, 100}, {2, 1}, {5, 70}, {9, 3}, {2, 130}, {70, 1}, {5, 1}} {
		s.clockError = time.Duration(stay[0]) * time.Hour
		for n := range uint64(stay[1]) {
			want[stay[0]] = append(want[stay[0]], s.published+n+1)
		}
		s.publish(uint64(stay[1]))
	}
	s.stop()
	s.export("post", stick)
	for _, hour := range []int{0, 2, 5, 9, 70} {
		var got []uint64
		r := hourOf(hour)
		r.Update = func(u ledger.Update) error { got = append(got, u.Cursor.Seq); return nil }
		r.Gap = func(first, last uint64) { t.Errorf("it took %d to %d for missing", first, last) }
		if _, err := Read(t.Context(), stick, r); err != nil || !slices.Equal(got, want[hour]) {
			t.Errorf("hour %d gave %v and %v, want %v", hour, got, err, want[hour])
		}
	}
	two := hourOf(2)
	two.Count = 5
	if honest, _, err := readCounting(t, stick, two); honest != 5 || err != nil {
		t.Errorf("five matches were asked for, and it gave %d and %v", honest, err)
	}
}

func TestASearchSaysWhatItCouldNotLookAt(t *testing.T) {
	s, stick := exported(t)
	s.alter(stick, func(log *store.Log, _ *manifest) { log.Withdraw(0, 64, 128) })
	_, _, err := readCounting(t, stick, hourOf(9))
	wantError(t, err, "64 accepted updates are missing")
}

func TestASearchChecksWhatItPrintsAndWithASiteAllElse(t *testing.T) {
	s, stick := exported(t)
	s.alter(stick, func(log *store.Log, _ *manifest) { forge(log, 130) })
	elsewhen := hourOf(9)
	elsewhen.Site = hex.EncodeToString(s.members[0].Site[:])
	for _, r := range []Reading{hourOf(0), elsewhen} {
		_, forged, err := readCounting(t, stick, r)
		if wantError(t, err, "it has been altered"); forged > 0 {
			t.Errorf("it gave %d forged updates", forged)
		}
	}
}

func TestASearchThatFindsNothingShowsProgressAndCanBeStopped(t *testing.T) {
	_, stick := exported(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	r, furthest := hourOf(9), uint64(0)
	r.Progress = func(done, _ uint64) {
		if furthest = done; done > 0 {
			stop()
		}
	}
	if _, err := Read(ctx, stick, r); !errors.Is(err, context.Canceled) || furthest != packet.BlockSize {
		t.Errorf("it got to %d, and gave %v", furthest, err)
	}
}

// BenchmarkSearch has an update in each packet, as a slow stream does. It seeks one of 72 equal hours, scans for it, and reads all.
func BenchmarkSearch(b *testing.B) {
	s, stick := newSite(b), b.TempDir()
	for hour := range 72 {
		s.clockError = time.Duration(hour)*time.Hour + time.Minute - s.now
		s.publish(*updates / 72)
	}
	s.stop()
	s.export("post", stick)
	scan := hourOf(40)
	scan.Since, scan.Until = time.Time{}, time.Time{}
	for name, r := range map[string]Reading{"seek": hourOf(40), "scan": scan, "all": {}} {
		r.Update = func(ledger.Update) error { return nil }
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := Read(b.Context(), stick, r)
				must(b, err)
			}
			b.ReportMetric(float64(*updates)*float64(b.N)/b.Elapsed().Seconds(), "packets/s")
		})
	}
}
