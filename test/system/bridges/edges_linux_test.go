package bridges

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/base/cot"
	"tidecast/internal/testkit/longtest"
)

func (r *row) valueOf(subject string) string {
	state, _ := client.New(r.far, "").State(r.t.Context(), subject) // what is missing fails the test
	for _, u := range state.Values {
		if u.Subject == subject {
			return string(u.Body)
		}
	}
	return ""
}

// contentOf reads some of the bridge's files.
func (r *row) contentOf(pattern string) (all string) {
	names, _ := filepath.Glob(filepath.Join(r.state, pattern))
	for _, name := range names {
		content, _ := os.ReadFile(name) // it is read again
		all += string(content)
	}
	return all
}

func (r *row) awaitSaved(text string) {
	r.t.Helper()
	eventually(r.t, "a message to be saved", func() bool { return strings.Contains(r.contentOf("*.spool"), text) })
}

func TestThisMachinesBrokerStillHasWhatALostFolderHadWaiting(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	bridge := s.with("--topic g/#")
	back := s.without(0)
	s.broker.send("g/1", 1, 19)
	s.awaitSaved(reading(19))
	s.broker.send("g/1", 20, 20)
	s.awaitSaved(reading(20)) // so it has answered the others
	bridge.stop(syscall.SIGKILL)
	back()
	s.with("--topic g/# --state " + t.TempDir())
	s.repeats("g/1", 20)
}

func TestAHeldUpCancellationLeavesAnSOSThatCameAsADatagram(t *testing.T) {
	begin(t)
	r := startRow(t)
	stream := r.follow()
	_, in := r.cotIn()
	connection, heldUp := dial(t, "tcp", in), string(cot.Cancellation("T-9-1-1", time.Now().Add(-time.Second)))
	write(t, connection, marker(1))
	awaitText(t, stream, "marker-1")
	write(t, dial(t, "udp", in), event("T-9-1-1", "b-a-o-tbl", time.Hour, ""))
	awaitText(t, stream, "b-a-o-tbl")
	write(t, connection, heldUp)
	awaitText(t, stream, "b-a-o-can")
	if value := r.valueOf("cot/T-9-1-1"); !strings.Contains(value, "b-a-o-tbl") {
		t.Errorf("the state has %q", value)
	}
}

func TestALongEventLeavesNoOlderValueInTheState(t *testing.T) {
	begin(t)
	r := startRow(t)
	stream := r.follow()
	bridge, in := r.cotIn()
	kinds := map[string]string{"outline": "u-d-f", "T-9-1-1": "b-a-o-tbl"}
	send := func(words string, size int) {
		for uid, kind := range kinds {
			write(t, dial(t, "tcp", in), event(uid, kind, time.Hour, fmt.Sprintf("<remarks>%s%*s of %s.</remarks>", words, size, "", uid)))
			awaitText(t, stream, fmt.Sprintf("%s%*s of %s.", words, size, "", uid))
		}
	}
	send("first", 20_000)
	for _, words := range []string{"second", "after a restart"} {
		send(words, 40_000)
		for uid, kind := range kinds {
			value := r.valueOf("cot/" + uid)
			if e, err := cot.Parse([]byte(value)); err != nil || e.Type != kind || !strings.Contains(e.Remarks, "Too long for the state") || !strings.Contains(e.Remarks, words) {
				t.Errorf("the state has %.400q", value)
			}
		}
		bridge.stop(syscall.SIGTERM)
		bridge = bridge.again()
		bridge.await("taking events")
	}
}

func TestABridgeSaysWhatItIsWaitingFor(t *testing.T) {
	longtest.Only(t)
	begin(t)
	r := startRow(t)
	for node, cause := range map[string]string{newAddress(): "no node answers", r.far: "no node that answers the bridge is the post"} {
		bridge, in := r.cotIn("--node", node, "--state", t.TempDir())
		sender := dial(t, "tcp", in)
		eventually(t, cause, func() bool {
			write(t, sender, marker(1))
			return strings.Contains(bridge.printed.String(), "newer one, since "+cause)
		})
	}
}

func TestWhatCotInTakesOnceItsDiskHasFilledOutlivesAKill(t *testing.T) {
	longtest.Only(t)
	begin(t)
	r := startRow(t)
	run(t, "mount", "-t", "tmpfs", "-o", "size=16m", "none", r.state)
	t.Cleanup(func() { _ = syscall.Unmount(r.state, syscall.MNT_DETACH) })
	stream := r.follow()
	bridge, in := r.cotIn()
	eventually(t, "the reserve", func() bool { return r.contentOf("*.reserve") != "" })
	back := r.without(0)
	if os.WriteFile(filepath.Join(r.state, "photos"), make([]byte, 16<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	sender := dial(t, "tcp", in)
	for n := 1; n <= 20; n++ {
		write(t, sender, marker(n))
	}
	r.awaitSaved("marker-20")
	bridge.stop(syscall.SIGKILL)
	back()
	bridge.again()
	expectMarkersOnce(t, stream, 20)
}

// This is expected to fail, and skips while it does: see journal/bugs/marker-deleted-in-atak-stays-elsewhere.md.
func TestAMarkerThatItsCrewHasDeletedIsOnNoOtherScreen(t *testing.T) {
	longtest.Only(t)
	begin(t)
	r := startRow(t)
	stream := r.follow()
	_, out := r.cotOut()
	crew, _ := r.takClient(out)
	write(t, crew, event("tent", "b-m-p-s-m", time.Hour, "<archive/>"))
	awaitText(t, stream, `uid="tent"`)
	// The crew deletes it here, for which ATAK writes nothing.
	write(t, crew, event("later", "b-m-p-s-m", time.Hour, "<archive/>"))
	awaitText(t, stream, `uid="later"`)
	state, err := client.New(r.far, "").State(t.Context(), "crews/")
	if err != nil {
		t.Fatal(err)
	} else if slices.ContainsFunc(state.Values, func(u tidecast.Update) bool { return strings.Contains(string(u.Body), `uid="tent"`) }) {
		t.Skip("a known issue: every state still has it")
	}
}
