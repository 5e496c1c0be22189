package main

import (
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/meshtest"
)

func TestEveryWayOfReadingGivesOnlyTheUrgentUpdates(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 3), meshtest.Context(t)
	post, tablet := mesh.Nodes[0], mesh.Nodes[2]
	for _, order := range []string{"first", "second", "third"} {
		use(t, post, newPublishCommand(), "", "\n", "a reading", "another")
		use(t, post, newPublishCommand(), "", "\n", "--urgent", order)
	}
	cursor := "--cursor=" + filepath.Join(t.TempDir(), "cursor")
	use(t, tablet, newSubscribeCommand(), "", "first\nsecond\n", "--urgent", "--count=2", cursor)
	use(t, tablet, newSubscribeCommand(), "", "third\n", "--urgent", "--count=1", cursor)

	answer, err := http.Get("http://" + tablet.HTTP + "/v1/updates?urgent=true&from=4&count=2")
	if err != nil {
		t.Fatal(err)
	}
	events, err := io.ReadAll(answer.Body)
	if ids := regexp.MustCompile(`(?m)^id: \d+`).FindAllString(string(events), -1); errors.Join(err, answer.Body.Close()) != nil || !slices.Equal(ids, []string{"id: 6", "id: 9"}) {
		t.Errorf("the events are %s, %v", events, err)
	}

	var got []string
	reader := client.New(tablet.HTTP, "")
	reader.CaughtUp = func(caughtUp bool) {
		if caughtUp && !slices.Contains(got, "caught up") {
			got = append(got, "caught up")
			use(t, post, newPublishCommand(), "", "10\n", "--urgent", "new")
		}
	}
	err = reader.SubscribeUrgent(ctx, tidecast.Cursor{}, func(updates []tidecast.Update) error {
		for _, u := range updates {
			if got = append(got, string(u.Body)); u.Cursor.Seq == 10 {
				return io.EOF
			}
		}
		return nil
	})
	if !errors.Is(err, io.EOF) || !slices.Equal(got, []string{"first", "second", "third", "caught up", "new"}) {
		t.Errorf("the client got %q, %v", got, err)
	}
}
