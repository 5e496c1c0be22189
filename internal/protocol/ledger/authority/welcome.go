package authority

import (
	"cmp"
	"slices"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// A post that is rebuilt with an old roster waits only for the members on it, and for any that those have heard of.
// So a late member is no witness until an earlier one, other than the post, has saved that it exists.

// welcome says that a member has saved that there are members up to highest.
type welcome struct {
	highest, by site.ID
	waived      bool
}

func (k *Keys) addWelcome(heard message.Welcome, certificate, raw []byte) bool {
	by, err := k.me.CheckCertificate(certificate, k.notary.Verify)
	ok := err == nil && heard.Highest < site.MaxMembers && k.admits(site.Appointment{ID: by.ID, Key: by.SignKey}, raw, false)
	if ok {
		k.noteWelcome(welcome{heard.Highest, by.ID, heard.Waived})
	}
	return ok
}

func (k *Keys) noteWelcome(w welcome) {
	at, _ := slices.BinarySearchFunc(k.welcomes, w, func(a, b welcome) int { return cmp.Compare(a.highest, b.highest) })
	k.welcomes = slices.Insert(k.welcomes, at, w)
}

// Welcomed is the highest number of a member that may be a witness. late reports that the site has higher ones.
func (k *Keys) Welcomed() (highest site.ID, late bool) {
	return k.welcomedUnder(k.tree.Newest().Leader())
}

// OwesWelcome reports that this member's word would let late ones count, under the post or under any spare that may follow it.
func (k *Keys) OwesWelcome() bool {
	owes := func(post site.ID) bool {
		highest, late := k.welcomedUnder(post)
		return late && k.me.ID <= highest && k.me.ID != post
	}
	return owes(k.tree.Newest().Leader()) || slices.ContainsFunc(k.Appointees(), func(spare site.Member) bool { return owes(spare.ID) })
}

func (k *Keys) welcomedUnder(post site.ID) (highest site.ID, late bool) {
	last := site.ID(0)
	highest = site.MaxMembers
	for i := range k.musters {
		if m := &k.musters[i]; m.proven || !k.Shuns(&m.by) { // a thief's low count would stop the site
			highest, last = min(highest, m.highest), max(last, m.highest)
		}
	}
	for _, w := range k.welcomes {
		if w.highest > highest && (w.waived || w.by <= highest && w.by != post || !k.hasWitnessUpTo(highest, post)) {
			highest = w.highest
		}
	}
	if highest >= last {
		return site.MaxMembers, false
	}
	return highest, true
}

func (k *Keys) hasWitnessUpTo(highest, post site.ID) bool {
	for id := range highest + 1 {
		if id != post && !k.Revoked(id) {
			return true
		}
	}
	return false
}

// IsWelcome reports that a member's receipts may count.
func (k *Keys) IsWelcome(id site.ID) bool {
	highest, _ := k.Welcomed()
	return id <= highest
}

// SignWelcome is for a node whose facts are saved.
func (k *Keys) SignWelcome() []byte {
	return k.Sign(message.Welcome{Highest: k.mustered()}, k.me.Certificate)
}

// WaiveWelcome returns the fact that lets late members up to a number count without one, or nil if they do already.
func (k *Keys) WaiveWelcome(highest site.ID) []byte {
	if highest = min(highest, k.mustered()); k.IsWelcome(highest) {
		return nil
	}
	return k.Sign(message.Welcome{Highest: highest, Waived: true}, k.me.Certificate)
}
