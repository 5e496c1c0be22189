package node

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/host/overview"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/ledger/quorum"
)

// liveWithin is how lately a node must have heard the post, to vouch for who the post is.
const liveWithin = 5 * time.Second

// savePatience is how long a command of the operator's waits for the disk.
const savePatience = 8 * time.Second

var errSilentDisk = errors.New("its disk does not answer")

// Tenure is what a node knows of a key's time as the post. A revocation is made from it.
type Tenure struct {
	// Known has the key's terms that a revocation must leave standing, each with its ancestors.
	Known []packet.Term `json:"known"`
	// Rulings has what the key has ruled on withheld updates.
	Rulings []site.Digest `json:"rulings"`
	// Facts names all that the key has signed, for the inventory that follows a revocation. It is nil from an earlier release.
	Facts []site.FactName `json:"facts"`
	// Cutoff is as much of the stream as nothing that the key signs later can undo, or nil.
	Cutoff *site.Cutoff `json:"cutoff"`
	// Settled says that an earlier revocation has done that already.
	Settled bool `json:"settled"`
	// Post is the number of the member whose term the node is in, or nil.
	Post *uint32 `json:"post"`
	// Live says that the node hears a working post, and so has missed no promotion that the mesh knows of.
	Live bool `json:"live"`
	// Informed says that it is Live, or was current before the post fell silent and still has the company of two others.
	Informed bool `json:"informed"`
	// Checked says that a post has held the key's revocation against its roster, and Namesake that another key has that name there.
	Checked  bool `json:"checked"`
	Namesake bool `json:"namesake"`
}

func (n *Node) Tenure(key ed25519.PublicKey) (tenure Tenure, err error) {
	err = n.look(func(now time.Duration) error {
		status := n.core.Ledger().Status(now)
		_, heard := n.core.Stale(now)
		keys := n.core.Ledger().Keys()
		left := n.core.Ledger().Revocation(site.Member{SignKey: key})
		tenure.Known, tenure.Rulings, tenure.Cutoff, tenure.Settled = left.Known, left.Rulings, left.Cutoff, keys.Settled(key)
		tenure.Facts = keys.FactsBy(key)
		tenure.Live = n.core.Ledger().Witnessed(now) || status.Role != ledger.RolePost && heard.Known && heard.Age < liveWithin
		tenure.Informed = tenure.Live || heard.Known && n.core.Ledger().Informed() && len(n.core.Status(now).Links) >= quorum.Size
		others, checked := keys.Namesakes(key)
		tenure.Checked, tenure.Namesake = checked, len(others) > 0
		if !status.Term.IsZero() {
			tenure.Post = new(uint32(status.Post))
		}
		return nil
	})
	return tenure, err
}

// Holder says whose a term was. A reader that saves the Key can learn of a theft after every node in reach has forgotten the term.
type Holder struct {
	// Key opened the term. It is empty if the node has not heard of the term.
	Key ed25519.PublicKey `json:"key,omitzero"`
	// Void says that a revocation of that key has ended the term, and that nothing of it has been republished.
	Void bool `json:"void"`
	// Owed says that updates which the term accepted are stranded, and are yet to come again. A thief's recovery of them does not count.
	Owed bool `json:"owed,omitzero"`
}

func (n *Node) Holder(of Cursor, remembered ed25519.PublicKey) (holder Holder, err error) {
	err = n.look(func(time.Duration) error {
		keys := n.core.Ledger().Keys()
		if holder.Key = slices.Clone(keys.PostKey(of.Term)); holder.Key != nil {
			remembered = holder.Key
		}
		holder.Void, holder.Owed = keys.EndedUnder(remembered, of.Term), n.core.Ledger().IsOwed(of.Term)
		return nil
	})
	return holder, err
}

func (n *Node) Appoint(signed []byte) error {
	return n.decree(func(now time.Duration) error { return n.core.Ledger().Appoint(now, signed) })
}

// decree is try for the operator's word, which a power cut must not undo once the command has said that it is done.
func (n *Node) decree(input func(now time.Duration) error) error {
	err := n.try(func(now time.Duration) error {
		if n.core.Ledger().Keys().Shuns(&n.identity.Member) {
			return fmt.Errorf("%s is itself revoked, so no other node listens to it; run this through another", n.Name())
		}
		return input(now)
	})
	if err != nil {
		return err
	}
	return n.awaitSaved(func() (bool, error) { return n.core.Ledger().FactsSaved() })
}

func (n *Node) awaitSaved(isSaved func() (bool, error)) error {
	const poll = 5 * time.Millisecond
	for began := time.Now(); ; time.Sleep(poll) {
		var saved bool
		err := n.look(func(time.Duration) (err error) {
			saved, err = isSaved()
			return err
		})
		if err == nil && !saved && time.Since(began) > savePatience {
			err = errSilentDisk
		}
		if err != nil {
			return fmt.Errorf("%s is acting on it and telling its neighbours, but cannot save it, so run this through another node too: %w", n.Name(), err)
		} else if saved {
			return nil
		}
	}
}

func (n *Node) Dir() (string, error) { return filepath.Abs(n.dir) }

func (n *Node) CheckProof(challenge string, proof []byte) bool {
	return hmac.Equal(proof, n.identity.Proof(challenge))
}

