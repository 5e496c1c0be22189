package overview

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/admit"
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

func TestDiskHoursFollowTheLastHour(t *testing.T) {
	s := twoRings(10)
	s.Growth = watch.Growth{Bytes: 1.25e9, Span: time.Hour}
	s.Contacts[1].Free, s.Contacts[2].Free = 5e9, 5e9
	s.Contacts[2].Flags |= watch.Trimming
	rows := s.Draw().Tablets
	if low, quota, roomy := rows[0], rows[1], rows[2]; low.State != Trouble || *low.DiskHours != 4 ||
		quota.State != Current || quota.DiskHours != nil || roomy.State != Current || *roomy.DiskHours != 8 {
		t.Errorf("the first rows are %+v", rows[:3])
	}
}

func TestABurstMarksNoDiskAsNearlyFull(t *testing.T) {
	for _, span := range []time.Duration{3 * time.Second, time.Minute, time.Hour} {
		s := twoRings(10)
		s.Stream.Pace, s.Growth = 20000, watch.Growth{Bytes: 23e6, Span: span}
		if o := s.Draw(); o.Counts[Current] != 9 || o.Post.Trouble != nil || o.Post.DiskHours != nil && *o.Post.DiskHours < 400 {
			t.Errorf("with 20 MB in %v, the post's row is %+v", span, o.Post)
		}
	}
}

func TestARelayIsAdvisedOnlyWhereTheLinksAreFull(t *testing.T) {
	for _, c := range []struct {
		pace, intake  float64
		holding, want bool
	}{{0, 0, false, false}, {1500, 1500, false, false}, {300, 300, true, false}, {4000, 4000, true, false}, {1500, 1500, true, true}} {
		s := twoRings(100)
		s.Stream.Pace, s.Stream.HoldingBack = c.pace, c.holding
		for i := range s.Contacts {
			s.Contacts[i].Intake = c.intake
		}
		if o := s.Draw(); o.Narrowest.Limiting != c.want || strings.Contains(o.Why, "the links to") != c.want {
			t.Errorf("%+v: a cut of %v is limiting: %v; %s", c, o.Narrowest.Rate, o.Narrowest.Limiting, o.Why)
		}
	}
}

func TestAForgerThatNobodyCanNameIsOwnedUpTo(t *testing.T) {
	s := twoRings(10)
	s.Contacts[2].Flags |= watch.Forgeries
	if o := s.Draw(); len(o.Warnings) != 1 || !strings.Contains(o.Warnings[0], "Boat 2 in the last hour. None was delivered, and nobody can tell who") {
		t.Errorf("the warnings are %q", o.Warnings)
	}
	s.Contacts[3].Remarks = []watch.Remark{{Kind: watch.Forger, About: 7}}
	if o := s.Draw(); len(o.Warnings) != 1 || !strings.Contains(o.Warnings[0], "accused") {
		t.Errorf("with an accusation, the warnings are %q", o.Warnings)
	}
}

func TestATrailAccusesOnlyATabletThatHadNothingFalseToPassOn(t *testing.T) {
	const accused, traced = "Boat 7 is accused of sending forged data by Boat 3.", "traced as far as Boat 3, Boat 7, each of which may only have passed it on"
	for name, c := range map[string]struct {
		change func(forger *watch.Contact)
		want   string
	}{
		"it has had no false symbol":     {func(*watch.Contact) {}, accused},
		"it had one of an earlier block": {func(c *watch.Contact) { c.Trail = watch.Trail{Source: 3, Block: 8, CleanFrom: 9} }, accused},
		"it blames its victim":           {func(c *watch.Contact) { c.Trail = watch.Trail{Source: 3, Block: 9, CleanFrom: 10} }, traced},
		"it has restarted since":         {func(c *watch.Contact) { c.LifeFrom = c.Made - time.Minute }, traced},
		"it has not reported since":      {func(c *watch.Contact) { c.Made -= time.Minute }, traced},
		"it has yet to check that block": {func(c *watch.Contact) { c.Flags |= watch.Lagging }, traced},
		"it blames nobody":               {func(c *watch.Contact) { c.Trail = watch.Trail{Source: 7, Block: 9, CleanFrom: 10} }, "as far as Boat 7, each"},
	} {
		s := twoRings(10)
		s.Now += time.Hour
		for i := range s.Contacts {
			s.Contacts[i].Made, s.Contacts[i].SilentAt = s.Now, s.Now
		}
		for victim, source := range map[int]site.ID{1: 2, 2: 3, 3: 7} {
			c := &s.Contacts[victim]
			c.Flags, c.Trail = c.Flags|watch.Forgeries, watch.Trail{Source: source, Block: 9, CleanFrom: 10}
			c.SourceFrom, c.TrailFrom = s.Now-time.Minute, s.Now-time.Minute
		}
		c.change(&s.Contacts[7])
		if o := s.Draw(); len(o.Warnings) != 1 || !strings.Contains(o.Warnings[0], c.want) {
			t.Errorf("where %s, the warnings are %q", name, o.Warnings)
		}
	}
}

func TestAForgerIsNamedWithItsAccusers(t *testing.T) {
	s := twoRings(10)
	for by, accused := range map[int]site.ID{2: 7, 3: 7, 7: 2} {
		s.Contacts[by].Remarks = []watch.Remark{{Kind: watch.Forger, About: accused}}
	}
	const want = "Boat 7 is accused of sending forged data by Boat 2, Boat 3."
	if o := s.Draw(); len(o.Warnings) != 2 || !strings.HasPrefix(o.Warnings[1], want) ||
		!slices.Equal(o.Tablets[1].Trouble, []string{"accused of sending forged data by Boat 2, Boat 3"}) {
		t.Errorf("the warnings are %q, and the rows %+v", o.Warnings, o.Tablets[:2])
	}
	s.Revoked = map[site.ID]bool{7: true}
	if o := s.Draw(); o.Warnings != nil {
		t.Errorf("once it is revoked, the warnings are %q", o.Warnings)
	}
}

