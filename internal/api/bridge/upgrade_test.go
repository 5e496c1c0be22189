package bridge

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	bolterrors "go.etcd.io/bbolt/errors"

	"tidecast/internal/testkit/bridgetest"
)

// The third release wrote testdata/release3.zip while its post was down. cot-in took markers 0 to 59, and after a restart 60 to 64.
const oldSite = "af61e2654ba9ac5987eebfbcefc03615"

func openOldFolder(t *testing.T) *Bridge {
	b := &Bridge{StateDir: bridgetest.Unzip(t, "testdata/release3.zip"), Notice: func(string) {}}
	if err := b.OpenFolder(); err != nil {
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
	offers := map[*Message]Offer{}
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
	if left, _ := filepath.Glob(b.PathOf("cot-in*")); !slices.Equal(left, []string{starting}) || !b.isBar(filepath.Base(starting)) {
		t.Errorf("%v are left", left)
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

func TestTheThirdReleaseRefusesAFolderThatThisOneHasUsed(t *testing.T) {
	folder := t.TempDir()
	for range 2 {
		b := &Bridge{StateDir: folder, Notice: func(text string) { t.Error(text) }}
		if err := b.OpenFolder(); err != nil {
			t.Fatal(err)
		}
		b.ConvertOldEvents("")
		if _, _, err := readOldSpool(b.PathOf("cot-in-starting-1.db")); !errors.Is(err, bolterrors.ErrVersionMismatch) {
			t.Fatalf("the database that it opens first gives %v", err)
		}
	}
}
