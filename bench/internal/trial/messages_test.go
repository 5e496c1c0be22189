package trial

import (
	"bytes"
	"io"
	"testing"

	"github.com/andybalholm/brotli"

	"tidecast/internal/lab/scenario"
)

func TestEachMessageOfAFeedExpandsToItsUpdatesGivenThoseBefore(t *testing.T) {
	var s squeezer
	var stream bytes.Buffer
	feed, reader := scenario.Feed{Name: scenario.Chatter}, brotli.NewReader(&stream)
	for i := uint64(0); i < 200; i += 2 {
		updates := [][]byte{feed.Update(1, i), feed.Update(1, i+1)}
		message, err := s.message(i+1, updates)
		if err != nil {
			t.Fatal(err)
		}
		stream.Write(message[scenario.TagSize:])
		want := append(bytes.Join(updates, []byte("\n")), '\n')
		got := make([]byte, len(want))
		if _, err := io.ReadFull(reader, got); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("update %d expands to %q, %v", i+1, got, err)
		}
	}
}
