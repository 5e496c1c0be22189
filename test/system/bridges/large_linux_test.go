package bridges

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/longtest"
)

// expectFile waits for the one that a bridge names to reach the far tablet.
func (s mqttSite) expectFile(bridge *process, topic, content string) {
	s.t.Helper()
	name := bridge.await(`has been put as the file (` + topic + `-\w+)`)
	s.awaitCount(fmt.Sprintf(`"size":%d`, len(content)), 1)
	file, err := client.New(s.far, "").OpenFile(s.t.Context(), name)
	if err != nil {
		s.t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	if got, err := io.ReadAll(file); string(got) != content {
		s.t.Errorf("%d bytes came as %d: %v", len(content), len(got), err)
	}
}

func TestAMessageThatIsTooLongForAnUpdateIsPutAsAFileThoughTheBridgeIsKilled(t *testing.T) {
	begin(t)
	s := startMQTTSite(t)
	bridge := s.with("--topic # --topic cameras/+")
	photo, video := strings.Repeat("x", tidecast.MaxUpdate-1), strings.Repeat("x", 17<<20)
	back := s.without(1)
	s.broker.sendLines("cameras/weir", photo+"\n")
	s.sendWhole("cameras/mill", video)
	if saved, err := os.ReadFile(bridge.await(`left out a message of 17825792 bytes on "cameras/mill".*saved as (\S+)`)); string(saved) != video {
		t.Errorf("a video was saved as %d bytes: %v", len(saved), err)
	}
	bridge.stop(syscall.SIGKILL)
	back()
	s.expectFile(bridge.again(), "cameras.weir", photo)
	s.expectOnce("g/1", 0)
	eventually(t, "the folder to be tidy", func() bool {
		drafts, _ := filepath.Glob(filepath.Join(s.state, "*.draft"))
		return len(drafts) == 0
	})
}

func TestALongMessageIsPutAndHoldsUpNoOtherTopicThoughTheFolderHasNoRoom(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	run(t, "mount", "-t", "tmpfs", "-o", "size=24m", "none", s.state)
	t.Cleanup(func() { _ = syscall.Unmount(s.state, syscall.MNT_DETACH) })
	bridge, photo := s.with("--topic #"), strings.Repeat("x", 9<<20)
	if err := os.WriteFile(filepath.Join(s.state, "filler"), make([]byte, 16<<20), 0o600); err != nil {
		t.Fatal(err)
	}
	back := s.without(1)
	s.sendWhole("camera", photo)
	bridge.await("cannot write")
	bridge.stop(syscall.SIGKILL) // so only the broker has it
	bridge = bridge.again()
	back()
	s.expectFile(bridge, "camera", photo)
	s.expectOnce("g/1", 0)
}

func TestTheStateNeverKeepsAValueThatALongMessageHasFollowed(t *testing.T) {
	begin(t)
	s := startMQTTSite(t)
	s.with("--topic #")
	for size, want := range map[int]string{40_000: "is in the stream", 1 << 20: "is the file maps."} {
		topic := fmt.Sprint("maps/", size)
		s.sendWhole(topic, "short")
		s.sendWhole(topic, strings.Repeat("x", size))
		eventually(t, "a pointer in the state", func() bool {
			state, _ := client.New(s.far, "").State(t.Context(), "mqtt/"+topic)
			return len(state.Values) == 1 && strings.Contains(string(state.Values[0].Body), want)
		})
	}
}

// sendWhole gives no line, which would take mosquitto_pub most of a minute to read on a busy machine.
func (s mqttSite) sendWhole(topic, payload string) {
	sender := exec.CommandContext(s.t.Context(), "mosquitto_pub", "-h", "127.0.0.1", "-p", portOf(s.broker.address), "-q", "1", "-t", topic, "-s")
	sender.Stdin = strings.NewReader(payload)
	if printed, err := sender.CombinedOutput(); err != nil {
		s.t.Fatalf("%v: %s", err, printed)
	}
}
