package authority

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"

	"tidecast/internal/base/site"
)

// Facts are kept for good, so each key has a quota for those of every kind. A thief could fill it at a new node before the key's true
// facts came. So the site names those in an inventory, and they need no quota. See journal/a-quota-of-facts.md.
const (
	// FactsKept is for a key with no inventory.
	FactsKept = 1 << 14
	// A node stops leading at factsSigned. The rest is for those that it has signed and forgotten with a lost disk.
	factsSigned = FactsKept * 3 / 4
	// FactsUnnamed is for a key with an inventory. A lost post may have gone on, and its withheld updates need their terms and books.
	FactsUnnamed = 1 << 10
)

// ErrSpent is why a key that is near its quota opens no more terms.
var ErrSpent = fmt.Errorf("this node's key has signed its %d facts, of which each start takes a few; make another member a spare, and promote it", factsSigned)

// account is what a node has of one key's facts.
type account struct {
	signer site.Member
	// named is nil until an inventory comes. unnamed counts the rest of held.
	held, named map[site.FactName]bool
	unnamed     int
	// refused says that a fact has found no room since the last inventory.
	refused bool
}

func (a *account) isFull() bool {
	return a.unnamed >= FactsKept || a.named != nil && a.unnamed >= FactsUnnamed
}

func (k *Keys) accountOf(key ed25519.PublicKey) *account {
	if k.accounts[string(key)] == nil {
		k.accounts[string(key)] = &account{signer: site.Member{SignKey: slices.Clone(key)}, held: map[site.FactName]bool{}}
	}
	return k.accounts[string(key)]
}

// admits checks the signature of a fact, and finds it room, which one that is awaited always has. Every fact that the site has not signed comes through here.
func (k *Keys) admits(by site.Appointment, raw []byte, awaited bool) bool {
	if !k.notary.Check(by.Key, raw) {
		return false
	}
	a, name := k.accountOf(by.Key), site.NameOfFact(raw)
	if a.signer.ID = by.ID; !a.held[name] && !a.named[name] {
		if a.isFull() && !awaited && !k.Recalling {
			a.refused = true
			return false
		}
		a.unnamed++
	}
	a.held[name] = true
	return true
}

func (k *Keys) addInventory(statement []byte) bool {
	some, err := k.me.CheckInventory(statement, k.notary.Verify)
	if err != nil {
		return false
	}
	a := k.accountOf(some.Key)
	if a.named == nil {
		a.named = map[site.FactName]bool{}
	}
	for _, name := range some.Facts {
		if a.held[name] && !a.named[name] {
			a.unnamed--
		}
		a.named[name] = true
	}
	k.HasNewRoom, a.refused = k.HasNewRoom || a.refused, false
	return true
}

// FactsBy names all that this node has under a key, for an inventory. It is never nil.
func (k *Keys) FactsBy(key ed25519.PublicKey) []site.FactName {
	names := []site.FactName{}
	if a := k.accounts[string(key)]; a != nil {
		names = slices.AppendSeq(names, maps.Keys(a.held))
	}
	slices.SortFunc(names, func(a, b site.FactName) int { return bytes.Compare(a[:], b[:]) })
	return names
}

// OverQuota lists the signers of facts that this node has had no room for. The shared key's number is site.Nobody.
func (k *Keys) OverQuota() (signers []site.Member) {
	for _, key := range slices.Sorted(maps.Keys(k.accounts)) {
		if a := k.accounts[key]; a.refused {
			signers = append(signers, a.signer)
		}
	}
	return signers
}

// Spent reports that the key of this node's ballots has signed as many facts as an honest one does.
func (k *Keys) Spent() bool { return k.signedFacts() >= factsSigned }

// HalfSpent is time to warn of that.
func (k *Keys) HalfSpent() bool { return k.signedFacts() >= factsSigned/2 && !k.Spent() }

func (k *Keys) signedFacts() int {
	if a := k.accounts[string(k.envelopeSigner().SignKey)]; a != nil {
		return len(a.held)
	}
	return 0
}
