package paths

import (
	"strings"
	"testing"
	"time"

	"tidecast/internal/testkit/denytest"
	"tidecast/internal/testkit/longtest"
)

func TestCommandsWorkAndStillExcludeEachOtherWithoutFlock(t *testing.T) {
	longtest.Only(t)
	s := newSite(t)
	s.plainCable("lan", 1)
	s.post.deny(denytest.Flock)
	s.tablet.deny(denytest.Flock)
	s.startBoth()
	s.stream(10)
	s.post.run(nil, program, "site", "add", "late")
	s.post.run(nil, program, "export", "site/tablet-2", "stick") // it synced the mark before the publisher was answered
	s.post.run(nil, program, "import", "site/late", "stick")
	for number := range 2 {
		if read := s.tablet.run(nil, program, "subscribe", "--cursor", "place", "--count", "1"); string(read) != update(number) {
			t.Fatalf("read %.10q after %d", read, number)
		}
	}

	refused := func(words string, command ...string) {
		t.Helper()
		if _, err := s.tablet.try(nil, command...); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("want %q, got %v", words, err)
		}
	}
	refused("in use by another tidecast process", program, "node", "site/tablet-2", "--listen", ":0", "--http", "127.0.0.1:0")
	printed := make(firstWrite)
	reader := s.tablet.launch(nil, printed, program, "subscribe", "--cursor", "place")
	defer func() { _, _ = reader.Process.Kill(), reader.Wait() }()
	select {
	case <-printed:
	case <-time.After(patience):
		t.Fatal("the first reader printed nothing")
	}
	refused("another subscriber is using it", program, "subscribe", "--cursor", "place")
}

// firstWrite is closed when it is first written to.
type firstWrite chan struct{}

func (w firstWrite) Write(data []byte) (int, error) {
	select {
	case <-w:
	default:
		close(w)
	}
	return len(data), nil
}
