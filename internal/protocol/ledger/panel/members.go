// Package panel lets a few answers show all that any post has marked. The post counts receipts only from its panel, and a
// candidate needs the answers of all but one of that. So one of its voters has every marked packet, and the old post
// is left with one witness at most. The candidate must also be one of the panel's heirs, so a post that has lost its
// panel can go on with other witnesses once it has told those.
//
// The Chair is the post's part, and keeps that true while members come and go. The Clerk is every node's part.
// docs/design/panel.md has the rules, and the model in this package's tests shows that each is needed.
package panel

import (
	"crypto/ed25519"
	"encoding/binary"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

const (
	// Least is the fewest members of whom any two sets of all but one share a member. A post with two witnesses is the third.
	Least = 3
	// Usual is how many a post wants. It can then lose any two at once, and a spare can do without any one.
	Usual = 4
	// Pair is the fewest members that share one with every set of all but one.
	Pair = 2
	// most fit in a message. Only posts that each die as they take over can gather so many.
	most, mostHeirs = 24, 32
)

// Member is a Life on a panel. It has the key, since a spare's roster may be older than the member.
type Member struct {
	ID   site.ID
	Disk message.Disk
	Key  [ed25519.PublicKeySize]byte
}

// Life leaves out the key.
func (m Member) Life() Life { return Life{m.ID, m.Disk} }

// Members has each at most once.
type Members []Member

// Find returns the member with that number and disk.
func (ms Members) Find(id site.ID, disk message.Disk) (Member, bool) {
	for i := range ms {
		if ms[i].ID == id && ms[i].Disk == disk {
			return ms[i], true
		}
	}
	return Member{}, false
}

// Has reports whether Find would.
func (ms Members) Has(id site.ID, disk message.Disk) bool {
	_, found := ms.Find(id, disk)
	return found
}

// Among returns those that are also among others.
func (ms Members) Among(others Members) Members { return filter(ms, others, true) }

// With returns these, and then the others that are new.
func (ms Members) With(others ...Member) Members { return union(ms, others) }

// Quorate reports that all but one are among the voters.
func (ms Members) Quorate(voters Members) bool {
	return len(ms) > 0 && len(ms.Among(voters)) >= len(ms)-1
}

// Lives leaves out the keys.
func (ms Members) Lives() (lives Lives) {
	for _, m := range ms {
		lives = append(lives, m.Life())
	}
	return lives
}

// IDs lists the members' numbers in order.
func (ms Members) IDs() []site.ID { return ms.Lives().IDs() }

// Panel is what one message.Panel says. The zero value is none.
type Panel struct {
	ID message.PanelID
	Members
	// Heirs are the posts and spares that may open a term on its answers.
	Heirs Lives
}

// Encode returns the tail of a message.Panel: the members, the heirs, and one byte that counts the heirs.
func (p Panel) Encode() []byte {
	tail, _ := binary.Append(nil, binary.BigEndian, []Member(p.Members)) // both have a fixed size
	tail, _ = binary.Append(tail, binary.BigEndian, []Life(p.Heirs))
	return append(tail, byte(len(p.Heirs)))
}

// decode returns no panel for a message that is malformed.
func decode(raw []byte) Panel {
	fields, tail, ok := message.Decode[message.Panel](raw)
	if !ok {
		return Panel{}
	}
	var heirs []Life
	if !isOfEarlierRelease(raw) {
		heirs, tail = make([]Life, tail[len(tail)-1]), tail[:len(tail)-1]
	}
	end := max(0, len(tail)-binary.Size(heirs))
	members := make([]Member, end/binary.Size(Member{}))
	size, err := binary.Decode(tail, binary.BigEndian, members)
	if _, heirsErr := binary.Decode(tail[end:], binary.BigEndian, heirs); err != nil || heirsErr != nil || size != end || len(members) < Least {
		return Panel{}
	}
	return Panel{fields.PanelID, members, heirs}
}
