package tidecast

import (
	"crypto/ed25519"
	"crypto/hmac"
	"path/filepath"
	"time"

	"tidecast/internal/protocol/ledger"
)

// liveWithin is how lately a node must have heard the post, to vouch for who the post is.
const liveWithin = 5 * time.Second

// Tenure is what a node knows of a key's time as the post. A revocation is made from it.
type Tenure struct {
	// LastTerm is the highest term that a revocation must leave standing, or 0 if the key opened none.
	LastTerm uint32 `json:"last_term"`
	// Post is the number of the member whose term the node is in, or nil.
	Post *uint32 `json:"post"`
	// Live says that the node hears a working post, and so has missed no promotion that the mesh knows of.
	Live bool `json:"live"`
}

// Tenure says which terms a key has opened.
func (n *Node) Tenure(key ed25519.PublicKey) (tenure Tenure, err error) {
	err = n.look(func(now time.Duration) error {
		status := n.core.Ledger().Status(now)
		_, heard := n.core.Stale(now)
		tenure.LastTerm = n.core.Ledger().LastTerm(key)
		tenure.Live = status.State == ledger.StateAccepting || status.Role != ledger.RolePost && heard.Known && heard.Age < liveWithin
		if !status.Term.IsZero() {
			tenure.Post = new(uint32(status.Post))
		}
		return nil
	})
	return tenure, err
}

// Appoint spreads an appointment that the site's key has signed, to a post or spare that has only the shared key.
func (n *Node) Appoint(signed []byte) error {
	return n.try(func(now time.Duration) error { return n.core.Ledger().Appoint(now, signed) })
}

// Dir is the node's folder, as an absolute path.
func (n *Node) Dir() (string, error) { return filepath.Abs(n.dir) }

// CheckProof reports whether the maker of a proof could read this node's keys.
func (n *Node) CheckProof(challenge string, proof []byte) bool {
	return hmac.Equal(proof, n.identity.Proof(challenge))
}
