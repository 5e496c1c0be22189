package rollcall

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

func (r *rig) timesSheet(order ledger.Name, at int64, members ...site.Member) sheet {
	return r.nodes[0].signSheet(r.stream.post.SignSecret, r.caller.recorder.lastTimes(order).with(members, at)[0])
}

// inquire gives the receipts of the rig's order that are not missing.
func (r *rig) inquire(members []site.Member, sheets ...[]byte) (found []string) {
	var archive Archive
	archive.Add(sheets...)
	for _, one := range archive.Inquire(*r.nodes[0], members).Receipts(&r.roll.order.Update) {
		if one.State != Missing {
			found = append(found, fmt.Sprintf("%d%s@%d", one.Member.ID, one.Member.Name, max(one.NoLaterThan.Unix(), 0)))
		}
	}
	return found
}

func TestAnInquiryListsOnlyWhatAnHonestPostOrTheTabletSigned(t *testing.T) {
	r := newRig(t)
	order, roster, a, b := r.roll.order.Name, r.stream.post.Roster, r.nodes[1].Identity.Member, r.nodes[2].Identity.Member
	who, when := r.sheetOf(order, a).raw, r.timesSheet(order, 50, a, b).raw
	twin := r.nodes[4].Identity.Member
	twin.ID = a.ID
	for name, c := range map[string]struct {
		members []site.Member
		sheets  [][]byte
		stolen  bool
		want    []string
	}{
		"a time alone lists nobody":  {roster, [][]byte{who, when}, false, []string{"1a@50"}},
		"the later version counts":   {roster, [][]byte{r.sheetOf(order, a, b).raw, who}, false, []string{"1a@0", "2b@0"}},
		"another order's":            {roster, [][]byte{r.sheetOf(ledger.Name{8}, a).raw}, false, nil},
		"a tablet's forgery":         {roster, [][]byte{r.nodes[1].signSheet(r.nodes[1].Identity.SignSecret, r.sheetOf(order, b)).raw}, false, nil},
		"a thief's":                  {roster, [][]byte{who, when}, true, nil},
		"a word outlives the theft":  {nil, [][]byte{who, when, r.nodes[2].signWord(order, packet.Term{})}, true, []string{"2b@0"}},
		"another has that number":    {[]site.Member{twin}, [][]byte{who}, false, nil},
		"two rosters give it to two": {append(slices.Clone(roster), twin), [][]byte{who}, false, []string{"1@0"}},
		"no roster":                  {nil, [][]byte{who, when}, false, []string{"1@50"}},
	} {
		if r.stream.stolen = c.stolen; !slices.Equal(r.inquire(c.members, c.sheets...), c.want) {
			t.Errorf("%s: it lists %q", name, r.inquire(c.members, c.sheets...))
		}
	}
}

func TestEachOfThousandsOfAcknowledgementsKeepsItsFirstTimeThoughTheClockJumps(t *testing.T) {
	r, random, want := newRig(t), rand.New(rand.NewPCG(1, 2)), map[site.ID]time.Time{}
	recorder, order := &r.caller.recorder, &r.roll.order.Update
	for range 40 {
		r.stream.clock = time.Unix(random.Int64N(1<<32), random.Int64N(1e9))
		for range random.IntN(400) {
			id := site.ID(1 + random.IntN(6000))
			if recorder.record(entry{Name: order.Name, State: Acknowledged}, &site.Member{ID: id}); want[id].IsZero() {
				want[id] = time.Unix(r.stream.clock.Unix()+1, 0)
			}
		}
		recorder.wake(recorder.startedAt + recordGap)
	}
	var archive Archive
	if err := archive.AddShelf(r.nodes[0].FS); err != nil {
		t.Fatal(err)
	}
	if _, got := archive.Inquire(*r.nodes[0], nil).gather(order); !maps.Equal(got, want) || len(archive.Sheets()) > len(want)/80 {
		t.Errorf("it has %d of %d times, or wrong ones, in %d sheets", len(got), len(want), len(archive.Sheets()))
	}
}

func FuzzAnArchive(f *testing.F) {
	r := newRig(f)
	a := r.nodes[1].Identity.Member
	who := r.sheetOf(r.roll.order.Name, a).raw
	f.Add(r.timesSheet(r.roll.order.Name, 50, a).raw)
	f.Fuzz(func(t *testing.T, raw []byte) {
		if s, sound := readSheet(raw); sound && s.Kind == whenAcknowledged && s.Term == r.stream.TermID() {
			raw = r.nodes[0].sign(r.stream.post.SignSecret, sheetDomain, bytes.Clone(raw[:len(raw)-ed25519.SignatureSize]))
		}
		if found := r.inquire(nil, who, raw); len(found) > 1 {
			t.Errorf("it lists %q", found)
		}
	})
}
