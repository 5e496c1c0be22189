package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidecast"
	"tidecast/internal/host/sleep"
)

// readersSurvey is how long a reader waits to hear whether its node is revoked. A later answer breaks its connection.
const readersSurvey = time.Second

// node is the one of several that a reader has turned to.
func (c *Client) node() *Client { return c.among[c.contact.turns.Load()%uint32(len(c.among))] }

func (c *Client) turnTo(node *Client) { c.contact.turns.Store(uint32(slices.Index(c.among, node))) }

// chooseNode turns a client of several nodes to one that it may read from.
func (c *Client) chooseNode(ctx context.Context) error {
	if len(c.among) < 2 {
		return nil
	} else if c.keepsToNewest {
		best, err := c.among.Newest(ctx)
		if err == nil {
			c.turnTo(best)
		}
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readersSurvey)
	defer cancel()
	_, _ = c.among.Survey(ctx) // the request itself meets any other trouble
	for range c.among {
		if !c.among.isRevoked(c.node()) {
			return nil
		}
		c.contact.turns.Add(1)
	}
	return fmt.Errorf("%s: %w", c.address(), errRevoked)
}

// awaitTurn stops a connection of such a client once it should choose again. A revoked node would give nothing more, or a thief's updates.
func (c *Client) awaitTurn(ctx context.Context, stop context.CancelCauseFunc) {
	if len(c.among) < 2 {
		return
	}
	for node := c.node(); sleep.For(ctx, SurveyTime); {
		if s, err := c.among.Survey(ctx); c.among.isRevoked(node) {
			stop(errRevoked)
		} else if next := c.nextAfter(node, s); ctx.Err() == nil && err == nil && next != nil && next != node {
			c.turnTo(next)
			stop(fmt.Errorf("%s is now the node to ask", s.said[next].Name))
		}
	}
}

// Newest is the Best, unless that takes nothing and another node is ahead of it.
func (n Nodes) Newest(ctx context.Context) (*Client, error) { return n.choose(ctx, n.newest) }

func (n Nodes) newest(s Survey) *Client {
	best := s.Node
	for _, other := range n {
		theirs, ours := s.said[other], s.said[best]
		hasAsMuch := theirs.Term == ours.Term && theirs.Delivered >= ours.Delivered && theirs.HistoryMissing <= ours.HistoryMissing
		hearsMore := hasAsMuch && ours.Role != "post" && isInTouch(theirs) && !isInTouch(ours)
		if !s.Status.Accepting && (theirs.Term > ours.Term || hearsMore) {
			best = other
		}
	}
	return best
}

// nextAfter is the node to read from in place of one. A stream leaves only a node that is out of touch, and never for an earlier term.
func (c *Client) nextAfter(node *Client, s Survey) *Client {
	if c.keepsToNewest {
		return c.among.newest(s)
	}
	own, answered := s.said[node]
	for _, other := range c.among {
		if said := s.said[other]; answered && !isInTouch(own) && isInTouch(said) && said.Term >= own.Term {
			return other
		}
	}
	return node
}

// turnToLaterTerm is for a reader whose node does not know its cursor's term. It reports whether another node may.
func (c *Client) turnToLaterTerm(ctx context.Context) bool {
	if len(c.among) < 2 || c.keepsToNewest {
		return false
	}
	s, _ := c.among.Survey(ctx) // the next request meets any trouble
	own, answered := s.said[c.node()]
	at := slices.IndexFunc(c.among, func(other *Client) bool { return answered && s.said[other].Term > own.Term })
	if at >= 0 {
		c.turnTo(c.among[at])
	}
	return at >= 0
}

func isInTouch(s tidecast.Status) bool {
	return s.Accepting || s.Role != "post" && s.PostContact == tidecast.PostHeard
}
