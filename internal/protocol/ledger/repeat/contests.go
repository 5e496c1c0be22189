package repeat

import (
	"slices"
	"time"

	"tidecast/internal/base/packet"
)

// mostVersions is how many all contests hold together, before each is cut down to its last. That takes about 10 MB.
const mostVersions = 1 << 15

// contests has those of all subjects, by their hashes. Its memory grows with the subjects and not with their updates: an earlier version
// counts only if a later one proves to be a retry, and the history is then read again for it.
type contests struct {
	whole map[uint64]contest
	// plain has those that were cut down to a holder which this history first accepted. Most are, and they take a third of the room.
	plain map[uint64]plainContest
	// versions counts those in whole, and left those that the last cutting left there.
	versions, left int
}

type plainContest struct {
	publisher                       packet.Publisher
	counter, seq, n, event, content uint64
	term                            packet.Term
	unixNano                        int64
	partial                         bool
}

func newContests() contests {
	return contests{whole: map[uint64]contest{}, plain: map[uint64]plainContest{}}
}

func (p plainContest) holder() version {
	return version{
		publisher: p.publisher, counter: p.counter, seq: p.seq, n: p.n, event: p.event, content: p.content,
		place: packet.Origin{Term: p.term, Seq: p.seq}, time: time.Unix(0, p.unixNano), knownAt: p.n, judged: true,
	}
}

// plainOf reports false if that would lose anything of a contest with one version.
func plainOf(c contest) (plainContest, bool) {
	v := c.holder
	p := plainContest{v.publisher, v.counter, v.seq, v.n, v.event, v.content, v.place.Term, v.time.UnixNano(), c.partial}
	again := p.holder()
	isTimeKept := again.time.Equal(v.time)
	again.time = v.time
	return p, isTimeKept && again == v && len(c.versions) == 1 && c.versions[0] == v
}

// get is zero for a subject that has had no update.
func (all *contests) get(subject uint64) contest {
	if p, isPlain := all.plain[subject]; isPlain {
		return contest{holder: p.holder(), versions: []version{p.holder()}, partial: p.partial}
	}
	return all.whole[subject]
}

func (all *contests) put(subject uint64, c contest) {
	delete(all.plain, subject)
	all.versions += len(c.versions) - len(all.whole[subject].versions)
	if all.whole[subject] = c; all.versions > mostVersions+all.left {
		all.cutDown()
	}
}

// cutDown spares the contests in which a retry has come to light.
func (all *contests) cutDown() {
	all.versions = 0
	for subject, c := range all.whole {
		if c.widenings == 0 && c.open() == nil {
			if last := len(c.versions) - 1; last > 0 {
				c.versions, c.partial = slices.Clone(c.versions[last:]), true
			}
			if p, isPlain := plainOf(c); isPlain {
				delete(all.whole, subject)
				all.plain[subject] = p
				continue
			}
			all.whole[subject] = c
		}
		all.versions += len(c.versions)
	}
	all.left = all.versions
}
