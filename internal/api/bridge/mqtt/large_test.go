package mqtt

import (
	"bytes"
	"context"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/base/vfs"
)

// modelFiles enters each file in the model post's log as the update that it would otherwise have been.
type modelFiles struct {
	*story
	message  *bridge.Message
	state    []tidecast.Update
	pointers []string
}

func (p *modelFiles) PutFile(_ context.Context, u client.Upload) (tidecast.File, error) {
	payload, err := io.ReadAll(io.NewSectionReader(u.Content, 0, u.Size))
	update := envelope(p.message.Subject, payload)
	if p.message.MayRepeat {
		update = bridge.WithField(update, bridge.RepeatField)
	}
	if len(p.post.Series[u.Key]) == 0 {
		err = p.post.Take(u.Key, 1, update)
	}
	return tidecast.File{Name: u.Name, Cursor: tidecast.Cursor{Seq: uint64(len(p.post.Log))}}, err
}

func (p *modelFiles) State(_ context.Context, prefix string) (tidecast.State, error) {
	if strings.HasPrefix(prefix, "files/") { // as if every file had been put before
		return tidecast.State{Values: make([]tidecast.Update, 1)}, nil
	}
	return tidecast.State{Values: p.state}, nil
}

func (p *modelFiles) Publish(_ context.Context, stream tidecast.Stream) error {
	body := <-stream.Bodies
	label, err := stream.Label(body)
	p.pointers = append(p.pointers, map[bool]string{true: "urgent "}[stream.Publisher.Urgent]+label.Subject+" "+string(body))
	return err
}

func (s *story) sendLarge(state ...tidecast.Update) (pointers []string) {
	for _, m := range s.reader.WithheldFirsts() {
		if post := (&modelFiles{story: s, message: m, state: state}); m.Withheld && !s.isDead {
			_ = s.reader.sendLarge(s.t.Context(), post, m) // the disk may fail, and it is tried again
			pointers = append(pointers, post.pointers...)
		}
	}
	return pointers
}

func TestALongMessageLeavesNoEarlierValueInTheStateAndKeepsItsMarks(t *testing.T) {
	const value, latest = `{"topic":"g/rain","text":"1"}`, "Too long for the state: the latest message on g/rain is "
	const toUpdate, toFile = latest + "in the stream.", latest + "the file g.rain-0000000000000007"
	for name, c := range map[string]struct {
		isFile, isUrgent, mayRepeat bool
		held, want                  string
	}{
		"the first of its topic": {},
		"the first file":         {isFile: true},
		"after a value":          {held: value, want: "mqtt/g/rain " + toUpdate},
		"after a pointer":        {held: toUpdate},
		"after a file":           {held: toFile, want: "mqtt/g/rain " + toUpdate},
		"a file after a value":   {isFile: true, held: value, want: "mqtt/g/rain " + toFile},
		"an urgent file":         {isFile: true, isUrgent: true, want: "urgent mqtt/g/rain " + toFile},
		"a file that may repeat": {isFile: true, mayRepeat: true, want: "mqtt/g/rain " + toFile + " (may_repeat: it may be an old one, sent again)"},
	} {
		s, _ := oneGauge(t, true)
		m := messageOf(&arrival{topic: "g/rain", payload: []byte(strings.Repeat("x", 40_000)), hash: 7, isFile: c.isFile})
		m.Urgent, m.MayRepeat = c.isUrgent, c.mayRepeat
		s.reader.Add(m)
		var state []tidecast.Update
		if c.held != "" {
			state = append(state, tidecast.Update{Label: tidecast.Label{Subject: "mqtt/g/rain"}, Body: []byte(c.held)})
		}
		s.streams.SendAll()
		pointers := s.sendLarge(state...)
		if s.streams.SendAll(); strings.Join(pointers, "\n") != c.want || len(s.post.Log) != 4 || s.reader.Unaccepted() > 0 {
			t.Errorf("%s: the pointers are %q, and %d of 4 messages came", name, pointers, len(s.post.Log))
		}
	}
}

func TestAFileThatAnEarlierReleaseHadYetToPutIsPut(t *testing.T) {
	s, _ := oneGauge(t, true)
	if err := s.reader.ReplaceFile(s.reader.group+"-cameras.weir-07"+oldFileSuffix, []byte("photo")); err != nil {
		t.Fatal(err)
	}
	s.start()
	s.start()
	s.comeToRest()
	if !slices.Equal(s.post.Log[3:], []string{`{"topic":"","text":"photo"}`}) || len(s.reader.filesEnding(oldFileSuffix)) > 0 {
		t.Errorf("the post has %q, and the folder %q", s.post.Log, s.reader.filesEnding(oldFileSuffix))
	}
}

// photo is too long for the state.
func photo(isFile bool) *bridge.Message {
	return messageOf(&arrival{topic: "g/rain", payload: []byte(strings.Repeat("x", 40_000)), hash: 7, isFile: isFile})
}

func (s *story) putPhoto() {
	s.reader.Add(photo(true))
	s.streams.SendAll()
	s.sendLarge()
}

func TestALongUpdateAfterAFileGetsAPointerOfItsOwn(t *testing.T) {
	s, _ := oneGauge(t, true)
	s.putPhoto()
	s.reader.Add(photo(false))
	s.streams.SendAll()
	held := tidecast.Update{Label: tidecast.Label{Subject: "mqtt/g/rain"}, Body: pointer("g/rain", "the first", false)}
	if pointers := s.sendLarge(held); len(pointers) != 1 || !strings.HasSuffix(pointers[0], "in the stream.") {
		t.Errorf("the pointers are %q", pointers)
	}
}

func TestOnlyFilesAreInSpoolsThatAnEarlierReleaseLeavesAlone(t *testing.T) {
	s, tip := oneGauge(t, true)
	for range 2 {
		s.reader.Add(photo(true))
		tip()
		s.receive(s.reader.byName["s"], 10)
		s.flush()
	}
	files := 0
	for _, name := range s.reader.filesEnding(".spool") {
		data, err := vfs.ReadFile(s.disk, name, math.MaxInt32)
		if err != nil {
			t.Fatal(err)
		} else if !bytes.Contains(data, []byte(`"format":4`)) {
			continue
		} else if files += bytes.Count(data, []byte(`"file":`)); bytes.Contains(data, []byte(`"delivery":`)) {
			t.Errorf("%s has a reading or a bookmark too", name)
		}
	}
	if files != 2 {
		t.Errorf("%d of 2 files are in spools of format 4", files)
	}
}

func TestAFileThatWaitedThroughARollbackReplacesNoValue(t *testing.T) {
	for _, wentBack := range []bool{false, true} {
		s, _ := oneGauge(t, true)
		s.reader.Add(photo(true))
		if s.reader.ReadsFiles = s.reader.ReadsFiles && !wentBack; s.reader.Save() != nil || s.reader.save() != nil {
			t.Fatal("the disk failed")
		}
		s.start()
		s.reader.restore()
		s.start()
		s.streams.SendAll()
		pointers := s.sendLarge(tidecast.Update{Label: tidecast.Label{Subject: "mqtt/g/rain"}, Body: []byte("newer")})
		if len(pointers) != 1 || strings.HasPrefix(pointers[0], "mqtt/g/rain") == wentBack || strings.Contains(pointers[0], "may_repeat") != wentBack {
			t.Errorf("with a rollback %t, the pointers are %q", wentBack, pointers)
		}
	}
}
