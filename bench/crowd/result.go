//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	judging "tidecast/bench/internal/trial"
)

// result has the figures of the judged time, each for the tablet that is worst in it.
type result struct {
	from, to time.Time
	paced    bool

	slowest         string
	rate            float64
	p99             time.Duration // an update that never came counts as coming at the end
	judged, missing int
	checked         int // updates at all tablets, over the whole run

	uses               map[string]map[string]use // by channel and kind
	handed, handedLate int64
}

// account takes the channels' use since it was last called.
func (r *result) account(channels []*channel) {
	r.uses, r.handed, r.handedLate = map[string]map[string]use{}, 0, 0
	for _, c := range channels {
		r.uses[c.name] = c.takeUses()
		r.handed += c.handed.Swap(0)
		r.handedLate += c.handedLate.Swap(0)
	}
}

func (r *result) judge(origin *timeline, tablets []*host, end time.Time) {
	first, last, began := origin.countAt(r.from), origin.countAt(r.to), origin.all()
	r.judged = last - first
	for _, h := range tablets {
		if rate := float64(h.got.countAt(r.to)-h.got.countAt(r.from)) / r.to.Sub(r.from).Seconds(); r.slowest == "" || rate < r.rate {
			r.slowest, r.rate = h.name, rate
		}
		got, delays := h.got.all(), []time.Duration(nil)
		for index := first; index < last; index++ {
			came := end
			if index < len(got) {
				came = got[index]
			}
			delays = append(delays, came.Sub(began[index]))
		}
		if len(delays) > 0 {
			r.p99 = max(r.p99, judging.Quantile(delays, 0.99))
		}
		r.missing, r.checked = max(r.missing, last-len(got)), r.checked+len(got)
	}
}

func (r result) String() string {
	var out strings.Builder
	since, seconds := "the post's reader", r.to.Sub(r.from).Seconds()
	if r.paced {
		since = "the offer"
	}
	fmt.Fprintf(&out, "slowest %.1f updates/s (%s), worst p99 %.2f s after %s; all %d updates read had the right bytes\n", r.rate, r.slowest, r.p99.Seconds(), since, r.checked)
	if r.judged == 0 {
		fmt.Fprintln(&out, "STALLED: the post had no new update in the judged time, so there is no p99")
	}
	if r.missing > 0 {
		fmt.Fprintf(&out, "BEHIND: a tablet still lacked %d updates at the end, so the true p99 may be higher\n", r.missing)
	}
	if r.handedLate*100 > r.handed {
		fmt.Fprintf(&out, "BUSY MACHINE: the rig handed %.1f%% of frames over more than %v late\n", 100*float64(r.handedLate)/float64(r.handed), tardy)
	}
	for _, name := range slices.Sorted(maps.Keys(r.uses)) {
		for _, kind := range slices.Sorted(maps.Keys(r.uses[name])) {
			u := r.uses[name][kind]
			fmt.Fprintf(&out, "  %-8s %-18s %5.1f%% of the air %7.1f frames/s %7.1f dropped/s\n", name, kind, 100*u.air.Seconds()/seconds, float64(u.frames)/seconds, float64(u.dropped)/seconds)
		}
	}
	return out.String()
}
