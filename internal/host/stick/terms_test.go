package stick

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"testing"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/enrol"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
)

// laterTerm is a term that nobody in a testSite has opened.
var laterTerm = packet.Term{Count: 1_000_001, Nonce: 1}

// opening is the post's word that laterTerm goes on after so many packets of the site's history.
func (s *testSite) opening(packets uint64, appointment []byte) []byte {
	parent := s.nodes[0].Status(s.now).Term
	return s.sign(message.Opening{Term: laterTerm, Parent: parent, First: packets, Before: packets}, appointment)
}

func (s *testSite) sign(fields message.Fields, tail []byte) []byte {
	return message.NewNotary(s.members[0].Site, nil).Sign(s.members[0].SignSecret, fields, tail)
}

func (s *testSite) revocation(r site.Revocation) []byte {
	authority, err := s.Authority()
	must(s.t, err)
	return message.Encode(message.Revocation{}, authority.Sign(r))
}

// tell gives a stopped node some proofs, one at a time.
func (s *testSite) tell(name string, proofs ...[]byte) {
	n := s.open(name, 0)
	for _, proof := range proofs {
		n.Adopt(s.now, proof)
		for more := true; more; s.disk.finish() {
			more, _ = n.Shelve(s.now)
		}
	}
	must(s.t, s.disk.await(func(done store.Done) { n.Flush(s.now, done) }))
	n.close()
}

func lacksOnlyThePostsList(err error) bool {
	return err != nil && err.Error() == ErrIncomplete.Error()+": "+ErrUnlisted.Error()
}

func TestANodeThatHoldsOnlyABranchIsExported(t *testing.T) {
	s, stick := newSite(t), t.TempDir()
	s.publish(200)
	opening := s.opening(0, s.members[0].Post.Appointment)
	s.stop()
	s.tell("one", opening)
	if got, err := s.tryExport("one", stick); got.Packets != 200 || !lacksOnlyThePostsList(err) {
		t.Errorf("the export gave %+v, %v", got, err)
	}
	_, err := s.read(stick)
	wantError(t, err, "200 updates of a stranded branch")
}

func TestANodeWhoseOnlyMarkIsVoidIsExportedWhole(t *testing.T) {
	s, stick := newSite(t), t.TempDir()
	s.publish(200)
	post := s.members[0]
	opening, mark := s.opening(200, post.Post.Appointment), s.sign(message.Mark{Term: laterTerm, Packets: 210}, nil)
	revocation := s.revocation(site.Revocation{ID: post.ID, Key: post.SignKey, Known: []ledger.TermID{s.nodes[0].Status(s.now).Term}})
	s.stop()
	s.tell("one", opening, mark, revocation)
	_, exportErr := s.exportStopped(s.Folder("one"), stick)
	if count, err := s.read(stick); count != 200 || errors.Join(exportErr, err) != nil {
		t.Errorf("the export gave %v, and the stick %d updates and %v", exportErr, count, err)
	}
}

// An opening with no appointment is under the first release's shared key, which a stick does not name.
func TestAStickIsReadPastAVoidTermOfTheSharedKey(t *testing.T) {
	s, stick := exported(t)
	s.alter(stick, func(_ *store.Log, m *manifest) {
		m.Proofs = append(m.Proofs, s.opening(100, nil), s.revocation(site.Revocation{ID: site.Nobody, Key: s.members[1].SignKey}))
	})
	if count, err := s.read(stick); count != 300 || err != nil {
		t.Errorf("the stick gives %d updates, and %v", count, err)
	}
}

func TestAnImportAddsNoTermToThoseThatAnOpenRevocationLeavesStanding(t *testing.T) {
	s, stick := exported(t)
	authority, err := s.Authority()
	must(t, err)
	// An earlier release's revocation leaves the key every term up to a count, until a post says which it knows of.
	thief, seed := s.members[1], authority.Record().SiteSeed
	old := binary.BigEndian.AppendUint32(append([]byte{1, 0, 0, 0, 1}, thief.SignKey...), 1)
	old = append(old, ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), append([]byte("tidecast key revocation\x00"), old...))...)
	thiefsTerm := packet.Term{Count: 1, Nonce: 1}
	s.alter(stick, func(_ *store.Log, m *manifest) {
		opening := message.Opening{Term: thiefsTerm, Holder: thief.ID}
		m.Proofs = append(m.Proofs, message.NewNotary(thief.Site, nil).Sign(thief.SignSecret, opening, authority.Appoint(thief.Member)))
	})
	s.stop()
	s.start() // in term 2
	s.publish(1)
	s.stop()
	s.tell("post", message.Encode(message.Revocation{}, old))
	// A post that was appointed through the mesh has that only among its facts.
	identity, err := enrol.Load(s.Folder("post"))
	must(t, err)
	identity.Post.Appointment = nil
	source, err := OpenExport(ledger.Config{Identity: identity}, vfs.ReadFolder(stick))
	must(t, err)
	folder, err := vfs.OpenFolder(logFolder(s.Folder("post")))
	must(t, err)
	_, err = source.ImportTo(t.Context(), ledger.Config{Identity: identity, FS: folder}, quiet)
	must(t, errors.Join(err, source.Close(), folder.Close()))
	post := s.open("post", 0)
	defer post.close()
	if !post.Keys().Void(thiefsTerm) {
		t.Error("the thief's term stands")
	}
}

func TestARevocationThatItsPostNeverHeardTakesNothingFromAStick(t *testing.T) {
	s, stick := exported(t)
	post, term := s.members[0], s.nodes[0].Status(s.now).Term
	// The post has recovered the updates of a term that a tablet knows to be a thief's.
	thief, thiefsTerm := s.members[1], packet.Term{Count: term.Count, Nonce: term.Nonce - 1}
	authority, err := s.Authority()
	must(t, err)
	adoption := s.sign(message.Adoption{Term: term, Source: thiefsTerm}, post.Post.Appointment)
	stolen := message.NewNotary(post.Site, nil).Sign(thief.SignSecret, message.Opening{Term: thiefsTerm, Holder: thief.ID}, authority.Appoint(thief.Member))
	s.stop()
	s.tell("late", stolen, adoption, s.revocation(site.Revocation{ID: thief.ID, Key: thief.SignKey}))
	if _, err := s.exportStopped(s.Folder("late"), stick); !errors.Is(err, ErrWouldHide) {
		t.Errorf("the export gave %v", err)
	}
	if count, err := s.read(stick); count != 300 || err != nil {
		t.Errorf("the stick gives %d updates, and %v", count, err)
	}
}
