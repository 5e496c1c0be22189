package tidecast

import (
	"log/slog"
	"strings"
	"testing"

	"tidecast/internal/host/changes"
)

func TestAReplacedPostLogsTheEndOfItsWarnings(t *testing.T) {
	var text strings.Builder
	log := changes.New(slog.New(slog.NewTextHandler(&text, nil)))
	logSite(t.Context(), log, &Overview{Warnings: []string{"A copy runs."}}, Status{})
	if logSite(t.Context(), log, nil, Status{}); !strings.Contains(text.String(), "warning ended") {
		t.Errorf("the log is %s", &text)
	}
}

func TestLearningThePostsNameIsNoNewTerm(t *testing.T) {
	var text strings.Builder
	log := changes.New(slog.New(slog.NewTextHandler(&text, nil)))
	for _, post := range []string{"#1", "Boat 1"} {
		logStatus(t.Context(), log, Status{Term: 2, Post: post})
	}
	if strings.Count(text.String(), "term=2") != 1 {
		t.Errorf("the log is %s", &text)
	}
}
