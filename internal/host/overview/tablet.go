package overview

import (
	"math"
	"time"

	"tidecast/internal/protocol/admit"
	"tidecast/internal/protocol/watch"
)

const (
	// behindLag is the delay that the mesh promises to stay under.
	behindLag = 5
	// A disk is low under lowHours at the pace of the last hour, or under lowBytes at any.
	lowHours, lowBytes = 6, 256 << 20
	// leastTrend is the shortest span whose growth says anything of the hours to come, and not of one burst.
	leastTrend = 10 * time.Minute
	// A report stands for the present for reportLife. It stands twice as long where the period is under briskPeriod,
	// since news of a death would then have overtaken it, and only for briskPeriod where that news may wait for a longer period.
	reportLife, briskPeriod = time.Minute, 30 * time.Second
)

// lag is the tablet's own figure. One that is too small to be reported is worked out from the pace.
func (d *drawing) lag(c watch.Contact) float64 {
	return max(c.Lag.Seconds(), min(float64(c.Behind)/max(d.Stream.Pace, c.Intake, 1), watch.LeastLag.Seconds()))
}

func (d *drawing) isBehind(c watch.Contact) bool {
	return c.Flags&watch.CatchingUp != 0 || d.lag(c) >= behindLag
}

func (d *drawing) isSilent(c watch.Contact) bool { return c.Silent(d.Now) }

func (d *drawing) isOld(c watch.Contact) bool {
	age := d.Now - c.Made
	return age > 2*reportLife || c.Period >= briskPeriod && (age > reportLife || c.Unwatched && age > briskPeriod)
}

func (d *drawing) tablet(c watch.Contact) Tablet {
	has := func(flag watch.Flags) bool { return c.Flags&flag != 0 }
	t := Tablet{
		State: Current, Spare: has(watch.Spare), Quota: has(watch.Trimming), Contact: tenths((d.Now - c.Made).Seconds()),
		Version: c.Build, Behind: c.Behind, Intake: math.Round(c.Intake), Lag: tenths(d.lag(c)),
	}
	switch {
	case d.isSilent(c) && c.Linked: // its neighbours have it again
		t.State, t.Lag = Unconfirmed, nil
	case d.isSilent(c):
		t.State, t.Lag = Silent, nil
	case d.isOld(c):
		t.State, t.Lag = Unconfirmed, nil
	case d.isBehind(c):
		if t.State = Behind; c.Intake > d.Making {
			t.CatchUp = tenths(float64(c.Behind) / (c.Intake - d.Making))
		}
		if d.Stream.Observers.Excuse(c.ID) {
			t.State = Observing
		}
	}
	for _, link := range c.Links {
		t.Links = append(t.Links, Link{To: d.name(link.Peer), Rate: math.Round(link.Rate)})
	}
	low := false
	if has(watch.RoomKnown) {
		if t.DiskFree = &c.Free; !t.Quota {
			t.DiskHours, low = d.diskLife(c.Free)
		}
	}
	note := func(when bool, trouble string) {
		if when {
			t.addTrouble(trouble)
		}
	}
	note(has(watch.DiskFailing), "disk full or failing, or folder in memory")
	note(low && !has(watch.DiskFailing), "disk nearly full")
	note(has(watch.Damaged), "found damage on its disk")
	note(has(watch.Forgeries), "was sent forged data")
	note(c.IsSick() && c.Trouble() == admit.Starved, "short of processor time, or held up by its disk")
	note(c.IsSick() && c.Trouble() == admit.Slack && t.CatchUp == nil, "takes in far less than its links could bring")
	note(d.names[c.ID] == "", "not on this post's roster")
	return t
}

func (t *Tablet) addTrouble(trouble string) {
	if t.Trouble = append(t.Trouble, trouble); t.State == Current || t.State == Behind || t.State == Observing || t.State == Unconfirmed {
		t.State = Trouble
	}
}

// diskLife is the hours that free bytes last, where that can be told. A new post spreads its growth
// over leastTrend, so it warns only of a disk that would be low even if the stream stopped till then.
func (d *drawing) diskLife(free int64) (hours *float64, low bool) {
	if d.Growth.Bytes == 0 {
		return nil, free < lowBytes
	}
	left := float64(free) / float64(d.Growth.Bytes) * max(d.Growth.Span, leastTrend).Hours()
	if d.Growth.Span >= leastTrend {
		hours = tenths(left)
	}
	return hours, left < lowHours || free < lowBytes
}
