package tidecast

import (
	"crypto/ed25519"
	"crypto/hmac"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/host/overview"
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
		tenure.LastTerm = n.core.Ledger().Election().LastTerm(key)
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

// Withheld is what a member accepted as the post, in terms that the end of its key has undone. Those
// updates stay on the disks that have them, and out of the stream, until Node.Republish.
type Withheld struct {
	Post string `json:"post"`
	// Updates counts those that this node keeps. The tablets that followed that post may have more.
	Updates uint64 `json:"updates_here"`
}

func (n *Node) withheld() (all []Withheld) {
	for _, w := range n.core.Ledger().Withheld() {
		all = append(all, Withheld{n.nameOf(w.Holder, nil), w.Updates})
	}
	return all
}

func (w Withheld) String() string {
	return fmt.Sprintf("%s acted as the post under a key that is now retired or revoked. What it accepted is kept out of the stream, "+
		"on the tablets that followed it (%d updates on this node). If you trust it, run `tidecast republish %q` at the post; if not, add --dismiss.",
		overview.Isolate(w.Post), w.Updates, w.Post)
}

// Republish has a member's Withheld updates published again, as recovered ones. With dismiss they stay
// withheld, and are no longer listed. It works at the post or a spare.
func (n *Node) Republish(name string, dismiss bool) error {
	return n.try(func(now time.Duration) error {
		isNamed := func(m site.Member) bool { return site.FolderName(m.Name) == site.FolderName(name) }
		holder := site.Nobody
		if at := slices.IndexFunc(n.roster, isNamed); at >= 0 {
			holder = n.roster[at].ID
		} else if number, err := strconv.ParseUint(strings.TrimPrefix(name, "#"), 10, 32); err == nil {
			holder = site.ID(number) // a revoked member has left the roster
		} else if name == site.PostName {
			holder = site.PostID
		}
		err := n.core.Ledger().Election().Rule(now, holder, !dismiss)
		if others := n.withheld(); errors.Is(err, ledger.ErrNothingWithheld) && others != nil {
			return fmt.Errorf("%w, but those of %q are; a revoked member is known only by its number", err, others[0].Post)
		}
		return err
	})
}
