package uplink

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/vfs"
)

// linkUphill gives the rig a way to the post, on which nothing answers.
func (r *rig) linkUphill() *deafLinks {
	links := new(deafLinks)
	r.config.Outbox, r.config.Uphill = links, func(control.Port) float64 { return 400 }
	r.Joined(0, 0, r.members[1].Member)
	return links
}

// carry gives the post the pieces that a tablet has sent, and the tablet their answers.
func (d *deafLinks) carry(now time.Duration, tablet, post *rig) {
	tablet.Wake(now)
	sent := d.sent[0]
	d.sent[0] = nil
	for _, message := range sent {
		if message[0] != kindPiece {
			continue
		}
		p := post.notary.open(message[1+serialSize:])
		tablet.Heard(now, 0, slices.Concat([]byte{kindRelease, 0, 0}, message[1:1+serialSize]))
		if a := post.gate.take(now, p); p.wantsAnswer() && a.Standing != 0 {
			tablet.Heard(now, 0, post.notary.sealAnswer(a))
		}
	}
}

func (r *rig) offered() (bodies []string) {
	for _, o := range r.offers {
		bodies = append(bodies, string(o.Body))
	}
	return bodies
}

// sendInANewRun sends an urgent report, to a card that is full unless it saves.
func (r *rig) sendInANewRun(t *testing.T, text string, saves bool) *deafLinks {
	r.config.FS.(*vfs.Sim).SetCapacity(0)
	r.Uplink = New(0, r.config)
	links := r.linkUphill()
	if !saves {
		r.config.FS.(*vfs.Sim).SetCapacity(1)
	}
	must(t, r.send(Report{Body: []byte(text), Urgent: true}))
	r.Wake(0)
	return links
}

func TestAnUnsavedSOSNeverFollowsItsSendersLaterReport(t *testing.T) {
	for _, saves := range []bool{false, true} {
		tablet, post := newRig(t, 2), newRig(t, 0)
		atARelay := tablet.sendInANewRun(t, "SOS", false)
		tablet.sendInANewRun(t, "safe", saves).carry(0, tablet, post)
		if atARelay.carry(0, tablet, post); !slices.Equal(post.offered(), []string{"safe"}) {
			t.Errorf("the post took %q", post.offered())
		}
	}
}

func TestAnUnsavedSOSComesAtOnceAfterAnEarlierRunsReport(t *testing.T) {
	tablet, post := newRig(t, 2), newRig(t, 0)
	tablet.sendInANewRun(t, "safe", false).carry(0, tablet, post)
	links := tablet.sendInANewRun(t, "SOS", false)
	links.carry(0, tablet, post)
	if links.carry(0, tablet, post); !slices.Equal(post.offered(), []string{"safe", "SOS"}) {
		t.Errorf("the post took %q", post.offered())
	}
}
