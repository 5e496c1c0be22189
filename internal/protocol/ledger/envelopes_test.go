package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/level"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/wire"
	"tidecast/internal/testkit/wiretest"
)

const unknownTopic = 60_000

var nextLevel = level.Spoken.Newest + 1

// upgrade restarts nodes, one by one, as a release that speaks one more level.
func (u *unattended) upgrade(ids ...int) {
	for _, id := range ids {
		u.crash(id)
		u.nodes[id].levels = level.Range{Oldest: level.First, Newest: nextLevel}
		u.start(id)
		u.work(2 * time.Second)
	}
}

func (m *mesh) signEnvelope(id int, needs level.Level, body string) {
	must(m.t, m.nodes[id].ledger.SignEnvelope(m.now, authority.Envelope{Topic: unknownTopic, Needs: needs, Body: []byte(body)}))
	m.nodes[id].step()
}

func TestAnUnknownFactIsKeptAndPassedOnUnchanged(t *testing.T) {
	u := newUnattended(t, 1, 9)
	u.crash(8)
	u.signEnvelope(9, 0, "news")
	signed := u.nodes[9].ledger.facts.All()
	u.work(time.Second)
	u.powerLoss(0, 1, 2, 3, 4, 5, 6, 7, 9)
	u.start(0, 1, 2, 3, 4, 5, 6, 7, 8)
	u.work(5 * time.Second)
	for _, n := range u.nodes[:9] {
		held := n.ledger.Keys().Envelopes(unknownTopic)
		same := slices.ContainsFunc(n.ledger.facts.All(), func(raw []byte) bool { return bytes.Equal(raw, signed[len(signed)-1]) })
		if len(held) != 1 || string(held[0].Body) != "news" || held[0].Signer.ID != 9 || !same {
			t.Errorf("node %d has %+v", n.id, held)
		}
	}
	u.expect(0, 0)
}

func TestOnlyAPostOrSpareSignsAnEnvelope(t *testing.T) {
	u := newUnattended(t, 1, 9)
	tablet, spare := u.nodes[3].ledger, u.nodes[9].ledger
	if tablet.SignEnvelope(u.now, authority.Envelope{}) == nil || spare.SignEnvelope(u.now, authority.Envelope{Needs: nextLevel}) == nil ||
		spare.SignEnvelope(u.now, authority.Envelope{Body: make([]byte, 1<<16)}) == nil {
		t.Error("signed by a tablet, above its own level, or too long")
	}
	for _, appointment := range [][]byte{nil, spare.keys.Appointment} {
		if u.nodes[1].ledger.facts.Add(tablet.keys.Sign(message.Envelope{Needs: nextLevel}, appointment)) {
			t.Error("took a tablet's envelope")
		}
	}
}

func TestAThiefsEnvelopesFallWithHisKey(t *testing.T) {
	u := newUnattended(t, 1, 9)
	thief, post := u.nodes[9].ledger, u.nodes[0].ledger
	for i := range 512 {
		fact := thief.keys.Sign(message.Envelope{Topic: unknownTopic, Needs: nextLevel, Size: 4}, append(fmt.Appendf(nil, "%04d", i), thief.keys.Appointment...))
		post.learn(u.now, nil, fact)
	}
	u.nodes[0].step()
	u.work(2 * time.Second)
	if keys := post.Keys(); len(keys.Envelopes(unknownTopic)) != 512 || post.Leads() {
		t.Fatalf("the post has %d, and leads: %v", len(keys.Envelopes(unknownTopic)), post.Leads())
	}
	u.crash(9)
	u.revokeAt(0, 9)
	u.awaitState(0, StateAccepting)
	u.signEnvelope(0, 0, "the post's quota is its own")
	if keys := post.Keys(); len(keys.Envelopes(unknownTopic)) != 1 || len(keys.RevokedEnvelopes(unknownTopic)) != 512 || keys.OverQuota() != nil {
		t.Errorf("%d stand, and it names %v", len(keys.Envelopes(unknownTopic)), keys.OverQuota())
	}
}

