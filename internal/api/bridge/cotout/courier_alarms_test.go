package cotout

import (
	"bytes"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/testkit/bridgetest"
)

func TestAnAlarmIsUrgentAfterARestartJustIfItIsANewOne(t *testing.T) {
	for name, c := range map[string]struct {
		before func(*tablet, *takClient)
		isNew  bool
	}{
		"it stands": {before: func(*tablet, *takClient) {}},
		"it has stood for long": {before: func(_ *tablet, c *takClient) {
			for range 2 * spareRecords {
				time.Sleep(10 * time.Second)
				hearAll(c, sosText())
				c.courier.save()
			}
		}},
		"it was silent for long": {func(*tablet, *takClient) { time.Sleep(picture.RepeatLife) }, true},
		"it was cancelled":       {func(_ *tablet, c *takClient) { hearAll(c, cancelText()); c.courier.save() }, true},
		"only the stream has its cancellation": {func(s *tablet, _ *takClient) {
			s.deliver(s.next("Boat 2", "cot/A-1-9-1-1", true, cancelText()))
		}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, disk := newTablet(t), bridgetest.NewSimDisk(1)
			start := func() *takClient {
				clear(disk.Locked)
				s.Bridge = &bridge.Bridge{Disk: disk, Notice: func(string) {}}
				client := s.client()
				client.courier.load("cot-out")
				client.id = time.Now().String()
				return client
			}
			first := start()
			hearAll(first, sosText())
			first.courier.save()
			c.before(s, first)
			for range 2 {
				time.Sleep(5 * time.Second)
				next := start()
				hearAll(next, sosText())
				next.courier.save()
				if all := next.courier.waiting.alarms.all(); all[len(all)-1].Report.Urgent != c.isNew {
					t.Errorf("%s: it is urgent: %t", name, !c.isNew)
				}
				c.isNew = false
			}
		})
	}
}

func TestABreachAfterItsCancellationIsUrgentAgain(t *testing.T) {
	client := newTablet(t).client()
	breach := fromATAK("fence", "b-a-g", `<emergency type="Geo-fence Breached"/>`)
	hearAll(client, breach, fromATAK("fence", "b-a-o-can", `<emergency cancel="true"/>`), breach)
	if all := client.courier.waiting.alarms.all(); len(all) != 3 || !all[2].Report.Urgent {
		t.Errorf("%d reports wait, and the last is not urgent", len(all))
	}
}

func TestALateClientGetsACrewsAlarmThoughThePostsClockIsDaysSlow(t *testing.T) {
	s := newTablet(t)
	u := s.next("Boat 1", "cot/A-1-9-1-1", true, sosText())
	u.Time = time.Now().Add(-48 * time.Hour)
	s.deliver(u)
	s.screen.noteClocks(tidecast.Status{PostNow: u.Time, LiveStale: new(0.0)})
	if got := bytes.Join(s.screen.take(s.screen.watch(nil)), nil); !bytes.Contains(got, []byte("b-a-o-tbl")) {
		t.Errorf("it got %s", got)
	}
}

func TestALateClientGetsJustTheLivePositionsWhateverTheTabletsClock(t *testing.T) {
	for _, off := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		s, now := newTablet(t), time.Now().Add(off)
		for uid, age := range map[string]time.Duration{"live": time.Second, "silent": time.Hour} {
			u := s.next("", "cot/"+uid, false, string(cot.Contact{UID: uid}.Position(cot.Point{Lat: 1, Lon: 1}, now.Add(-age), time.Minute)))
			u.Time = now.Add(-age)
			s.deliver(u)
		}
		s.screen.noteClocks(tidecast.Status{PostNow: now, LiveStale: new(0.0)})
		if got := string(bytes.Join(s.screen.take(s.screen.watch(nil)), nil)); !strings.Contains(got, `uid="live" type="a-`) || strings.Contains(got, `uid="silent" type="a-`) {
			t.Errorf("with the others' clocks %v off, it got %s", off, got)
		}
	}
}
