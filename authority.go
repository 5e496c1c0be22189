package tidecast

import (
	"context"
	"crypto/ed25519"

	"tidecast/internal/node"
)

// Promote is the operator's word that this node, a spare post or a post that lost its log, is to open a term and keep the role,
// if need be without the panel and the tablets in Status.Unanswered. Updates that only they hold are published again when they return.
func (n *Node) Promote() error { return n.inner().Promote() }

// ForgetKeys has the post take as new any key that only a part of the log which it has never had could show to be used.
// An update that was published there under such a key is published again if it is repeated.
func (n *Node) ForgetKeys() error { return n.inner().ForgetKeys() }

// Revoke spreads a revocation that the site's key has signed, which drops a tablet from the mesh. It also takes the inventory that follows one.
func (n *Node) Revoke(signed []byte) error { return n.inner().Revoke(signed) }

// SetRoster tells a running post of a newer roster that the site's key has signed. It refuses an older one.
func (n *Node) SetRoster(signed []byte) error { return n.inner().SetRoster(signed) }

// Tenure is what a node knows of a key's time as the post. A revocation is made from it.
//
// Fields: Known, Rulings, Facts, Cutoff, Settled, Post, Live, Informed, Checked, Namesake.
// See [tidecast/internal/node.Tenure] for what each means.
type Tenure = node.Tenure

// Tenure says which terms a key has opened.
func (n *Node) Tenure(key ed25519.PublicKey) (Tenure, error) { return n.inner().Tenure(key) }

// Holder says whose a term was. A reader that saves the Key can learn of a theft after every node in reach has forgotten the term.
//
// Fields: Key, Void, Owed.
// See [tidecast/internal/node.Holder] for what each means.
type Holder = node.Holder

// Holder judges a cursor's term. If the node has not heard of it, it goes by the remembered key, which may be nil.
func (n *Node) Holder(of Cursor, remembered ed25519.PublicKey) (Holder, error) {
	return n.inner().Holder(of, remembered)
}

// Appoint spreads an appointment that the site's key has signed, to a post or spare that has only the shared key.
func (n *Node) Appoint(signed []byte) error { return n.inner().Appoint(signed) }

// Dir is the node's folder, as an absolute path.
func (n *Node) Dir() (string, error) { return n.inner().Dir() }

// CheckProof reports whether the maker of a proof could read this node's keys.
func (n *Node) CheckProof(challenge string, proof []byte) bool {
	return n.inner().CheckProof(challenge, proof)
}

// Withheld is what a member accepted as the post, in terms that the end of its key has undone. Those
// updates stay on the disks that have them, and out of the stream, until Node.Republish.
//
// Fields: Post, Updates, Known.
//
// Methods: String.
// See [tidecast/internal/node.Withheld] for what each means.
type Withheld = node.Withheld

// Republish has a member's Withheld updates published again, as recovered ones. The node first copies them from the tablets in reach,
// which takes as long as they keep coming. Any that it could not get, or that turn up later, stay listed.
// With dismiss they stay withheld, and are no longer listed. It works at the post or a spare.
func (n *Node) Republish(name string, dismiss bool) error {
	return n.inner().Republish(name, dismiss)
}

// RepublishContext is Republish that rules nothing if ctx ends while the node is copying.
func (n *Node) RepublishContext(ctx context.Context, name string, dismiss bool) error {
	return n.inner().RepublishContext(ctx, name, dismiss)
}

// SetBook has a running post use a book that `tidecast book set` has made, or given nothing the built-in one alone. Every later post keeps it.
// The post opens a new term, so an update that is on its way may get the verdict unknown. It returns once the post is accepting again.
func (n *Node) SetBook(ctx context.Context, book []byte) error { return n.inner().SetBook(ctx, book) }

// SetMinRate changes Config.MinRate at a running post. That holds for every later post too, whatever its Config says, until ResetMinRate.
func (n *Node) SetMinRate(packetsPerSecond float64) error {
	return n.inner().SetMinRate(packetsPerSecond)
}

// ResetMinRate, at the post, has each post go by its own Config again.
func (n *Node) ResetMinRate() error { return n.inner().ResetMinRate() }