func TestANodeThatCannotUnderstandAFactOnlyRelays(t *testing.T) {
	const outdated = 4 // on the panel, and beside the spare
	u := newUnattended(t, 1, 9)
	u.upgrade(1, 2, 3, 5, 6, 7, 8, 9, 0)
	u.work(20 * time.Second)
	u.signEnvelope(u.post, nextLevel, "")
	u.work(time.Second)
	if err := u.nodes[outdated].ledger.Keys().Outdated(); !errors.Is(err, authority.ErrOutdated) {
		t.Fatalf("it says %v", err)
	}
	u.rewrite = func(to int, raw []byte) []byte {
		relayed, _, isRelayed := message.Decode[message.Relayed](raw[:len(raw)-1])
		answer, _, isAnswer := message.Decode[message.Answer](raw)
		seat, _, isSeat := message.Decode[message.Seat](raw)
		consent, _, isConsent := message.Decode[message.Consent](raw)
		second, _, isSecond := message.Decode[message.Second](raw)
		if isRelayed && relayed.Witness == outdated || isAnswer && answer.Voter == outdated || isSecond && second.ID == outdated ||
			isSeat && seat.Voter == outdated || isConsent && consent.Voter == outdated {
			t.Errorf("it has sent a message of kind %d", message.KindOf(raw))
		}
		return raw
	}
	u.powerLoss(0)
	u.awaitSureTerm(9)
	u.start(0)
	u.work(30 * time.Second)
	if u.settle(u.publisher); slices.Contains(u.status(u.post).Panel, outdated) {
		t.Errorf("the panel is still %v", u.status(u.post).Panel)
	}
}

func TestAPostThatCannotUnderstandAFactGivesWayUntilItIsUpgraded(t *testing.T) {
	u := newUnattended(t, 1, 9)
	u.upgrade(1, 2, 3, 4, 5, 6, 7, 8, 9)
	u.work(20 * time.Second)
	u.signEnvelope(9, nextLevel, "")
	u.awaitSureTerm(9)
	u.crash(0)
	u.start(0)
	u.work(30 * time.Second)
	if s := u.status(0); u.post != 9 || !strings.Contains(s.Reason, "too old") || !errors.Is(u.nodes[0].ledger.Promote(u.now), authority.ErrOutdated) {
		t.Fatalf("the post is %d, and the old one says %q", u.post, s.Reason)
	}
	u.upgrade(0)
	u.work(30 * time.Second)
	u.expect(0, 2)
}

// A thief with a spare's key signs the fuzzed envelope. Only what he has signed is kept, and none of it counts once he is revoked.
func FuzzEnvelope(f *testing.F) {
	office, identities := testSite(f, 3)
	spare := identities[1].AsSpare(identities[0])
	notary := message.NewNotary(spare.Site, nil)
	revocation := message.Encode(message.Revocation{}, office.Sign(site.Revocation{ID: spare.ID, Key: spare.SignKey}))
	f.Add(uint8(nextLevel), int16(0), []byte("body"), wiretest.Unknown)
	f.Add(uint8(0), int16(site.AppointmentSize), []byte{}, "")
	f.Fuzz(func(t *testing.T, needs uint8, sizeError int16, body []byte, added string) {
		keys := authority.New(identities[2], notary, &lineage.Tree{})
		fields := message.With(message.Envelope{Topic: unknownTopic, Needs: level.Level(needs), Size: uint16(len(body) + int(sizeError))}, wire.Added(added))
		tail := slices.Concat(body, spare.Post.Appointment)
		if keys.Apply(message.Encode(fields, tail)) || keys.Apply(notary.Sign(identities[2].SignSecret, fields, tail)) {
			t.Fatal("it took an envelope that no post or spare had signed")
		}
		kept := keys.Apply(notary.Sign(spare.SignSecret, fields, tail))
		if held := keys.Envelopes(unknownTopic); len(body) < 1<<15 && (kept != (sizeError == 0) || kept && !bytes.Equal(held[0].Body, body)) {
			t.Errorf("it holds %+v", held)
		}
		if (keys.Outdated() != nil) != (kept && level.Level(needs) >= nextLevel) || !keys.Apply(revocation) || keys.Outdated() != nil {
			t.Errorf("it says %v", keys.Outdated())
		}
	})
}