// Withheld is what a member accepted as the post, in terms that the end of its key has undone. Those
// updates stay on the disks that have them, and out of the stream, until Node.Republish.
type Withheld struct {
	Post string `json:"post"`
	// Updates counts those that this node keeps, and Known those that any tablet has told of.
	Updates uint64 `json:"updates_here"`
	Known   uint64 `json:"updates_known"`
}

func (n *Node) withheld() (all []Withheld) {
	for _, w := range n.core.Ledger().Withheld() {
		if w.Open {
			all = append(all, Withheld{n.holderOf(w), w.Here, w.Updates})
		}
	}
	return all
}

func (n *Node) holderOf(w ledger.Withheld) string {
	return n.nameOfKey(w.Holder, w.Key, n.core.Status(n.now()).Links)
}

func (w Withheld) String() string {
	count := "no count of it has come from a tablet in reach"
	if w.Known > 0 {
		count = fmt.Sprintf("updates so far: %d", w.Known)
	}
	return fmt.Sprintf("%s acted as the post under a key that is now retired or revoked. What it accepted is kept out of the stream, "+
		"on the tablets that followed it (%s). If you trust it, run `tidecast republish %q` at the post; if not, add --dismiss.",
		overview.Isolate(w.Post), count, w.Post)
}

func (n *Node) Republish(name string, dismiss bool) error {
	return n.RepublishContext(context.Background(), name, dismiss)
}

func (n *Node) RepublishContext(ctx context.Context, name string, dismiss bool) error {
	var named []ledger.Withheld
	forEach := func(do func(ledger.Withheld) error) (err error) {
		for _, w := range named {
			err = errors.Join(err, do(w))
		}
		return err
	}
	err := n.try(func(now time.Duration) (err error) {
		named, err = n.withheldBy(name)
		if dismiss && !slices.ContainsFunc(named, func(w ledger.Withheld) bool { return w.Open }) && n.isRevoked(name) && n.core.Ledger().DismissClaims(now) {
			named = nil
			return nil
		}
		if err != nil || dismiss {
			return err
		}
		return forEach(func(w ledger.Withheld) error { return n.core.Ledger().CopyWithheld(now, w) })
	})
	if err == nil && !dismiss {
		err = n.awaitCopy(ctx, named)
	}
	if err != nil {
		return err
	}
	err = n.decree(func(now time.Duration) error {
		return forEach(func(w ledger.Withheld) error { return n.core.Ledger().Rule(now, w, !dismiss) })
	})
	if err == nil && !dismiss { // the tablets may leave now
		err = forEach(func(w ledger.Withheld) error {
			return n.awaitSaved(func() (bool, error) { return n.core.Ledger().CopySaved(w) })
		})
	}
	if err == nil && dismiss && slices.ContainsFunc(named, func(w ledger.Withheld) bool { return w.Back && !w.Open }) {
		return errors.New("it is too late: those updates have been published again, or some may have been. Any others now stay out of the stream")
	}
	return err
}

func (n *Node) isRevoked(name string) bool {
	return slices.ContainsFunc(n.core.Ledger().Keys().RevokedMembers(), func(m site.Member) bool { return site.SameName(n.nameOfKey(m.ID, m.SignKey, nil), name) })
}

// awaitCopy returns once no more withheld packets are coming.
func (n *Node) awaitCopy(ctx context.Context, named []ledger.Withheld) (err error) {
	const poll = 20 * time.Millisecond
	for copying := true; copying && err == nil; time.Sleep(poll) {
		err = n.look(func(now time.Duration) error {
			stopped := context.Cause(ctx)
			if stopped != nil {
				for _, w := range named {
					n.core.Ledger().StopCopying(w)
				}
			}
			copying = n.core.Ledger().Copying(now)
			return stopped
		})
	}
	return err
}

// withheldBy takes the name that a warning shows, a number, or a name as it may be typed, in that order.
func (n *Node) withheldBy(name string) ([]ledger.Withheld, error) {
	all := n.core.Ledger().Withheld()
	hasNumber := func(w ledger.Withheld, prefix string) bool { return name == fmt.Sprint(prefix, w.Holder) }
	for _, isNamed := range []func(ledger.Withheld) bool{
		func(w ledger.Withheld) bool { return n.holderOf(w) == name },
		func(w ledger.Withheld) bool { return hasNumber(w, "#") },
		func(w ledger.Withheld) bool {
			return !strings.HasPrefix(name, "#") && site.SameName(n.holderOf(w), name)
		},
		func(w ledger.Withheld) bool { return hasNumber(w, "") },
	} {
		named := slices.DeleteFunc(slices.Clone(all), func(w ledger.Withheld) bool { return !isNamed(w) })
		for _, w := range named {
			if w.Holder != named[0].Holder || n.holderOf(w) != n.holderOf(named[0]) {
				return nil, fmt.Errorf("that could be %q (#%d) or %q (#%d)", n.holderOf(named[0]), named[0].Holder, n.holderOf(w), w.Holder)
			}
		}
		if len(named) > 0 {
			return named, nil
		}
	}
	var others []string
	for _, w := range all {
		others = append(others, fmt.Sprintf("%q (#%d)", n.holderOf(w), w.Holder))
	}
	if others != nil {
		return nil, fmt.Errorf("%w; you can rule on those of %s", ledger.ErrNothingWithheld, strings.Join(others, ", "))
	}
	return nil, ledger.ErrNothingWithheld
}
