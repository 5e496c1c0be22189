package watch

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/base/site"
)

// The reports show the post which of its observers it cannot do without.

// OnlyWays picks each of some members without which no reported links would lead to a tablet that is not one of them.
func (w *Watch) OnlyWays(now time.Duration, members []site.ID) (ways []site.ID) {
	links := w.reportedLinks()
	reachWithout := func(member site.ID) (tablets int) {
		for id := range walk([]site.ID{w.id}, func(id site.ID) []Link {
			if c := w.contact(id); id == member || id != w.id && c != nil && c.Silent(now) {
				return nil
			}
			return links[id]
		}) {
			if !slices.Contains(members, id) {
				tablets++
			}
		}
		return tablets
	}
	all := reachWithout(site.Nobody)
	return slices.DeleteFunc(slices.Clone(members), func(member site.ID) bool { return reachWithout(member) == all })
}

// Disks lists those of some members that are heard and can save, the best linked first. It also counts the others that cannot save.
func (w *Watch) Disks(now time.Duration, members []site.ID) (working []site.ID, othersFailing int) {
	rates := map[site.ID]float64{}
	for id, c := range w.heard {
		switch isMember, fails := slices.Contains(members, id), c.Flags&DiskFailing != 0; {
		case id == w.id || w.contact(id) == nil || c.Silent(now):
		case isMember && !fails:
			working = append(working, id)
			for _, link := range c.Links {
				rates[id] += link.Rate
			}
		case !isMember && fails:
			othersFailing++
		}
	}
	slices.SortFunc(working, func(a, b site.ID) int { return cmp.Or(cmp.Compare(rates[b], rates[a]), cmp.Compare(a, b)) })
	return working, othersFailing
}
