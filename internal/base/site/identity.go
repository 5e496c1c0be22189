// Package site holds a site's keys and its members' credentials.
package site

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
)

// ID numbers a member within its site. The post is 0, and tablets count from 1 in order of enrolment.
type ID uint32

// The names in a node's folder that the protocol knows of.
const (
	// LogFolder is where a node keeps all that it writes.
	LogFolder = "log"
	// NewSiteFile, in the post's LogFolder, tells a post that has never run from one that lost its log. It holds a FirstStart.
	NewSiteFile = "new-site"
)

// PostID is the first post's number. A spare keeps its own.
const PostID ID = 0

// Member is what the site's key vouches for.
type Member struct {
	ID      ID
	Name    string
	SignKey ed25519.PublicKey // checks what this member signs
	LinkKey [32]byte          // its static X25519 key for handshakes
	// Teams are those that it was enrolled in, as CleanTeams gives them. A roster has them, and a certificate does not.
	Teams string
}

// Identity is all that one node knows before it has heard anyone.
type Identity struct {
	Member
	Site    [16]byte          // names the site; derived from SiteKey
	SiteKey ed25519.PublicKey // checks certificates
	// SharedKey is the one key that all posts of a site made by version 1 signed with. Other sites have none.
	SharedKey   ed25519.PublicKey
	Certificate []byte // Member, signed by the site
	SignSecret  ed25519.PrivateKey
	LinkSecret  [32]byte
	MeshSecret  [32]byte // shared by all members; hides handshakes from strangers, and proves nothing else

	// Post is set only at the post and the spares.
	Post   *Post
	Roster []Member // there, every member that is not revoked, the post included
	Census []byte   // the one that came with Roster, or for lack of one the signed roster itself
	// RosterCopy differs for each copy of the file that Roster was read from. It is 0 for keys that are in no file, and so are never copied.
	RosterCopy uint64
}

// Post is what lets a member number updates: one of an Appointment and a SharedSecret.
type Post struct {
	// Appointment is the site's word that the member's own key may sign as the post. It is of no use to another.
	Appointment []byte
	// SharedSecret is SharedKey's, in a folder that version 1 wrote.
	SharedSecret ed25519.PrivateKey

	office *Authority // set by Enrol, for simulations; never in a folder
}

// Authority is the site's, for a post that Enrol returned. A post read from a folder has none.
func (p *Post) Authority() *Authority { return p.office }

// IsPost reports whether this node is the post or a spare.
func (i *Identity) IsPost() bool { return i.Post != nil }

// AsSpare returns a copy of this tablet that is appointed as a spare. post is one that Enrol returned.
func (i *Identity) AsSpare(post *Identity) *Identity {
	spare := *i
	spare.Post, spare.Roster = &Post{Appointment: post.Post.office.Appoint(i.Member), office: post.Post.office}, post.Roster
	spare.Census = post.Census
	return &spare
}

// Proof answers a challenge in a way that only a holder of this member's secrets can make or check.
func (i *Identity) Proof(challenge string) []byte {
	mac := hmac.New(sha256.New, i.SignSecret.Seed())
	mac.Write([]byte("tidecast folder proof\x00" + challenge))
	return mac.Sum(nil)
}

// Verifier checks an Ed25519 signature. The simulator shares one that remembers its answers.
// In this package a nil Verifier means ed25519.Verify.
type Verifier func(key ed25519.PublicKey, message, signature []byte) bool
