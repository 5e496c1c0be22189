package site

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// MaxMembers is the most members that a site can ever enrol.
const MaxMembers = 100_000

// Authority holds a site's secrets, and enrols and revokes its members. No node has one.
type Authority struct {
	siteSecret ed25519.PrivateKey
	meshSecret [32]byte
	sharedKey  ed25519.PublicKey
	members    []Member // indexed by ID, the revoked included; a number that was skipped has no name
	revoked    map[ID]bool
	// Spares has the members that were appointed. Earlier releases kept no such list.
	Spares []ID
}

// Record is an Authority as it is kept.
type Record struct {
	SiteSeed, MeshSecret [32]byte
	SharedKey            ed25519.PublicKey
	Members              []byte
	Revoked              []ID
	Spares               []ID
}

// Record returns all that Restore needs.
func (a *Authority) Record() Record {
	return Record{[32]byte(a.siteSecret.Seed()), a.meshSecret, a.sharedKey, appendMembers(nil, a.members), slices.Sorted(maps.Keys(a.revoked)), a.Spares}
}

// Restore returns the authority that was recorded.
func Restore(r Record) (*Authority, error) {
	a := &Authority{siteSecret: ed25519.NewKeyFromSeed(r.SiteSeed[:]), meshSecret: r.MeshSecret, sharedKey: r.SharedKey, Spares: r.Spares, revoked: map[ID]bool{}}
	for _, id := range r.Revoked {
		a.revoked[id] = true
	}
	var err error
	a.members, err = cutMembers(r.Members)
	return a, err
}

// Generate makes a site in memory, with keys drawn from random. The first name is the post's.
func Generate(random io.Reader, names []string) ([]*Identity, error) {
	authority, err := NewAuthority(random)
	if err != nil {
		return nil, err
	}
	return authority.Enrol(random, names)
}

// NewAuthority makes a site with no members.
func NewAuthority(random io.Reader) (*Authority, error) {
	var seeds [64]byte
	if _, err := io.ReadFull(random, seeds[:]); err != nil {
		return nil, fmt.Errorf("drawing the site's keys: %w", err)
	}
	return Restore(Record{SiteSeed: [32]byte(seeds[:32]), MeshSecret: [32]byte(seeds[32:])})
}

// Enrol makes a member of each name, or of none. A site's first member is its post.
func (a *Authority) Enrol(random io.Reader, names []string) ([]*Identity, error) {
	return a.EnrolInTeams(random, names, nil)
}

// EnrolInTeams is Enrol with some of those names' Teams.
func (a *Authority) EnrolInTeams(random io.Reader, names []string, teams map[string]string) ([]*Identity, error) {
	if err := a.checkNewNames(names); err != nil {
		return nil, err
	}
	identities := make([]*Identity, len(names))
	for n, name := range names {
		var err error
		if identities[n], err = a.certify(random, ID(len(a.members)+n), name); err != nil {
			return nil, err
		}
	}
	for _, identity := range identities {
		listed := identity.Member
		listed.Teams = teams[listed.Name]
		a.members = append(a.members, listed)
	}
	if len(identities) > 0 && identities[0].ID == PostID {
		identities[0].Post, identities[0].Roster = &Post{Appointment: a.Appoint(a.members[PostID]), office: a}, a.Roster()
		identities[0].Census = a.Census()
	}
	return identities, nil
}

func (a *Authority) checkNewNames(names []string) error {
	if total := len(a.members) + len(names); total > MaxMembers {
		return fmt.Errorf("a site has at most %d members, not %d", MaxMembers, total)
	}
	taken := make(map[string]string, len(a.members)+len(names))
	for _, member := range a.members {
		taken[AddressKey(member.Name)] = member.Name
	}
	for _, name := range names {
		if err := CheckName(name); err != nil {
			return err
		}
		folder := AddressKey(name)
		if other, clash := taken[folder]; clash {
			return fmt.Errorf("the name %q is taken: the site has a member %q", name, other)
		}
		taken[folder] = name
	}
	return nil
}

