package cotout

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/base/cot"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/screentest"
)

// playedATAK is a bridge, and a client that keeps its markers and alerts whatever the bridge does.
type playedATAK struct {
	*tablet
	markers, alerts map[string]string
}

func (a *playedATAK) Read(u tidecast.Update)        { a.Early(u) }
func (a *playedATAK) Watch(e tidecast.Event)        { a.hear(e) }
func (a *playedATAK) Look(s tidecast.Status)        { a.picture.NoteStatus(s) }
func (a *playedATAK) Strand(shared tidecast.Cursor) { a.screen.strand(shared.Seq) }

// Restart empties the client too, since it would keep what the next bridge learns of only from the history.
func (a *playedATAK) Restart() bool {
	*a = playedATAK{newTablet(a.t), map[string]string{}, map[string]string{}}
	return false
}

func (a *playedATAK) events(w *watcher) (all []cot.Event) {
	for _, text := range a.screen.take(w) {
		e, err := cot.Parse(text)
		if err != nil {
			a.t.Fatal(err)
		}
		all = append(all, e)
	}
	return all
}

// Picture has the orders that a new client gets, since no client forgets one.
func (a *playedATAK) Picture() (p screentest.Picture) {
	a.screen.look(tidecast.Latest.Seq)
	for _, e := range a.events(a.atak) {
		switch {
		case e.IsCancel():
			delete(a.alerts, e.UID)
		case e.IsAlarm():
			a.alerts[e.UID] = e.Remarks
		case e.Deletes != "":
			delete(a.markers, e.Deletes)
		case !e.IsChat():
			a.markers[e.UID] = e.Callsign
		}
	}
	fresh := a.screen.watch(nil)
	defer a.screen.leave(fresh)
	a.screen.take(fresh)
	a.screen.greet(fresh, "A-3")
	for _, e := range a.events(fresh) {
		if strings.Contains(e.UID, cot.Post.UID) && !strings.HasPrefix(e.Remarks, "CANCELLED") {
			p.Orders = append(p.Orders, e.Remarks)
		}
	}
	p.Drawn = slices.AppendSeq(slices.Collect(maps.Values(a.markers)), maps.Values(a.alerts))
	return p
}

func TestEveryClientEndsWithWhatStands(t *testing.T) {
	longtest.Unraced(t)
	t.Parallel()
	screentest.Play(t, 90, newPlayedATAK)
}

func TestEveryClientEndsWithWhatDevicesLastSaid(t *testing.T) {
	longtest.Unraced(t)
	t.Parallel()
	screentest.PlayDevices(t, 600, newPlayedATAK)
}

func newPlayedATAK(t *testing.T) screentest.Screen {
	a := &playedATAK{tablet: &tablet{t: t}}
	a.Restart()
	return a
}

func TestAValueThatIsGivenAgainStandsInATAK(t *testing.T) {
	longtest.Unraced(t)
	screentest.PlayRetries(t, 90, newPlayedATAK)
}
