package site

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
)

func ok[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func seeded(seed byte) *rand.ChaCha8 { return rand.NewChaCha8([32]byte{seed}) }

var three = []string{"post", "Équipe 3", "boat"}

func TestGenerateFollowsItsReader(t *testing.T) {
	first := ok(Generate(seeded(1), three))
	if !reflect.DeepEqual(first, ok(Generate(seeded(1), three))) {
		t.Error("one seed gave two sites")
	}
	if first[0].Site == ok(Generate(seeded(2), three))[0].Site {
		t.Error("two seeds gave one site")
	}
	for n, identity := range first {
		member := ok(first[0].CheckCertificate(identity.Certificate, nil))
		if member.ID != ID(n) || member.Name != three[n] || !reflect.DeepEqual(member, first[0].Roster[n]) {
			t.Errorf("member %d is %+v", n, member)
		}
		if identity.IsPost() != (n == 0) {
			t.Errorf("member %d: IsPost is %v", n, identity.IsPost())
		}
		if !ed25519.Verify(member.SignKey, nil, ed25519.Sign(identity.SignSecret, nil)) {
			t.Errorf("member %d's keys do not match their secrets", n)
		}
	}
}

func TestOnlyTheSitesOwnStatementsPass(t *testing.T) {
	authority := ok(NewAuthority(seeded(1)))
	members := ok(authority.Enrol(seeded(2), three))
	tablet, stranger := members[1], ok(Generate(seeded(3), three))[1]
	revocation := authority.Revoke(2)

	if r := ok(tablet.CheckRevocation(revocation, nil)); r.ID != 2 || !r.Key.Equal(members[2].SignKey) || r.Name != members[2].Name {
		t.Errorf("revoked %v in %d bytes", r, len(revocation))
	}
	if roster := ok(tablet.CheckRoster(authority.SignedRoster(), nil)); !reflect.DeepEqual(roster, members[0].Roster[:2]) {
		t.Errorf("the roster is %+v", roster)
	}
	if _, err := stranger.CheckRevocation(revocation, nil); err == nil {
		t.Error("another site took the revocation")
	}
	if _, err := tablet.CheckRoster(tablet.Certificate, nil); err == nil {
		t.Error("a certificate passed for a roster of one")
	}
	if _, err := tablet.CheckRevocation(revocationKind.sign(members[0].SignSecret, revocation[1:41]), nil); err == nil {
		t.Error("the post's key revoked a member")
	}
	if _, err := tablet.CheckAppointment(appointmentKind.sign(members[0].SignSecret, appendNamed(1, tablet.SignKey)), nil); err == nil {
		t.Error("the post's key appointed a spare")
	}
	for n := range revocation {
		changed := bytes.Clone(revocation)
		changed[n] ^= 1
		for _, bad := range [][]byte{changed, revocation[:n]} {
			if _, err := tablet.CheckRevocation(bad, nil); err == nil {
				t.Errorf("%x passed", bad)
			}
		}
	}
}

func BenchmarkGenerate10000(b *testing.B) {
	names := make([]string, 10_000)
	for n := range names {
		names[n] = fmt.Sprint("tablet-", n)
	}
	for b.Loop() {
		ok(Generate(seeded(1), names))
	}
}
