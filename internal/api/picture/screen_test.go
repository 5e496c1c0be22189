package picture

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/base/cot"
	"tidecast/internal/testkit/bridgetest"
)

// screen shows a picture as text. It looks only at what it is told has changed, and checks that against a look at everything.
type screen struct {
	*Picture
	t     testing.TB
	path  string
	seq   uint64
	now   time.Time
	shown map[Key]string
	told  []string
}

func newScreen(t testing.TB) *screen {
	return &screen{Picture: New(), t: t, now: time.Now().Truncate(time.Second)}
}

// onDisk has so little memory that nearly every word comes from its file.
func onDisk(t testing.TB) *screen {
	s := newScreen(t)
	s.path = filepath.Join(t.TempDir(), "picture")
	s.reopen()
	t.Cleanup(func() { s.Close() })
	return s
}

// reopen loses what was not saved, as a crash does.
func (s *screen) reopen() {
	s.Close()
	var err error
	if s.Picture, err = Open(s.path, func(text string) { s.told = append(s.told, text) }); err != nil || s.Trouble() != nil {
		s.t.Fatal(err, s.Trouble())
	}
	s.store.file.db.NoSync, s.store.cacheBytes, s.shown = true, 16<<10, nil
}

func (s *screen) save() {
	if _, err := s.Save(); err != nil {
		s.t.Fatal(err)
	}
}

func dump(u Unit) string {
	var lines []string
	for _, w := range u.Words {
		lines = append(lines, fmt.Sprintf("%t %d %s %d %d %q %s %t %v %q", w.MayBeOlder(), w.Kind, w.Name, w.Cursor.Seq, w.Footing, w.Fate, w.TwinOf, w.Reshaped, w.FreshUntil.Unix(), w.To))
	}
	return strings.Join(lines, "\n")
}

func (s *screen) lookAtAll() map[Key]string {
	all := map[Key]string{}
	for _, key := range s.keys() {
		all[key] = dump(s.Look(key))
	}
	return all
}

func (s *screen) swapCache(bytes int) (before int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before, s.store.cacheBytes = s.store.cacheBytes, bytes
	return before
}

func (s *screen) refresh() {
	s.t.Helper()
	keys, all := s.Changes()
	defer s.swapCache(s.swapCache(cacheBytes)) // or the check takes most of the time
	if all || s.shown == nil {
		s.shown = s.lookAtAll()
	}
	for _, key := range keys {
		if s.shown[key] = dump(s.Look(key)); s.shown[key] == "" {
			delete(s.shown, key)
		}
	}
	whole := s.lookAtAll()
	for _, key := range slices.Concat(slices.Collect(maps.Keys(whole)), slices.Collect(maps.Keys(s.shown))) {
		if whole[key] != s.shown[key] {
			s.t.Fatalf("the screen was not told that %q has changed from\n%s\nto\n%s", key, s.shown[key], whole[key])
		}
	}
}

// next is the stream's next update, a second after the last.
func (s *screen) next(sender, subject, body string) tidecast.Update {
	s.seq, s.now = s.seq+1, s.now.Add(time.Second)
	u := tidecast.Update{Cursor: bridgetest.Place(1, s.seq), Name: tidecast.Name{1, byte(s.seq >> 8), byte(s.seq)}, Body: []byte(body), Sender: sender, Time: s.now}
	if e, err := cot.Parse(u.Body); err == nil {
		if u.Urgent = e.IsUrgent(); subject == "cot" {
			subject = e.Label()
		}
	}
	if u.Subject = subject; sender != "" {
		if u.Sent = s.now; subject != "" {
			u.Subject = "crews/" + sender + "/" + subject
		}
	}
	return u
}

func (s *screen) read(updates ...tidecast.Update) {
	for _, u := range updates {
		s.Early(Read(u))
	}
}

func (s *screen) watch(e tidecast.Event) { s.Take(e, ReadEvent(e)) }

// exactly says that the node's state has just those values.
func (s *screen) exactly(values ...tidecast.Update) {
	s.watch(tidecast.Event{Kind: tidecast.Reset})
	for _, u := range values {
		s.watch(tidecast.Event{Kind: tidecast.Value, Update: u})
	}
	s.watch(tidecast.Event{Kind: tidecast.Exact, Update: tidecast.Update{Cursor: bridgetest.Place(1, s.seq)}})
}

func (s *screen) event(uid, kind, remarks string, to ...string) string {
	detail := "<remarks>" + remarks + "</remarks><marti>"
	for _, name := range to {
		detail += fmt.Sprintf("<dest callsign=%q/>", name)
	}
	if detail += "</marti>"; kind == "t-x-d-d" {
		uid, detail = "d", fmt.Sprintf("<link uid=%q/><__forcedelete/>%s", uid, detail)
	}
	return fmt.Sprintf(`<event uid=%q type=%q time=%q stale=%q><point lat="51" lon="5"/><detail>%s</detail></event>`,
		uid, kind, s.now.Format(time.RFC3339), s.now.Add(time.Hour).Format(time.RFC3339), detail)
}

func textOf(s *Said) string {
	if s.Event != nil {
		return s.Event.Remarks
	}
	return string(s.Body)
}

// seenBy is what stands for a client, or with no name for a map.
func (s *screen) seenBy(name string) string {
	s.t.Helper()
	s.refresh()
	var texts []string
	for _, key := range s.keys() {
		u := s.Look(key)
		sight := u.For(func(w *Word) bool { return name == "" || cot.IsFor(w.To, []string{name}) })
		shown := []*Said{sight.Thing, sight.Breach, sight.Alarm}
		if name == "" {
			shown = append(u.Alerts(), sight.Thing)
		}
		if sight.Message != nil && sight.Message.Call == "" {
			shown = append(shown, sight.Message)
		}
		for _, said := range shown {
			if said.Stands() && said.TwinOf != "" {
				texts = append(texts, textOf(said)+", which "+said.TwinOf+" says is over")
			} else if said.Stands() {
				texts = append(texts, textOf(said))
			}
		}
	}
	slices.Sort(texts)
	return strings.Join(texts, "; ")
}

func (s *screen) expect(name, want string) {
	s.t.Helper()
	if got := s.seenBy(name); got != want {
		s.t.Errorf("%q is shown %q, not %q", name, got, want)
	}
}

func (s *screen) keys() []Key {
	urgent, routine := s.Keys()
	return append(urgent, routine...)
}
