package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/host/sleep"
)

// readersSurvey is how long a reader waits to hear whether its node is revoked. A later answer breaks its connection.
const readersSurvey = time.Second

var errRevoked = errors.New("that node has been revoked")

// isRevoked goes by what any of the nodes has last said, since one that is out of the mesh's reach cannot know it of itself.
func (n Nodes) isRevoked(c *Client) bool {
	own := c.contact.status.Load()
	return own != nil && slices.ContainsFunc(n, func(other *Client) bool {
		said := other.contact.status.Load()
		return said != nil && slices.ContainsFunc(said.RevokedKeys, func(key ed25519.PublicKey) bool { return key.Equal(own.Key) })
	})
}

func (c *Client) isAtRevoked() bool {
	return c.among.isRevoked(c.among[c.contact.turns.Load()%uint32(len(c.among))])
}

// passOverRevoked turns a client of several nodes to one that is not revoked.
func (c *Client) passOverRevoked(ctx context.Context) error {
	if len(c.among) < 2 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readersSurvey)
	defer cancel()
	_, _ = c.among.Survey(ctx) // the request itself meets any other trouble
	for range c.among {
		if !c.isAtRevoked() {
			return nil
		}
		c.contact.turns.Add(1)
	}
	return fmt.Errorf("%s: %w", c.address(), errRevoked)
}

// awaitRevocation stops a connection of such a client once its node is revoked, since that would give nothing more, or a thief's updates.
func (c *Client) awaitRevocation(ctx context.Context, stop context.CancelCauseFunc) {
	for len(c.among) > 1 && sleep.For(ctx, SurveyTime) {
		if _, _ = c.among.Survey(ctx); c.isAtRevoked() {
			stop(errRevoked)
		}
	}
}
