// Package calls lists the calls for help that stand, for a post that may have no screen.
package calls

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/picture"
)

const patience = 3 * time.Second

var errUnread = errors.New("the post cannot read all of the urgent updates just now, so it may not know of every call")

// List reads the post's urgent updates and their ends only when somebody asks, and goes on from there the next time.
type List struct {
	node *tidecast.Node

	mu      sync.Mutex
	picture *picture.Picture
	after   tidecast.Cursor
	// numbers has what each call was first listed under, so that a tracker's repeat cannot change that while somebody types it.
	numbers map[tidecast.Name]uint64
}

// New reads nothing yet.
func New(node *tidecast.Node) *List { return &List{node: node} }

// Standing has the oldest first. Where some may be unknown, they are Partial, or if there are none that is an error.
func (c *List) Standing(ctx context.Context) ([]apiwire.Call, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	all, numbers, err := []apiwire.Call{}, map[tidecast.Name]uint64{}, c.readOn(ctx)
	keys, _ := c.picture.Keys()
	for _, key := range keys {
		for _, one := range c.picture.Calls(c.picture.Look(key)) {
			numbers[one.Series] = cmp.Or(c.numbers[one.Series], one.Cursor.Seq)
			call := apiwire.Call{Seq: numbers[one.Series], Name: one.Mark, Sender: one.Sender, CallSign: one.Caller(), Time: one.Time, Text: one.SOSWords(), Partial: err != nil}
			if len(one.Answers) > 0 {
				call.Seen = one.Answers[0].Time
			}
			all = append(all, call)
		}
	}
	slices.SortStableFunc(all, func(a, b apiwire.Call) int { return cmp.Compare(a.Seq, b.Seq) })
	if c.numbers = numbers; len(all) > 0 {
		err = nil
	}
	return all, err
}

func (c *List) readOn(ctx context.Context) error {
	ctx, stop := context.WithTimeout(ctx, patience)
	defer stop()
	after, hasHole := c.after, false
	for isCaughtUp := false; ; {
		if c.picture == nil {
			c.picture, c.after, after, hasHole = picture.New(), tidecast.Cursor{}, tidecast.Cursor{}, false
		}
		reader := c.node.NewReader(after).OnlyUrgent().WithEnds()
		reader.CaughtUp = func(is bool) {
			if isCaughtUp = is; is {
				stop()
			}
		}
		updates, err := reader.Read(ctx)
		for _, u := range updates {
			if r := picture.Read(u); r.BearsOnCalls() {
				c.picture.Early(r)
			}
		}
		if after = reader.Cursor(); !hasHole { // which may be mended by the next time
			c.after = after
		}
		if hole, isHole := errors.AsType[*tidecast.HoleError](err); isHole {
			after, hasHole = hole.Resume, true
		} else if errors.As(err, new(*tidecast.BranchError)) {
			c.picture, c.numbers = nil, nil
		} else if isCaughtUp && !hasHole {
			return nil
		} else if err != nil {
			return errUnread
		}
	}
}
