package cotnet

import (
	"strings"
	"testing"
	"time"

	"tidecast/internal/api/bridge/socket"
)

func TestAnotherMachinesBacklogIsAwaitedAndItsOtherSendersAreNot(t *testing.T) {
	const segment = 1448
	full, event := strings.Repeat("x", segment), "<event ></event>"
	for name, c := range map[string]struct {
		burst       string
		gap, lasts  time.Duration
		hasGap      bool
		least, most time.Duration
	}{
		"idle":                      {event, time.Hour, 0, false, resendTime, time.Second},
		"steady events":             {event, 10 * time.Millisecond, time.Hour, false, resendTime, time.Second},
		"steady chunks":             {full[:1200], 100 * time.Millisecond, time.Hour, false, resendTime, time.Second},
		"a backlog on a slow link":  {full, 2 * time.Second, time.Minute, false, time.Minute, time.Minute + stallTime},
		"a segment that stays lost": {event, time.Hour, 0, true, stallTime, stallTime + time.Second},
		"a flood":                   {full, 10 * time.Millisecond, time.Hour, false, 100 * time.Second, 2 * time.Minute},
	} {
		caller, began := new(Caller), time.Unix(1, 0)
		b, waited := backlog{of: caller, since: began, end: sendBuffer}, time.Duration(0)
		for ; waited < time.Hour; waited += 10 * time.Millisecond {
			if waited%c.gap == 0 && waited <= c.lasts {
				caller.note([]byte(c.burst))
				caller.endBurst(segment)
				caller.idleSince = began.Add(waited)
			}
			if b.isOver(began.Add(waited), 0, socket.Inflow{Received: caller.taken, HasGap: c.hasGap}) {
				break
			}
		}
		if waited < c.least || waited > c.most {
			t.Errorf("%s was awaited for %v", name, waited)
		}
	}
}
