package cotout

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/sleep"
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
	return c.identify(ctx).Key != nil
}

// identify asks this tablet's own node, which may be down while another is read. The status is then zero.
func (c *courier) identify(ctx context.Context) tidecast.Status {
	status, err := c.node.Status(ctx)
	if err != nil {
		return tidecast.Status{}
	}
	c.name.Store(new(cot.Crew(status.Name)))
	c.learnMember(status.Key)
	return status
}

// awaitMemberOtherThan keeps asking, since whatever comes before a new key is seen counts as the last member's.
func (c *courier) awaitMemberOtherThan(ctx context.Context, key ed25519.PublicKey) error {
	for sleep.For(ctx, bridge.RetryGap) {
		if now := c.identify(ctx).Key; now != nil && !now.Equal(key) {
			return errReadAgain
		}
	}
	return nil
}

func (c *courier) learnMember(key ed25519.PublicKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := &c.file
	if key == nil || bytes.Equal(key, f.member) {
		return
	}
	var left []*errand
	if f.member != nil {
		f.lastRun, c.fix, c.notices, left = runMark{}, nil, nil, c.waiting.all()
		c.forgetAlarms()
	}
	for _, e := range left { // before the key is saved, or a torn file would give them to the new member
		c.end(e)
	}
	f.member = key
	f.add(courierRecord{Member: key})
	for _, e := range left {
		if !e.Fleeting {
			c.fail(e, enrolledAnew)
		}
	}
}

const enrolledAnew = "this tablet has since been enrolled anew"
