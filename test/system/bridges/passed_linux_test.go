package bridges

import (
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/cot"
)

// lastWordOn is the type of the last event that a client has had for a uid.
func lastWordOn(got *output, uid string) (kind string) {
	for e, err := range cot.Read(strings.NewReader(got.String())) {
		if err == nil && e.Subject() == uid {
			kind = e.Type
		}
	}
	return kind
}

func TestWhatAnAlertHasPassedDoesNotEndIt(t *testing.T) {
	begin(t)
	r := startRow(t)
	_, in := r.cotIn()
	_, out := r.cotOut()
	_, live := r.takClient(out)
	alert := func(uid string) string { return event(uid, "b-a-o-tbl", time.Hour, `<emergency type="911 Alert"/>`) }
	cancellation := func(uid string) string { return string(cot.Cancellation(uid, time.Now())) }
	backlog := cancellation("a-9-1-1") + alert("b-9-1-1") + cancellation("b-9-1-1") + cancellation("tracker") +
		string(cot.Deletion(time.Now(), cot.Event{UID: "deleted", Type: "none"})) + string(cot.Deletion(time.Now(), cot.Event{UID: "c-9-1-1", Type: "none"}))
	uids, sent := []string{"a-9-1-1", "b-9-1-1", "c-9-1-1", "tracker", "deleted"}, 0
	send := func(over net.Conn, text string) {
		sent++
		write(t, over, text, marker(sent))
		awaitText(t, live, fmt.Sprint("marker-", sent))
	}
	first := dial(t, "tcp", in)
	send(first, "")
	next := dial(t, "tcp", in)
	for _, uid := range uids {
		send(next, alert(uid))
		awaitText(t, live, uid)
	}
	stream := r.follow()
	send(first, backlog)
	awaitText(t, stream, "t-x-d-d")
	send(first, event("last", "b-t-f", time.Hour, "")) // behind the urgent ones
	awaitText(t, live, `uid="last"`)
	_, late := r.takClient(out)
	awaitText(t, late, `uid="last"`)
	for _, uid := range uids {
		if said, told := lastWordOn(live, uid), lastWordOn(late, uid); said != "b-a-o-tbl" || told != said {
			t.Errorf("a client ends with %q for %s, and a late one with %q", said, uid, told)
		}
	}
	state, err := exec.Command(r.program, "state", "--node", r.far, "cot/").Output()
	if err != nil || strings.Count(string(state), "b-a-o-tbl") != len(uids) || strings.Contains(string(state), "b-a-o-can") {
		t.Errorf("the state is %s: %v", state, err)
	}
	send(first, cancellation("tracker"))
	eventually(t, "a later cancellation", func() bool { return lastWordOn(live, "tracker") == "b-a-o-can" })
}
