// Package authority works out who may sign for which term, from the site's signed facts alone. They may
// come in any order, and nodes with the same facts agree. docs/design/durability.md explains void terms.
package authority

import (
	"bytes"
	"crypto/ed25519"

	"tidecast/internal/base/book"
	"tidecast/internal/base/level"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/wire"
)

// Keys is what one node's facts add up to.
type Keys struct {
	// Ballot is the newest that has not Ended, and Promise the fact that holds it.
	Ballot  message.Ballot
	Promise []byte
	// Appointment is this node's own, or nil.
	Appointment []byte
	// Changed is set by a revocation, a term that turns void, or that appointment, for the node to clear once it has acted.
	Changed bool
	// HasNewRoom says that a fact which was refused might now be taken, for the node to clear once it has asked its neighbours again.
	HasNewRoom bool
	// Recalling is set while the node reads its own files, which no quota may cut short.
	Recalling bool
	// Roster has the numbers that SetRoster was given and any higher ones that are known to be in use, in order.
	Roster []site.ID
	// Rosters counts the calls of SetRoster.
	Rosters int
	// RosterCopy is as in a site.Identity, for the file that the node has read last.
	RosterCopy uint64
	// Levels is the range that this node speaks.
	Levels level.Range
	// Books has every book of the site's whose pieces have come.
	Books book.Library

	me      *site.Identity
	notary  message.Notary
	tree    *lineage.Tree
	members map[site.ID]site.Member
	// accounts is by key.
	accounts map[string]*account
	musters  []muster
	// welcomes is in the order of their highest numbers.
	welcomes []welcome
	// lastEnrolled is the highest number that a revocation or a census shows the site to have given out.
	lastEnrolled site.ID
	// lastRostered is the highest on any roster that has come whole, in pieces.
	lastRostered site.ID
	pieces       rosterPieces
	// empanelled has the numbers beyond the roster that panels have named.
	empanelled []site.ID
	namesakes  []namesake
	bids       []bid
	unbooked   []bid // openings that wait for their books
	bookOf     map[packet.Term]book.Name
	appointees []site.Member
	terms      map[packet.Term]ed25519.PublicKey
	opened     map[packet.Term]bool // by the key that terms has
	// revoked has each key's revocations. standings and void are what review has made of them.
	revoked   map[string][]site.Revocation
	standings map[packet.Term]standing
	void      map[packet.Term]bool
	// gathered has the rulings so far of each revocation that comes in several statements.
	gathered map[string][]site.Digest
	// revokedNumbers is what version 1 revoked.
	revokedNumbers map[site.ID]bool
	revokedSum     [32]byte // of both,
	summed         int      // when there were this many
	rulings        []ruling
	closures       map[string][]closure // by the revoked key
	declarations   map[packet.Term][]declaration
	// adopted has the source of each of those.
	adopted map[packet.Term]bool
	// unrepeated has what review has found that a revoked key alone says of a term.
	unrepeated map[packet.Term][]ground
	repayments []repayment
	carriages  []signedCarriage
	minRates   []minRate
	vouchers   []*Voucher
	envelopes  []Envelope
	// needed is the highest level that any of those needs, revoked or not.
	needed level.Level
}

// bid is a ballot or an opening, and the key that signed it.
type bid struct {
	message.Ballot
	opening *message.Opening
	key     ed25519.PublicKey
	raw     []byte
}

// New returns the Keys of a node with no facts. It keeps tree up to date.
func New(me *site.Identity, notary message.Notary, tree *lineage.Tree) *Keys {
	k := &Keys{
		RosterCopy: me.RosterCopy, Levels: level.Spoken, me: me, notary: notary, tree: tree, gathered: map[string][]site.Digest{}, bookOf: map[packet.Term]book.Name{},
		terms: map[packet.Term]ed25519.PublicKey{}, opened: map[packet.Term]bool{}, closures: map[string][]closure{}, accounts: map[string]*account{}, adopted: map[packet.Term]bool{},
		revoked: map[string][]site.Revocation{}, revokedNumbers: map[site.ID]bool{}, declarations: map[packet.Term][]declaration{},
	}
	if me.IsPost() {
		k.Appointment = me.Post.Appointment
	}
	k.SetRoster(me.Roster)
	tree.Void, tree.Admitted, tree.LeftOut, tree.Unmatched = k.Void, k.admitted, k.Gaps, k.unmatched
	return k
}

