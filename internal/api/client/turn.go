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
	} else if c.keepsToBest {
		best, err := c.among.Best(ctx)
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
		} else if ctx.Err() == nil && err == nil && s.Node != nil && s.Node != node && (c.keepsToBest || s.Status.Accepting && node.isOutOfTouch()) {
			c.turnTo(s.Node)
			stop(fmt.Errorf("%s is now the node to ask", s.Status.Name))
		}
	}
}

// isOutOfTouch is true of a node that is getting no new updates.
func (c *Client) isOutOfTouch() bool {
	said := c.contact.status.Load()
	return said != nil && (said.Role == "post" && !said.Accepting || said.PostContact == tidecast.CutOff || said.PostContact == tidecast.PostSilent)
}
