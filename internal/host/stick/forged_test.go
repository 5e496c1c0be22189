package stick

import (
	"bytes"
	"encoding/hex"
	"errors"
	"os"
	"testing"

	"tidecast/internal/base/site"
	"tidecast/internal/host/enrol"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
)

func forge(log *store.Log, n uint64) {
	raw := log.Read(n, nil)
	raw[len(raw)/2]++
	log.Withdraw(0, n, n+1)
	log.Put(0, n, raw)
}

// readCounting returns how many of the updates that were given are true, and how many false.
func readCounting(t *testing.T, stick string, r Reading) (honest, forged int, err error) {
	r.Gap = func(_, _ uint64) {}
	r.Update = func(u ledger.Update) error {
		if bytes.Equal(u.Body, body(u.Cursor.Seq)) {
			honest++
		} else {
			forged++
		}
		return nil
	}
	_, err = Read(t.Context(), stick, r)
	return honest, forged, err
}

func TestReadPrintsNoUpdateThatThePostDidNotSign(t *testing.T) {
	for _, keyless := range []bool{false, true} {
		s, stick := exported(t)
		s.alter(stick, func(log *store.Log, m *manifest) {
			if forge(log, 130); keyless {
				m.SiteKey = nil
			}
		})
		honest, forged, err := readCounting(t, stick, Reading{})
		if wantError(t, err, "it has been altered"); forged > 0 || honest < 300-64 {
			t.Errorf("it gave %d forged updates and %d true ones", forged, honest)
		}
	}
}

func TestAForgeryWhoseSignatureWasRemovedFailsAShortReadToo(t *testing.T) {
	s, stick := exported(t)
	s.alter(stick, func(log *store.Log, _ *manifest) {
		forge(log, 130)
		log.Withdraw(0, 131, 192)
	})
	if _, _, err := readCounting(t, stick, Reading{After: 130, Count: 1}); err == nil {
		t.Error("the read succeeded")
	}
}

func TestReadGivesNothingThatTheNamedSiteMayNotHaveSigned(t *testing.T) {
	s, stick := exported(t)
	other, _ := exported(t)
	own := Reading{Site: hex.EncodeToString(s.members[0].Site[:])}
	if honest, _, err := readCounting(t, stick, own); honest != 300 || err != nil {
		t.Fatalf("its own site's stick gave %d updates, and %v", honest, err)
	}
	refuses := func(r Reading) {
		t.Helper()
		if honest, _, err := readCounting(t, stick, r); honest > 0 || !errors.Is(err, ErrNotOfSite) {
			t.Errorf("it gave %d updates, and %v", honest, err)
		}
	}
	refuses(Reading{Site: hex.EncodeToString(other.members[0].Site[:])})
	for _, key := range [][]byte{nil, other.members[0].SiteKey} {
		s.alter(stick, func(_ *store.Log, m *manifest) { m.SiteKey = key })
		refuses(own)
	}
}

// Nothing signs the shared key that a folder's identity names.
func TestReadTakesNoSharedKeyOnTheWordOfTheFolderThatItReads(t *testing.T) {
	s, _ := exported(t)
	opening := message.Opening{Term: laterTerm, Parent: s.nodes[0].Status(s.now).Term, First: 100, Before: 100}
	s.stop()
	own, folder := Reading{Site: hex.EncodeToString(s.members[0].Site[:])}, s.Folder("one")
	authority, err := s.Authority()
	must(t, err)
	forger := *s.members[1]
	forger.SharedKey = forger.SignKey
	must(t, enrol.WriteFolder(authority, folder, &forger))
	if honest, _, err := readCounting(t, folder, own); honest != 300 || err != nil {
		t.Fatalf("with no term under that key it gave %d updates, and %v", honest, err)
	}
	s.tell("one", message.NewNotary(forger.Site, nil).Sign(forger.SignSecret, opening, nil))
	if honest, _, err := readCounting(t, folder, own); honest > 0 || !errors.Is(err, ErrNotOfSite) {
		t.Errorf("it gave %d updates, and %v", honest, err)
	}
	s.tell("one", s.revocation(site.Revocation{ID: site.Nobody, Key: forger.SharedKey}))
	if honest, _, err := readCounting(t, folder, own); honest != 300 || err != nil {
		t.Errorf("once the site had named that key it gave %d updates, and %v", honest, err)
	}
}

func TestPacketsThatAnImportRefusesGiveThePostNoDoubt(t *testing.T) {
	s, stick := exported(t)
	s.stop()
	s.alter(stick, func(log *store.Log, _ *manifest) {
		for n := range uint64(200) {
			log.Put(0, 300+n, log.Read(50, nil))
		}
	})
	_, err := s.seed("post", stick)
	wantError(t, err, "are altered")
	must(t, os.RemoveAll(logFolder(s.Folder("two")))) // so that the panel cannot vouch for a post in doubt
	s.start()
	for range 1000 {
		s.step()
	}
	if status := s.nodes[0].Status(s.now); !s.nodes[0].Leads() {
		t.Errorf("the post is %+v", status)
	}
}