func (a *Authority) certify(random io.Reader, id ID, name string) (*Identity, error) {
	var seeds [64]byte
	if _, err := io.ReadFull(random, seeds[:]); err != nil {
		return nil, fmt.Errorf("drawing keys for %q: %w", name, err)
	}
	link, err := ecdh.X25519().NewPrivateKey(seeds[32:])
	if err != nil {
		return nil, err
	}
	sign := ed25519.NewKeyFromSeed(seeds[:32])
	member := Member{ID: id, Name: name, SignKey: public(sign), LinkKey: [32]byte(link.PublicKey().Bytes())}
	return &Identity{
		Member:      member,
		Site:        a.Site(),
		SiteKey:     public(a.siteSecret),
		SharedKey:   a.sharedKey,
		Certificate: certificateKind.sign(a.siteSecret, appendMember(nil, member)),
		SignSecret:  sign,
		LinkSecret:  [32]byte(seeds[32:]),
		MeshSecret:  a.meshSecret,
	}, nil
}

// Site names the site, as in an Identity.
func (a *Authority) Site() [16]byte { return NameOf(public(a.siteSecret)) }

// Reader has only the public keys that check the site's record.
func (a *Authority) Reader() *Identity {
	return &Identity{Member: Member{ID: Nobody}, Site: a.Site(), SiteKey: public(a.siteSecret), SharedKey: a.sharedKey}
}

// Find returns the member, revoked or not, that has this name or this folder.
func (a *Authority) Find(name string) (Member, error) {
	members := a.Members()
	for _, simplify := range []func(string) string{FolderName, NameKey} { // an earlier release let two share a NameKey
		wanted := simplify(name)
		for _, member := range members {
			// A status gives "#3" for member number 3, who is not the one named "3".
			if simplify(member.Name) == wanted && strings.HasPrefix(CleanName(name), "#") && !strings.HasPrefix(member.Name, "#") {
				return Member{}, fmt.Errorf("%q looks like a number; give the member's name, which `tidecast site list` shows", name)
			} else if simplify(member.Name) == wanted {
				return member, nil
			}
		}
	}
	return Member{}, fmt.Errorf("the site has no member named %q", name)
}

// Revoke takes a member off the roster. It returns a statement that ends the member's links, and
// leaves any term that it may have opened. It may be repeated.
func (a *Authority) Revoke(id ID) []byte {
	a.revoked[id] = true
	return a.Sign(Revocation{ID: id, Name: a.members[id].Name, Key: a.members[id].SignKey, Unsure: true})
}

// Revoked reports whether a member has been revoked.
func (a *Authority) Revoked(id ID) bool { return a.revoked[id] }

// SharedKey is as in an Identity.
func (a *Authority) SharedKey() ed25519.PublicKey { return a.sharedKey }

// Members lists everyone ever enrolled, by ID.
func (a *Authority) Members() []Member {
	return slices.DeleteFunc(slices.Clone(a.members), func(m Member) bool { return m.Name == "" })
}

// Numbers is how many IDs have been given out or skipped.
func (a *Authority) Numbers() int { return len(a.members) }

// SkipTo passes over the IDs before next, which another copy of the authority has given out.
func (a *Authority) SkipTo(next int) {
	for id := len(a.members); id < min(next, MaxMembers); id++ {
		a.members, a.revoked[ID(id)] = append(a.members, Member{ID: ID(id), SignKey: make([]byte, ed25519.PublicKeySize)}), true
	}
}

// Roster lists the members that are not revoked.
func (a *Authority) Roster() []Member {
	return slices.DeleteFunc(a.Members(), func(m Member) bool { return a.Revoked(m.ID) })
}

// SignedRoster is the roster as CheckRoster reads it.
func (a *Authority) SignedRoster() []byte {
	return rosterKind.sign(a.siteSecret, appendMembers(nil, a.Roster()))
}

func public(secret ed25519.PrivateKey) ed25519.PublicKey { return secret.Public().(ed25519.PublicKey) }

// NameOf is the name of the site that has this key.
func NameOf(siteKey ed25519.PublicKey) [16]byte {
	sum := sha256.Sum256(siteKey)
	return [16]byte(sum[:16])
}
