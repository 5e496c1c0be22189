package changes

import (
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestOnlyChangesAreLogged(t *testing.T) {
	var text strings.Builder
	log, now := New(slog.New(slog.NewTextHandler(&text, nil))), time.Now()
	log.Note(t.Context(), now, "disk")
	for free := range 100 {
		log.Note(t.Context(), now, "disk", Condition{Message: "full", Cleared: "fine", Details: []slog.Attr{slog.Int("free", free)}})
	}
	log.Note(t.Context(), now, "disk")
	if lines := strings.Split(text.String(), "\n"); len(lines) != 3 || !strings.HasSuffix(lines[0], "msg=full free=0") || !strings.HasSuffix(lines[1], "msg=fine") {
		t.Errorf("it logged %q", lines)
	}
}

func TestAFlappingTopicIsBoundedEndsTrueAndHidesNoOther(t *testing.T) {
	var text strings.Builder
	log, now := New(slog.New(slog.NewTextHandler(&text, nil))), time.Now()
	const span = 72 * time.Hour
	for second := range int(span.Seconds()) {
		now = now.Add(time.Second)
		log.Note(t.Context(), now, "state", Condition{Message: []string{"accepting", "refusing"}[second/7%2]})
	}
	if lines := strings.Count(text.String(), "\n"); lines > 2*(burst+int(span/gap)) || !strings.Contains(text.String(), "changes=43") {
		t.Errorf("it logged %d lines, or no count of changes", lines)
	}
	if log.Note(t.Context(), now, "role", Condition{Message: "spare"}); !strings.HasSuffix(text.String(), "msg=spare\n") {
		t.Error("another topic had to wait")
	}
	log.Note(t.Context(), now, "state", Condition{Message: "fenced"})
	if log.Note(t.Context(), now.Add(gap), "state", Condition{Message: "fenced"}); !strings.HasSuffix(text.String(), "msg=fenced\n") {
		t.Error("the last state was never logged")
	}
}
