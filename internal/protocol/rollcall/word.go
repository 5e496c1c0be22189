package rollcall

import (
	"encoding/binary"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger"
)

// wordGap gives the post time to confirm an acknowledgement, so that one word will do.
const wordGap = 2 * time.Second

// signWord makes the sheet in which this member says that it has acknowledged an order, and which term has saved that, if any.
func (c *Config) signWord(order ledger.Name, confirmedIn packet.Term) []byte {
	me := c.Identity
	heading := sheetHeading{sheetID: sheetID{order, confirmedIn, uint8(me.ID / sheetMembers), ownWord}, Keys: keySum(&me.Member)}
	return c.sign(me.SignSecret, sheetDomain, append(binary.BigEndian.AppendUint16(heading.encode(), uint16(me.ID%sheetMembers)), me.Certificate...))
}

// authorOf checks a word, which no post's theft makes void.
func (c *Config) authorOf(word sheet) (author site.Member, sound bool) {
	author, err := c.Identity.CheckCertificate(word.certificate, c.Verify)
	return author, err == nil && word.Keys == keySum(&author) && slices.Contains(slices.Collect(word.ids), author.ID) &&
		c.signedBy(author.SignKey, sheetDomain, word.raw)
}

// confider gives two neighbours this node's word of each acknowledgement, so that it outlives both this disk and the post that saved it.
type confider struct {
	*Config
	book    *book
	relay   *relay
	keepers []confidant
	due     time.Duration
}

type confidant struct {
	port   control.Port
	untold []ledger.Name
}

// choose follows a change of links. A new keeper is given all that no post has saved.
func (c *confider) choose(now time.Duration) {
	c.keepers = slices.DeleteFunc(c.keepers, func(k confidant) bool { return !c.relay.joined[k.port] })
	for port := range ownPort {
		if c.relay.joined[port] && len(c.keepers) < wantedCopies-1 && !slices.ContainsFunc(c.keepers, func(k confidant) bool { return k.port == port }) {
			owed := c.book.owed()
			if c.keepers = append(c.keepers, confidant{port, owed}); len(owed) > 0 {
				c.due = now
			}
		}
	}
}

func (c *confider) note(now time.Duration, order ledger.Name) {
	for i := range c.keepers {
		if k := &c.keepers[i]; !slices.Contains(k.untold, order) {
			k.untold = append(k.untold, order)
		}
	}
	if c.relay.hasWay() && c.book.isOwed(c.book.find(order)) {
		now += wordGap
	}
	c.due = min(c.due, now)
}

func (c *confider) tell(now time.Duration) {
	c.due = control.Never
	for i := range c.keepers {
		k := &c.keepers[i]
		for ; len(k.untold) > 0 && c.Outbox.Waiting(k.port) < window/2; k.untold = k.untold[1:] { // receipts have the other half
			if e := c.book.find(k.untold[0]); e.State == Acknowledged {
				c.relay.tell(k.port, c.signWord(e.Name, e.ConfirmedIn))
			}
		}
		if len(k.untold) > 0 {
			c.due = now + batchGap
		}
	}
}
