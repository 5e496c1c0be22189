package election

import (
	"slices"
	"time"

	"tidecast/internal/base/tagged"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/wire"
)

// A spare's clock may have stood still while it was off. If no post has told it the time since, it asks its voters, which have gone on counting
// from the last packet. Otherwise its side of a split would seem older than it is.

// timeTag is an added field. In a call it asks for the post's time, and in an answer it has that, in Unix milliseconds.
const timeTag tagged.Tag = 4

func (e *Election) addedToCall() (added wire.Added) {
	if e.poll != nil && e.node.LacksPostsTime() {
		return added.WithNumber(timeTag, 1)
	}
	return added
}

func (e *Election) addedToAnswer(now time.Duration) (added wire.Added) {
	if message.AddedTo(e.call.raw).Field(timeTag).Number == 0 {
		return added
	}
	return added.WithNumber(timeTag, uint64(max(e.node.PostNow(now).UnixMilli(), 0)))
}

// takeVotersTime takes the second latest, so that no one tablet can put it forward. Each may be late, but an honest one is never early.
func (e *Election) takeVotersTime(now time.Duration, p *poll) {
	var leads []time.Duration // of the post's time over the node's running time
	for _, v := range p.answers {
		if v.postsLead != 0 && v.Term == e.node.Term().ID() {
			leads = append(leads, v.postsLead)
		}
	}
	if slices.Sort(leads); len(leads) >= 2 && e.node.LacksPostsTime() {
		e.node.HeardLeastTime(now, time.Unix(0, 0).Add(leads[len(leads)-2]).Add(now))
	}
}

// postsLeadIn is 0 if an answer has no time.
func postsLeadIn(now time.Duration, raw []byte) time.Duration {
	const latest = 1 << 42 // in the year 2109, and well within a Duration
	if milliseconds := message.AddedTo(raw).Field(timeTag).Number; 0 < milliseconds && milliseconds < latest {
		return time.Duration(milliseconds)*time.Millisecond - now
	}
	return 0
}
