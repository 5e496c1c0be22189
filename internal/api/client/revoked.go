package client

import (
	"crypto/ed25519"
	"errors"
	"slices"
)

var errRevoked = errors.New("that node has been revoked")

// isRevoked goes by what any of the nodes has last said, since one that is out of the mesh's reach cannot know it of itself.
func (n Nodes) isRevoked(c *Client) bool {
	own := c.contact.status.Load()
	return own != nil && slices.ContainsFunc(n, func(other *Client) bool {
		said := other.contact.status.Load()
		return said != nil && slices.ContainsFunc(said.RevokedKeys, func(key ed25519.PublicKey) bool { return key.Equal(own.Key) })
	})
}
