// Package site holds a site's keys and its members' credentials.
package site

import "crypto/ed25519"

// ID numbers a member within its site. The post is 0, and tablets count from 1 in order of enrolment.
type ID uint32

// PostID is the first post's number. A spare keeps its own.
const PostID ID = 0

// Member is what the site's key vouches for.
type Member struct {
	ID      ID
	Name    string
	SignKey ed25519.PublicKey // checks what this member signs
	LinkKey [32]byte          // its static X25519 key for handshakes
}

// Identity is all that one node knows before it has heard anyone.
type Identity struct {
	Member
	Site        [16]byte          // names the site; derived from SiteKey
	SiteKey     ed25519.PublicKey // checks certificates
	PostKey     ed25519.PublicKey // checks packets, terms and marks
	Certificate []byte            // Member, signed by the site
	SignSecret  ed25519.PrivateKey
	LinkSecret  [32]byte
	MeshSecret  [32]byte // shared by all members; hides handshakes from strangers, and proves nothing else

	// Only the post, or a spare that was given its key, has these.
	PostSecret ed25519.PrivateKey
	Roster     []Member // every member that is not revoked, the post included
}

// IsPost reports whether this node may number updates.
func (i *Identity) IsPost() bool { return i.PostSecret != nil }

// AsSpare returns a copy of this tablet that also holds the post's key and roster.
func (i *Identity) AsSpare(post *Identity) *Identity {
	spare := *i
	spare.PostSecret, spare.Roster = post.PostSecret, post.Roster
	return &spare
}

// Verifier checks an Ed25519 signature. The simulator shares one that remembers its answers.
// In this package a nil Verifier means ed25519.Verify.
type Verifier func(key ed25519.PublicKey, message, signature []byte) bool