// Apply takes a fact about who may be the post, and reports whether it is a true one.
func (k *Keys) Apply(raw []byte) bool {
	if ballot, appointment, ok := message.Decode[message.Ballot](raw); ok {
		return k.addBid(bid{Ballot: ballot, raw: raw}, appointment)
	}
	if opening, appointment, ok := message.DecodeOpening(raw); ok && opening.Term.After(opening.Parent) {
		return k.addBid(bid{Ballot: message.Ballot{Term: opening.Term, Holder: opening.Holder}, opening: &opening, raw: raw}, appointment)
	}
	if heard, appointment, ok := decodeRuling(raw); ok {
		if heard.signature, ok = k.appointee(appointment, raw); ok {
			k.rulings = append(k.rulings, heard)
			if k.tree.Revision++; k.AnyRevoked() {
				k.review() // a reliance may have come first
			}
		}
		return ok
	}
	if heard, tail, ok := message.Decode[message.Closure](raw); ok {
		return k.addClosure(heard, tail, raw)
	}
	if heard, appointment, ok := message.Decode[message.Adoption](raw); ok {
		return k.addDeclaration(heard.Term, ground{source: heard.Source}, appointment, raw)
	}
	if heard, appointment, ok := message.Decode[message.Reliance](raw); ok {
		return k.addDeclaration(heard.Term, ground{by: heard.By, key: heard.Key, ruling: heard.Ruling}, appointment, raw)
	}
	if heard, appointment, ok := message.Decode[message.Repayment](raw); ok {
		return k.addRepayment(heard, appointment, raw)
	}
	if heard, appointment, ok := message.Decode[message.Carriage](raw); ok {
		return k.addCarriage(heard, appointment, raw)
	}
	if heard, appointment, ok := message.Decode[message.MinRate](raw); ok {
		return k.addMinRate(message.RepeatedMinRate{MinRate: heard, GivenIn: heard.Term}, appointment, raw)
	}
	if heard, appointment, ok := message.Decode[message.RepeatedMinRate](raw); ok {
		return k.addMinRate(heard, appointment, raw)
	}
	if heard, appointment, ok := message.Decode[message.Namesake](raw); ok {
		return k.addNamesake(heard, appointment, raw)
	}
	if heard, tail, ok := message.Decode[message.Envelope](raw); ok {
		return k.addEnvelope(heard, tail, raw)
	}
	if heard, tail, ok := message.Decode[message.Voucher](raw); ok {
		return k.addVoucher(heard, tail, raw)
	}
	if heard, tail, ok := message.Decode[message.Muster](raw); ok {
		return k.addMuster(heard, tail, raw)
	}
	if heard, certificate, ok := message.Decode[message.Welcome](raw); ok {
		return k.addWelcome(heard, certificate, raw)
	}
	if heard, tail, ok := message.Decode[message.RosterPiece](raw); ok {
		return k.addRosterPiece(heard, tail, raw)
	}
	if _, certificate, ok := message.Decode[message.Enrolment](raw); ok {
		return k.addEnrolment(certificate)
	}
	if _, statement, ok := message.Decode[message.Appointment](raw); ok {
		_, ok = k.readAppointment(statement)
		return ok
	}
	if _, statement, ok := message.Decode[message.Inventory](raw); ok {
		return k.addInventory(statement)
	}
	if _, statement, ok := message.Decode[message.Revocation](raw); ok {
		revocation, err := k.me.CheckRevocation(statement, k.notary.Verify)
		if err == nil {
			k.addRevocation(revocation)
		}
		return err == nil
	}
	return false
}

// readAppointment also keeps one that names this node.
func (k *Keys) readAppointment(statement []byte) (site.Appointment, bool) {
	appointed, err := k.me.CheckAppointment(statement, k.notary.Verify)
	if err == nil {
		k.noteAppointee(appointed)
	}
	if err == nil && k.Appointment == nil && appointed.Key.Equal(k.me.SignKey) {
		k.Appointment, k.Changed = bytes.Clone(statement), true
	}
	return appointed, err == nil
}

// signer checks a fact that a post has signed, and finds it room.
func (k *Keys) signer(appointment, raw []byte) (by site.Appointment, ok bool) {
	by, ok = k.claimant(appointment)
	return by, ok && k.admits(by, raw, false)
}

// claimant is whom a fact's appointment names. One that gives none is under the shared key, which says nothing of the number.
func (k *Keys) claimant(appointment []byte) (site.Appointment, bool) {
	if len(appointment) == 0 {
		return site.Appointment{ID: site.Nobody, Key: k.me.SharedKey}, true
	}
	return k.readAppointment(appointment)
}

