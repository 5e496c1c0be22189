package authority

import (
	"bytes"
	"errors"
	"slices"

	"tidecast/internal/base/book"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/tagged"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/wire"
)

// A site's book belongs to a term, whose opening names it and counts only once it is whole. A node takes no packet of a term that
// it does not know, vouches for none before its facts are saved, and copies its facts to every stick. So no copy of a packet
// is without its book. See journal/books.md.

// bookTag is an added field of an opening.
const bookTag tagged.Tag = 3

// OpeningWith has an opening name a book, unless that is none.
func OpeningWith(opening message.Opening, name book.Name) message.Fields {
	if name == (book.Name{}) {
		return opening
	}
	return message.With(opening, wire.Added(tagged.AppendBytes(nil, bookTag, name[:])))
}

func (b *bid) book() (name book.Name) {
	copy(name[:], message.AddedTo(b.raw).Field(bookTag).Bytes)
	return name
}

// BookOf names the book of a term that has opened, or none.
func (k *Keys) BookOf(term packet.Term) book.Name { return k.bookOf[term] }

// AnyBook reports that some term has had one.
func (k *Keys) AnyBook() bool { return len(k.bookOf) > 0 }

// takeBids acts on the bids whose books are whole.
func (k *Keys) takeBids(bids ...bid) {
	for _, b := range bids {
		if name := b.book(); name != (book.Name{}) && k.Books.Find(name) == nil {
			k.unbooked = append(k.unbooked, b)
			k.claim(b)
		} else {
			k.takeBid(b)
		}
	}
}

// claim says whose a term is while its book is awaited. The book may never come, and a term that rests on this one may be void.
func (k *Keys) claim(b bid) {
	if k.terms[b.Term] == nil {
		if k.terms[b.Term] = b.key; k.AnyRevoked() {
			k.review()
		}
	}
}

// addBookPiece takes a revoked key's too. A book's name proves its pieces, and old packets need it for good.
func (k *Keys) addBookPiece(piece []byte) {
	waiting := k.unbooked
	k.unbooked = nil
	k.Books.Add(piece)
	k.takeBids(waiting...)
}

// SignBook signs all the pieces of a book that this node's key has not, or none. Another key's copies may be a thief's, for which a new node has no room.
func (k *Keys) SignBook(stored []byte) (name book.Name, facts [][]byte, err error) {
	name, pieces := book.Cut(stored)
	signer := k.envelopeSigner()
	pieces = slices.DeleteFunc(pieces, func(piece []byte) bool {
		return slices.ContainsFunc(k.envelopes, func(e Envelope) bool {
			return e.Topic == message.TopicBook && e.Signer.SignKey.Equal(signer.SignKey) && bytes.Equal(e.Body, piece)
		})
	})
	const keptBack = 32 // for levels, and whatever a later release signs
	if k.envelopesBy(signer)+len(pieces) > envelopesSigned-keptBack && len(pieces) > 0 {
		return name, nil, errors.New("this post's key has signed as many books as it may; set an earlier one again, or use a spare")
	}
	for _, piece := range pieces {
		fact, err := k.SignEnvelope(Envelope{Topic: message.TopicBook, Body: piece})
		if err != nil {
			return name, nil, err
		}
		facts = append(facts, fact)
	}
	return name, facts, nil
}
