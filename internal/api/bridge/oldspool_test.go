package bridge

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidecast/internal/testkit/bridgetest"
)

// The third release wrote testdata/release3.zip while its post was down. cot-in took markers 0 to 59, and after a restart 60 to 64.
// bridge mqtt had these topics, and took five levels, an order, and five gusts at QoS 0.
const oldSite = "af61e2654ba9ac5987eebfbcefc03615"

var oldTopics = topics{Ordinary: []string{"site/#"}, Urgent: []string{"site/orders/#"}}

func openOldFolder(t *testing.T) *Bridge {
	b := &Bridge{StateDir: t.TempDir(), Notice: func(string) {}}
	archive, err := zip.OpenReader("testdata/release3.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = archive.Close() }()
	if err := os.CopyFS(b.StateDir, archive); err != nil || b.OpenFolder() != nil {
		t.Fatal(err)
	}
	return b
}

// sendGroup returns what a bridge publishes of a group's spools, to a post that has this much of each old series.
func sendGroup(t *testing.T, b *Bridge, group string, had uint64) (bodies []string, found []*Message) {
	s := sending(b.NewOutbox(group), bridgetest.NewModelPost(t))
	_ = s.Learn(Survey{Site: oldSite})
	found, _ = s.Adopt()
	for _, m := range found {
		if m.Offer.Counter == had+1 {
			s.Post.Series[m.Offer.Publisher] = make([]string, had)
		}
	}
	offers := map[*Message]offer{}
	for _, m := range found {
		offers[m] = m.Offer
	}
	s.SendAll()
	for m, before := range offers {
		if had > 0 && before.Counter > 0 && m.Offer != before {
			t.Errorf("%+v became %+v", before, m.Offer)
		}
	}
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	return s.Post.Log, found
}

func namesIn(bodies []string, pattern string) string {
	return strings.Join(regexp.MustCompile(pattern).FindAllString(strings.Join(bodies, "\n"), -1), " ")
}

func TestTheThirdReleasesEventsAreSentOnceUnderTheirNames(t *testing.T) {
	b := openOldFolder(t)
	starting := b.PathOf("cot-in-starting-1.db")
	kept, _ := os.ReadFile(starting)
	b.ConvertOldEvents(oldSite)
	// As after a kill just before the removal.
	if err := os.WriteFile(starting, kept, 0o600); err != nil || len(b.NewOutbox(EventsGroup).listSpools()) != 1 {
		t.Fatalf("a spool may be taken up while its database is there; %v", err)
	}
	b.ConvertOldEvents(oldSite)
	var want []string
	for n := range 65 {
		want = append(want, fmt.Sprint("marker-", n))
	}
	bodies, found := sendGroup(t, b, EventsGroup, 1)
	if got := namesIn(bodies, `marker-\d+`); got != strings.Join(want, " ") || !found[0].IsOffered() || found[0].Arrived.IsZero() {
		t.Errorf("%s came, the first as %+v", got, found[0])
	}
	if left, _ := filepath.Glob(b.PathOf("cot-in*")); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
}

func TestTheThirdReleasesReadingsAreSentThoughTheTopicsHaveChanged(t *testing.T) {
	address, _ := parseBroker("127.0.0.1")
	r := &mqttRun{Bridge: openOldFolder(t), address: address, topics: topics{Ordinary: []string{"pumps/#", "site/#"}}}
	r.convertOld(Survey{Site: oldSite})
	own := &sessionNotes{Place: r.place(oldSite), Session: r.session(oldSite)}
	old := sessionNotes{Place: own.Place, Session: defaultSession(oldSite, oldTopics)}
	if former := r.formerSessions(own, r.topics); len(former) != 1 || former[0].Session != old.Session {
		t.Fatalf("it would empty %+v", former)
	}
	if loose, _ := sendGroup(t, r.Bridge, looseGroup, 0); namesIn(loose, `gust-\d`) != "gust-0 gust-1 gust-2 gust-3 gust-4" {
		t.Errorf("at QoS 0 came %q", loose)
	}
	bodies, found := sendGroup(t, r.Bridge, old.lease(), 1)
	if got := namesIn(bodies, `level-\d|leave`); got != "level-0 level-1 level-2 level-3 level-4 leave" {
		t.Errorf("%s came", got)
	}
	for _, m := range found {
		d := newDeliveries(sessionName(old.Session, m.Urgent), r.NewOutbox(""), found)
		d.reconnected(true)
		if name := m.Delivery; d.recall(delivery{Session: d.session, PacketID: name.PacketID, Hash: name.Hash, QoS: 1}) != m {
			t.Errorf("%+v would not be known when the broker sends it again", name)
		}
	}
}

func TestWhatWaitsInTheThirdReleasesSessionsIsPublishedOnce(t *testing.T) {
	const tag = 152960495 // what that release gave oldTopics
	p := newPlan(topics{Ordinary: []string{"site/#"}}, nil, []subscription{{Filter: "site/#"}, {Filter: "site/orders/#"}})
	owns := func(topic string, urgent bool) bool {
		return p.owns(&arrival{topic: topic, ids: []int{tag}}, source{urgent: urgent, withIDs: true})
	}
	if !owns("site/gauge", false) || !owns("site/orders/1", true) || owns("site/orders/1", false) {
		t.Error("a copy was judged wrongly")
	}
}

func TestADamagedDatabaseGivesWhatItCanAndStopsNothing(t *testing.T) {
	name := "cot-in-" + oldSite + "-1.db"
	for want, spoil := range map[int]func([]byte) []byte{
		64: func(data []byte) []byte {
			return []byte(strings.ReplaceAll(string(data), `"subject":"marker-20"`, `"subject"*"marker-20"`))
		},
		5: func(data []byte) []byte { return data[:4096] },
	} {
		b := openOldFolder(t)
		data, _ := os.ReadFile(b.PathOf(name))
		if err := os.WriteFile(b.PathOf(name), spoil(data), 0o600); err != nil {
			t.Fatal(err)
		}
		b.ConvertOldEvents(oldSite)
		bodies, _ := sendGroup(t, b, EventsGroup, 0)
		if _, err := os.Stat(b.PathOf(name + damagedSuffix)); len(bodies) != want || err != nil {
			t.Errorf("%d of %d came; %v", len(bodies), want, err)
		}
	}
}

func TestTheFourthReleasesBarAgainstTheThirdIsRemovedInSilence(t *testing.T) {
	b := &Bridge{StateDir: t.TempDir(), Notice: func(text string) { t.Error(text) }}
	page := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(make([]byte, 16), 0xED0CDAED), 3)
	page = append(page, make([]byte, sectorSize-len(page))...)
	if err := errors.Join(b.OpenFolder(), os.WriteFile(b.PathOf("cot-in-starting-1.db"), bytes.Repeat(page, 2), 0o600)); err != nil {
		t.Fatal(err)
	}
	b.ConvertOldEvents("")
	if left, _ := filepath.Glob(b.PathOf("cot-in*")); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
}