func (k *Keys) addBid(b bid, appointment []byte) bool {
	by, ok := k.claimant(appointment)
	// A thief could otherwise hide that a term which has recovered from his own is void.
	awaited := k.adopted[b.Term] && k.terms[b.Term] == nil
	if b.key = by.Key; !ok || len(appointment) > 0 && by.ID != b.Holder || !k.admits(by, b.raw, awaited) {
		return false
	}
	b.raw = bytes.Clone(b.raw)
	k.takeBids(b)
	return true
}

func (k *Keys) takeBid(b bid) {
	k.bids = append(k.bids, b)
	k.award(b)
	if k.promise(b); len(k.standings) > 0 || k.IsRevoked(b.key) {
		k.review()
	}
}

// award gives a term to its bid's key. Only a thief bids for a term that is another's, or opens one twice,
// so the first keeps it unless its key is revoked.
func (k *Keys) award(b bid) {
	if held := k.terms[b.Term]; held == nil || k.IsRevoked(held) && !k.IsRevoked(b.key) {
		k.terms[b.Term] = b.key
		delete(k.opened, b.Term)
	}
	if b.opening != nil && !k.opened[b.Term] && k.terms[b.Term].Equal(b.key) {
		k.opened[b.Term] = true
		if delete(k.bookOf, b.Term); b.book() != (book.Name{}) {
			k.bookOf[b.Term] = b.book()
		}
		k.tree.Add(*b.opening)
	}
}

// promise keeps the newest ballot. One whose term only builds on a void one still counts: its holder was rightly promoted, and bids again.
func (k *Keys) promise(b bid) {
	if b.Term.After(k.Ballot.Term) && k.terms[b.Term].Equal(b.key) && !k.Ended(b.Term) {
		k.Ballot, k.Promise = b.Ballot, b.raw
	}
}

// PostKey checks the packets, marks and calls of a term. It is nil for an unknown term.
func (k *Keys) PostKey(term packet.Term) ed25519.PublicKey { return k.terms[term] }

// SignedByPost checks a message against a term's key.
func (k *Keys) SignedByPost(term packet.Term, raw []byte) bool {
	return k.notary.Check(k.PostKey(term), raw)
}

// Me is the node's identity.
func (k *Keys) Me() *site.Identity { return k.me }

// Terms is the tree that the facts make.
func (k *Keys) Terms() *lineage.Tree { return k.tree }

// Sign signs a message with the node's own key.
func (k *Keys) Sign(fields message.Fields, tail []byte) []byte {
	return k.notary.Sign(k.me.SignSecret, fields, tail)
}

// SignBallot signs a bid of the node's own: under its appointment, or if it has none with the shared key.
func (k *Keys) SignBallot(term packet.Term) []byte {
	return k.SignAsBidder(message.With(message.Ballot{Term: term, Holder: k.me.ID}, wire.Added("").WithNumber(rosterCopyTag, k.RosterCopy)), k.Appointment)
}

// SignAsBidder signs with the key of this node's ballots.
func (k *Keys) SignAsBidder(fields message.Fields, tail []byte) []byte {
	secret := k.me.SignSecret
	if k.Appointment == nil {
		secret = k.me.Post.SharedSecret
	}
	return k.notary.Sign(secret, fields, tail)
}

// PostSecret signs for a term of this node's own, once its ballot is a fact.
func (k *Keys) PostSecret(term packet.Term) ed25519.PrivateKey {
	if shared := k.me.Post.SharedSecret; shared != nil && !k.PostKey(term).Equal(k.me.SignKey) {
		return shared
	}
	return k.me.SignSecret
}

// SignAsPost signs a message with PostSecret.
func (k *Keys) SignAsPost(term packet.Term, fields message.Fields, tail []byte) []byte {
	return k.notary.Sign(k.PostSecret(term), fields, tail)
}

// IsHolder reports whether a ballot is a member's. Under the shared key only the number can tell.
func (k *Keys) IsHolder(ballot message.Ballot, id site.ID, key ed25519.PublicKey) bool {
	signer := k.PostKey(ballot.Term)
	return ballot.Holder == id && (signer == nil || signer.Equal(key) || signer.Equal(k.me.SharedKey))
}

// NewestIsOwn is also true at the first post while there is no ballot at all.
func (k *Keys) NewestIsOwn() bool { return k.IsHolder(k.Ballot, k.me.ID, k.me.SignKey) }
