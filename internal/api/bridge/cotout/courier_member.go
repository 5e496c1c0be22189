package cotout

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"time"
)

// A tablet that is enrolled anew must not send in its new name what its last holder, who may be a thief, left here.
// So all that a courier keeps is for one member, who is known by the node's key.

// firstLook is how long clients wait for the node to say whose the saved notices are.
const firstLook = time.Second

// confirmMember is due before the node is given anything. It reports false if the node may be another member than the last that was seen.
func (c *courier) confirmMember(ctx context.Context) bool {
	c.mu.Lock()
	isKnown := c.file.member != nil
	c.mu.Unlock()
	if !isKnown {
		return true
	}
	status, err := c.node.Status(ctx)
	c.learnMember(status.Key)
	return err == nil
}

func (c *courier) learnMember(key ed25519.PublicKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := &c.file
	if key == nil || bytes.Equal(key, f.member) {
		return
	} else if f.member != nil {
		f.lastRun, c.fix = runMark{}, nil
		for _, e := range c.waiting.all() {
			if c.end(e); !e.Fleeting {
				c.fail(e, "this tablet has since been enrolled anew")
			}
		}
		c.notices = nil
	}
	f.member = key
	f.add(courierRecord{Member: key})
}
