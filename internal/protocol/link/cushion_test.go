package link

import (
	"testing"
	"time"
)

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