func TestTabletsOfAnotherBuildAreNamedInOneWarning(t *testing.T) {
	s := twoRings(20)
	s.Contacts = s.Contacts[:10]
	for i := range s.Contacts {
		s.Contacts[i].Remarks = []watch.Remark{{Kind: watch.OtherWire, About: site.ID(10 + i), Wire: 1}}
	}
	const want = "Boat 10, Boat 11, Boat 12, Boat 13, Boat 14 and 5 more are each running another build, which speaks wire 1"
	if o := s.Draw(); len(o.Warnings) != 1 || !strings.HasPrefix(o.Warnings[0], want) || len(o.Tablets[9].Trouble) != 1 {
		t.Errorf("the warnings are %q, and the rows %+v", o.Warnings, o.Tablets)
	}
}

func TestHistoryOnFewerThanThreeDisksIsWarnedOf(t *testing.T) {
	s := twoRings(10)
	s.Scarce = 16384
	if o := s.Draw(); len(o.Warnings) != 1 || !strings.Contains(o.Warnings[0], "16,384 packets, is on fewer than three disks") {
		t.Errorf("the warnings are %q", o.Warnings)
	}
}

func TestThePostKnowsItsOwnBuildAsTabletsReportTheirs(t *testing.T) {
	s := twoRings(10)
	s.Build = "v1.10.1-0.20300131090000-0123456789ab+dirty"
	s.Contacts[1].Build = s.Build[:watch.LongestBuild]
	if o := s.Draw(); o.Post.Version != o.Tablets[0].Version {
		t.Errorf("the post has version %q, and a tablet of the same build %q", o.Post.Version, o.Tablets[0].Version)
	}
}

func TestTabletsOfAnotherVersionAreNamed(t *testing.T) {
	s := twoRings(30)
	s.Build, s.Contacts[5].Build, s.Contacts[28].Build, s.Contacts[29].Build = "1.0.0", "1.0.0", "0.9.0", "0.9.0"
	if o := s.Draw(); len(o.Warnings) != 1 || !strings.HasPrefix(o.Warnings[0], "Boat 28, Boat 29 are each running version 0.9.0") {
		t.Errorf("the warnings are %q", o.Warnings)
	}
}

func TestAPostThatAcceptsSaysToStopItsCopy(t *testing.T) {
	s := twoRings(10)
	s.Contacts[3].Remarks = []watch.Remark{{Kind: watch.Twin, About: s.Post}}
	if o := s.Draw(); len(o.Warnings) != 1 || !strings.HasSuffix(o.Warnings[0], "This one is accepting updates, so stop the other.") {
		t.Errorf("the warnings are %q", o.Warnings)
	}
}

func TestTheReasonStaysWhileThePaceSwingsBehindATabletThatFillsItsLink(t *testing.T) {
	s := twoRings(10)
	s.Roster = append(s.Roster, site.Member{ID: 10, Name: "Late"})
	s.Contacts = append(s.Contacts, watch.Contact{Report: watch.Report{
		ID: 10, Flags: watch.CatchingUp | watch.Returned, Behind: 2000, Lag: 30 * time.Second, Intake: 39, Links: []watch.Link{{Peer: 3, Rate: 40}},
	}})
	s.Contacts[3].Links = append(s.Contacts[3].Links, watch.Link{Peer: 10, Rate: 40})
	for i, pace := range []float64{2, 6, 36, 100} {
		s.Stream.Pace, s.Stream.HoldingBack, s.Stream.HeldLately = pace, i%2 == 0, true
		if o := s.Draw(); o.Why != "Late is catching up; the links to Late carry only 40 packets/s" || !o.Narrowest.Limiting {
			t.Errorf("at a pace of %v the reason is %q", pace, o.Why)
		}
	}
}

// A publisher that waits for its answers leaves the post with nothing to hold back, for a moment.
func TestTheReasonStaysWhileAPublisherPauses(t *testing.T) {
	s := twoRings(10)
	s.Roster = append(s.Roster, site.Member{ID: 10, Name: "Far"})
	s.Contacts = append(s.Contacts, watch.Contact{Report: watch.Report{ID: 10, Intake: 39, Links: []watch.Link{{Peer: 3, Rate: 40}}}})
	s.Contacts[3].Links = append(s.Contacts[3].Links, watch.Link{Peer: 10, Rate: 40})
	s.Stream.Pace, s.Stream.HeldLately = 38, true
	for _, s.Stream.HoldingBack = range []bool{true, false} {
		if o := s.Draw(); o.Why != "the links to Far carry only 40 packets/s" || !o.Narrowest.Limiting {
			t.Errorf("holding back %t, the reason is %q", s.Stream.HoldingBack, o.Why)
		}
	}
	if s.Stream.Pace = 5; s.Draw().Why != "" {
		t.Errorf("once the load has ended, the reason is %q", s.Draw().Why)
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

func TestTheReasonIsTheGovernorsOwn(t *testing.T) {
	s := twoRings(10)
	s.Stream.Pace, s.Stream.HoldingBack, s.Stream.Straggler = 5, true, 3
	for rule, want := range map[admit.Rule]string{admit.Ceiling: "is behind, and holds the stream to 23 packets/s", admit.Bound: "no more has yet been seen to arrive"} {
		if s.Stream.Limit = (admit.Limit{Rate: 23, Rule: rule}); !strings.HasSuffix(s.Draw().Why, want) {
			t.Errorf("under the %s, the reason is %q", rule, s.Draw().Why)
		}
	}
}
