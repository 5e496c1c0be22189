package livemap

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/calls"
	"tidecast/internal/api/client"
	"tidecast/internal/api/httpapi"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// callsStory has a post with its screen, two boats, and what is true of their calls.
type callsStory struct {
	*busyDay
	screen string
	// isSeen has the calls that stand, by their words, and from their senders.
	isSeen    map[string]bool
	from      map[string]int
	isPressed map[string]bool
	made      int
}

func TestTheListTheMetricAndTheDispatchersScreenAgreeAfterEachStep(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			mesh := meshtest.New(t, 3)
			post := mesh.Nodes[0]
			post.Equip = func(s *httpapi.Server) { s.Calls = calls.New(post.Node).Standing }
			for i := range mesh.Nodes {
				mesh.StartNode(i)
			}
			post.Await("a term", accepts)
			s := &callsStory{busyDay: &busyDay{t: t, mesh: mesh}, isSeen: map[string]bool{}, from: map[string]int{}, isPressed: map[string]bool{}}
			s.screen, _ = start(t, post.HTTP, filepath.Join(t.TempDir(), "map.json"), "127.0.0.1:0")
			for random := rand.New(rand.NewPCG(seed, 0)); s.made < 10; s.check() {
				s.step(random)
			}
		})
	}
}

func (s *callsStory) step(random *rand.Rand) {
	post, boat := s.mesh.Nodes[0], 1+random.IntN(2)
	switch standing, kind := slices.Sorted(maps.Keys(s.isSeen)), random.IntN(9); {
	case kind < 2:
		s.call(boat, s.raise(boat, []crew.Kind{crew.SOS, crew.Note}[kind]))
	case kind == 2:
		s.call(boat, crew.Report{Kind: crew.Safe})
		maps.DeleteFunc(s.isSeen, func(words string, _ bool) bool { return s.from[words] == boat })
	case kind == 3:
		s.move(20)
		post.Stop()
		s.mesh.StartNode(0)
		post.PromoteIfCopied()
	case kind == 4: // the post only hears it
		s.mesh.Nodes[3-boat].Stop()
		post.Await("too few witnesses", func(s tidecast.Status) bool { return !s.Accepting })
		status, err := s.mesh.Nodes[boat].Send(s.t.Context(), callOf(s.raise(boat, crew.SOS)))
		s.await(func() bool { listed, _ := s.listed(); return maps.Equal(listed, s.isSeen) }, "the list")
		s.check()
		if s.mesh.StartNode(3 - boat); err == nil {
			_, err = s.mesh.Nodes[boat].AwaitReport(meshtest.Context(s.t), status.ID)
		}
		if err != nil {
			s.t.Fatal(err)
		}
	case kind == 8: // which leaves its calls in words
		publish(s.t, s.mesh, withGeometry(fmt.Sprintf("crews/tablet-%d/sos", boat), "null"))
		maps.DeleteFunc(s.isSeen, func(words string, _ bool) bool { return s.from[words] == boat && s.isPressed[words] })
	case len(standing) > 0:
		s.answer(standing[random.IntN(len(standing))], kind)
	}
}

func (s *callsStory) raise(boat int, kind crew.Kind) crew.Report {
	s.made++
	words := fmt.Sprint("Mayday ", s.made)
	s.isSeen[words], s.from[words], s.isPressed[words] = false, boat, kind == crew.SOS
	return crew.Report{Kind: kind, Text: words}
}

func (s *callsStory) call(boat int, r crew.Report) {
	report := callOf(r)
	if r.Kind == crew.Note {
		report.Subject = ""
	}
	status, err := s.mesh.Nodes[boat].Send(s.t.Context(), report)
	if err == nil {
		_, err = s.mesh.Nodes[boat].AwaitReport(meshtest.Context(s.t), status.ID)
	}
	if err != nil {
		s.t.Fatal(err)
	}
}

// answer marks a call, or replies and cancels that, or replies with an expiry.
func (s *callsStory) answer(words string, kind int) {
	var all []apiwire.Call
	isIt := func(c apiwire.Call) bool { return c.Text == words }
	s.await(func() bool {
		all, _ = client.New(s.mesh.Nodes[0].HTTP, "").Calls(s.t.Context())
		return slices.ContainsFunc(all, isIt)
	}, words)
	it := all[slices.IndexFunc(all, isIt)]
	label := tidecast.Label{Subject: picture.AnswerTo(it.Name) + []string{"", "/cancelled", "/brief"}[kind%3], To: tidecast.To(it.Sender)}
	if kind%3 == 2 {
		label.Expires = time.Millisecond
	}
	if order(s.t, s.mesh, label, "Hold on"); kind%3 == 1 {
		s.remove(label.Subject, true)
	}
	s.isSeen[words] = true
}

func (s *callsStory) listed() (isSeen map[string]bool, isSure bool) {
	all, err := client.New(s.mesh.Nodes[0].HTTP, "").Calls(s.t.Context())
	isSeen = map[string]bool{}
	for _, one := range all {
		isSeen[one.Text] = !one.Seen.IsZero()
	}
	return isSeen, err == nil && !slices.ContainsFunc(all, func(c apiwire.Call) bool { return c.Partial })
}

func (s *callsStory) await(holds func() bool, what string) {
	for ctx := meshtest.Context(s.t); !holds(); {
		if !sleep.For(ctx, 20*time.Millisecond) {
			listed, _ := s.listed()
			s.t.Fatalf("%s never had %v: the list has %v", what, s.isSeen, listed)
		}
	}
}

var unseenSeries, callsWords = regexp.MustCompile(`unseen_call_info\{.* 1\n`), regexp.MustCompile(`Mayday \d+`)

// check wants the list and the metric to be right whenever they are sure, and the screen to come to ring for just the unseen calls.
func (s *callsStory) check() {
	unseen := slices.DeleteFunc(slices.Sorted(maps.Keys(s.isSeen)), func(words string) bool { return s.isSeen[words] })
	s.await(func() bool {
		listed, isSure := s.listed()
		if isSure && !maps.Equal(listed, s.isSeen) {
			s.t.Fatalf("the list is sure of %v, and not %v", listed, s.isSeen)
		}
		return isSure
	}, "a sure list")
	s.await(func() bool {
		_, metrics := call(s.t, http.MethodGet, s.mesh.Nodes[0].HTTP+"/metrics", "", "")
		isSure, count := strings.Contains(metrics, "calls_in_doubt 0"), len(unseenSeries.FindAllString(metrics, -1))
		if isSure && count != len(unseen) {
			s.t.Fatalf("the metric is sure of %d calls, and not %q", count, unseen)
		}
		return isSure
	}, "a sure metric")
	s.await(func() bool {
		var page struct{ Alerts []listed }
		var ringing []string
		_, text := call(s.t, http.MethodGet, s.screen+"/changes", "", "")
		_ = json.Unmarshal([]byte(text), &page) // a bad one has no calls
		for _, one := range page.Alerts {
			ringing = append(ringing, callsWords.FindAllString(one.Text, 1)...)
		}
		return slices.Equal(slices.Sorted(slices.Values(ringing)), unseen)
	}, "the screen")
}
