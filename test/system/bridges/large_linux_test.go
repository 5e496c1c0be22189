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
	camera := exec.CommandContext(t.Context(), "mosquitto_pub", "-h", "127.0.0.1", "-p", portOf(s.broker.address), "-q", "1", "-t", "cameras/mill", "-s")
	camera.Stdin = strings.NewReader(video) // to read it as a line would take mosquitto_pub most of a minute on a busy machine
	launch(t, camera)
	if saved, err := os.ReadFile(bridge.await(`left out a message of 17825792 bytes on "cameras/mill".*saved as (\S+)`)); string(saved) != video {
		t.Errorf("a video was saved as %d bytes: %v", len(saved), err)
	}
	bridge.stop(syscall.SIGKILL)
	back()
	s.expectFile(bridge.again(), "cameras.weir", photo)
	s.expectOnce("g/1", 0)
	eventually(t, "the folder to be tidy", func() bool {
		drafts, _ := filepath.Glob(filepath.Join(s.state, "*.draft"))
		files, _ := filepath.Glob(filepath.Join(s.state, "*.put"))
		return len(drafts)+len(files) == 0
	})
}

func TestALongMessageStaysWithTheBrokerWhileTheFolderHasNoRoom(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	run(t, "mount", "-t", "tmpfs", "-o", "size=24m", "none", s.state)
	t.Cleanup(func() { _ = syscall.Unmount(s.state, syscall.MNT_DETACH) })
	bridge, filler, photo := s.with("--topic #"), filepath.Join(s.state, "filler"), strings.Repeat("x", 2<<20)
	if err := os.WriteFile(filler, make([]byte, 16<<20), 0o600); err != nil {
		t.Fatal(err)
	}
	s.broker.sendLines("camera", photo+"\n")
	bridge.await("no room")
	bridge.stop(syscall.SIGTERM)
	bridge = bridge.again()
	bridge.await("no room")
	if err := os.Remove(filler); err != nil {
		t.Fatal(err)
	}
	s.expectFile(bridge, "camera", photo)
}
