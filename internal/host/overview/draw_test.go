package overview

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/watch"
)

// twoRings is a site in which every member has four links of 400 packets a second.
func twoRings(members int) *Sources {
	s := &Sources{}
	for id := range site.ID(members) {
		s.Roster = append(s.Roster, site.Member{ID: id, Name: fmt.Sprint("Boat ", id)})
		s.Contacts = append(s.Contacts, watch.Contact{Report: watch.Report{ID: id, Flags: watch.RoomKnown, Free: 1e10}})
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 2 {
		order := random.Perm(members)
		for i, a := range order {
			near, far := &s.Contacts[a], &s.Contacts[order[(i+1)%members]]
			near.Links, far.Links = append(near.Links, watch.Link{Peer: far.ID, Rate: 400}), append(far.Links, watch.Link{Peer: near.ID, Rate: 400})
		}
	}
	return s
}

func TestAMissingReportIsNotTakenForANarrowPlace(t *testing.T) {
	s := twoRings(100)
	s.Contacts = s.Contacts[:60]
	if o := s.Draw(); o.Counts[Unheard] != 40 || o.Narrowest.Rate != 1600 || !o.Narrowest.Partial {
		t.Errorf("the counts are %v, and the narrowest place %+v", o.Counts, *o.Narrowest)
	}
}

func TestDiskHoursFollowThePace(t *testing.T) {
	s := twoRings(10)
	s.Stream.Pace = 300
	s.Contacts[1].Free, s.Contacts[2].Free = 5e9, 5e9
	s.Contacts[2].Flags |= watch.Trimming
	rows := s.Draw().Tablets
	if low, quota, roomy := rows[0], rows[1], rows[2]; low.State != Trouble || *low.DiskHours != 4 ||
		quota.State != Current || quota.DiskHours != nil || roomy.State != Current || *roomy.DiskHours != 8 {
		t.Errorf("the first rows are %+v", rows[:3])
	}
}

func BenchmarkDraw(b *testing.B) {
	for _, members := range []int{800, 10000} {
		b.Run(fmt.Sprint(members), func(b *testing.B) {
			for s := twoRings(members); b.Loop(); {
				text, err := json.Marshal(s.Draw())
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(len(text)), "bytes")
			}
		})
	}
}
