package ledger

import (
	"errors"
	"fmt"
	"time"

	"tidecast/internal/base/book"
	"tidecast/internal/protocol/ledger/message"
)

// CheckBook says why those bytes cannot be a site's book.
func CheckBook(stored []byte) error {
	if len(stored) > book.MaxSize {
		return fmt.Errorf("a book has at most %d bytes", book.MaxSize)
	}
	_, err := book.Parse(stored)
	return err
}

// SetBook has the post open a term with that book, or given nothing with only the built-in one. Later terms keep it.
// Once it IsChangingBook no more, Book says whether that has worked.
func (l *Ledger) SetBook(now time.Duration, stored []byte) (book.Name, error) {
	if err := CheckBook(stored); err != nil && len(stored) > 0 {
		return book.Name{}, err
	} else if l.post == nil {
		return book.Name{}, errors.New(l.notLeading().Reason)
	} else if why := l.post.obstacle(now); why != "" || l.post.alone { // it might get no new term
		return book.Name{}, fmt.Errorf("the post is not accepting: %s", why)
	} else if l.history.backlog.Refilling(0) {
		return book.Name{}, errors.New("the post is fetching history that its log lacks, and would accept nothing until that has come; try again then")
	}
	name, pieces, err := l.keys.SignBook(stored)
	if l.post.nextBook = nil; err == nil && name != l.Book() {
		beat, _ := l.post.tally.Beat(now)
		l.post.nextBook = &bookChange{name: name, by: now + drainPatience, beat: beat}
		l.post.ReviewBy(now)
		l.learn(now, nil, pieces...)
	}
	return name, err
}

// A post cannot go back to a term that it has ended. So it first sees that the next can open, and then lets what it has numbered be
// accepted, so that nothing is in doubt. After drainPatience it keeps its book.
const drainPatience = 10 * time.Second

type bookChange struct {
	name book.Name
	by   time.Duration
	beat message.Beat // the last before it was asked for
	// ready says that a poll would have needed no waiting, at the last look.
	ready bool
}

// drainsForBook reports that the post is to number only what is urgent.
func (p *post) drainsForBook() bool { return p.nextBook != nil && p.nextBook.ready }

// couldReopen reports that the post has all that a poll would wait for: its whole log, and all but one of its panel since that beat.
func (p *post) couldReopen(now time.Duration, beat message.Beat) bool {
	l := p.l
	members := l.clerk.Standing().Members
	return p.obstacle(now) == "" && !l.history.backlog.Refilling(0) && !p.chair.Asking() &&
		members.Quorate(p.tally.Echoing(now, members, beat).With(l.clerk.Me()))
}

// changesBook reports that it has ended the post's term for that.
func (p *post) changesBook(now time.Duration) bool {
	next := p.nextBook
	if next == nil {
		return false
	}
	if next.ready = p.couldReopen(now, next.beat); next.ready && p.tally.Settled() {
		p.l.election.ReopenWith(now, next.name)
		return true
	}
	if p.ReviewBy(now + reviewGap); now >= next.by {
		p.nextBook = nil
	}
	return false
}

// IsChangingBook is also true while the node bids for a term for any other reason.
func (l *Ledger) IsChangingBook() bool {
	return l.election.Polling() || l.post != nil && l.post.nextBook != nil
}

// Book names that of the node's term, or none.
func (l *replica) Book() book.Name { return l.keys.BookOf(l.term.ID()) }

// BookMayHelp reports a post whose updates shrink, though by much less than with a book that knows them. pace is its packets a second.
// The site's own book is taken to know them, until they shrink half as well as they have done in this term.
func (l *Ledger) BookMayHelp(pace float64) bool {
	const busy, leastGain, goodGain = 5, 1.2, 6
	if l.post == nil {
		return false
	}
	gain := float64(l.post.press.Holds()) / float64(l.capacity)
	if pace < busy {
		return false
	}
	l.post.bestGain = max(l.post.bestGain, gain)
	return gain > leastGain && gain < goodGain && (l.Book() == book.Name{} || gain < l.post.bestGain/2)
}
