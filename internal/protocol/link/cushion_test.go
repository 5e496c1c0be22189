package link

import (
	"testing"
	"time"
)

func TestALinkStaysFullWhileItsSenderIsOftenLate(t *testing.T) {
	r := newRig(400, 0.01, 2*time.Millisecond)
	r.stallEvery, r.longestStall = 100*time.Millisecond, 20*time.Millisecond
	r.run(5 * time.Second)
	if used, wait := r.run(20 * time.Second); used < 0.98 || wait > 25*time.Millisecond {
		t.Errorf("the link was used %.3f of the time, and frames queued for %v", used, wait)
	}
	r.stallEvery = 0
	r.run(15 * time.Second)
	r.expectFullUse(t, 5*time.Second)
}

func TestOneFreezeIsSoonForgotten(t *testing.T) {
	var c Cushion
	c.Wake(time.Second)
	if c.Size() <= 0 || c.Size() > maxCushion/2 {
		t.Errorf("after a freeze the cushion is %v", c.Size())
	}
	c.Sleep(time.Second, 11*time.Second)
	if c.Wake(11 * time.Second); c.Size() != 0 {
		t.Errorf("ten seconds later it is %v", c.Size())
	}
}
