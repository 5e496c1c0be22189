package backfill

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
)

// Client is the Node that is reached by HTTP.
type Client struct {
	Client *client.Client
	Last   func() tidecast.Status
	// Tell hears of a hole, and of any trouble but a branch or another site. Its error ends the Follower.
	Tell func(error) error
	// Meet, if set, is called before a reader is given its first update of each term.
	Meet func(context.Context, tidecast.Cursor)
}

// Branch is a branch notice, with the cursor that it answers. It speaks only for that cursor's term, since a branch may hold
// both honest posts' updates and a thief's. A term that the node has never heard of is one that it left at update 0.
type Branch struct {
	*tidecast.BranchError
	Cursor tidecast.Cursor
}

// Covers reports that the notice speaks of an update.
func (b *Branch) Covers(c tidecast.Cursor) bool {
	return c.Term == b.Cursor.Term && c.Seq > b.Resume.Seq
}

var errEnough = errors.New("read far enough")

// Read ends with its connection, so that the Follower looks afresh at where the node is.
func (c Client) Read(ctx context.Context, from string, filter Filter, take func(Event) bool) error {
	after, err := tidecast.ParseCursor(from)
	if err != nil {
		return err
	}
	reading, end := context.WithCancelCause(ctx)
	defer end(nil)
	pass := func(kind Kind, u tidecast.Update) error {
		if reading.Err() == nil && !take(Event{Kind: kind, Update: u}) {
			end(errEnough)
		}
		return reading.Err()
	}
	node := *c.Client
	node.StopAtUnknownTerm = true
	node.Trouble = func(err error) {
		if err != nil {
			end(err)
		}
		_ = pass(Opened, tidecast.Update{}) // which has ended the reading
	}
	node.Placed = func(place tidecast.Cursor) error { return pass(Placed, tidecast.Update{Cursor: place}) }
	node.CaughtUp = func(hasAll bool) { _ = pass(map[bool]Kind{true: CaughtUp, false: Behind}[hasAll], tidecast.Update{}) }
	subscribe := [...]func(context.Context, tidecast.Cursor, func([]tidecast.Update) error) error{All: node.Subscribe, Urgent: node.SubscribeUrgent, WithEnds: node.SubscribeWithEnds}[filter]
	err = subscribe(reading, after, func(updates []tidecast.Update) (err error) {
		for _, u := range updates {
			if c.Meet != nil && u.Cursor.Term != after.Term {
				c.Meet(reading, u.Cursor)
			}
			after, u.Body = u.Cursor, bytes.Clone(u.Body)
			if err = pass(Update, u); err != nil {
				break
			}
		}
		return err
	})
	if reading.Err() != nil {
		err = context.Cause(reading)
	}
	switch branch, isBranch := errors.AsType[*tidecast.BranchError](err); {
	case ctx.Err() != nil, errors.Is(err, errEnough):
		return nil
	case isBranch:
		return &Branch{branch, after}
	case errors.As(err, new(*tidecast.UnknownTermError)):
		return &Branch{new(tidecast.BranchError), after}
	case errors.Is(err, tidecast.ErrOtherSite):
		return err
	case errors.As(err, new(*tidecast.HoleError)):
		return errors.Join(err, c.Tell(err))
	}
	return c.Tell(err)
}

// Ask reports whether the stream goes on from a cursor, or has left it. It gives neither answer if the node has had none for so long.
// A term that the node has forgotten is judged by the key that opened it, if that is remembered.
func (c Client) Ask(ctx context.Context, last tidecast.Cursor, remembered ed25519.PublicKey, patience time.Duration) (goesOn bool, _ *Branch) {
	reading, cancel := context.WithCancel(ctx)
	defer cancel()
	err := c.Read(reading, last.String(), All, func(e Event) bool {
		if e.Kind == Opened {
			time.AfterFunc(patience, cancel)
		}
		goesOn = e.Kind == Update
		return !goesOn
	})
	branch, _ := errors.AsType[*Branch](err)
	if branch != nil && !branch.Void && branch.Resume.Seq == 0 {
		holder, _ := c.Client.Holder(ctx, last, remembered) // it is asked again
		branch.Void = holder.Void && holder.Key == nil      // or else the node's own notice knows better
	}
	return goesOn || errors.As(err, new(*tidecast.HoleError)), branch
}

func (c Client) Status(ctx context.Context) tidecast.Status {
	status, _ := c.Client.Status(ctx) // which is then zero
	return status
}

func (c Client) LastStatus() tidecast.Status { return c.Last() }
