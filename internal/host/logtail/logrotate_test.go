package logtail

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

// station is a logger under the real logrotate, and a follower that is stopped, killed, moved and cut off from its post.
type station struct {
	followedLog
	random  *rand.Rand
	clock   time.Time
	program string

	options       []string
	kind, heading string
	days, lines   int
	written, got  strings.Builder
	story         []string
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (s *station) pass(length time.Duration) { s.clock = s.clock.Add(length) }

func (s *station) log(text string) {
	s.pass(2 * time.Second)
	s.written.WriteString(text)
	s.add("", text)
	s.must(os.Chtimes(s.path, time.Time{}, s.clock))
}

func (s *station) logReadings(count int) {
	s.story = append(s.story, fmt.Sprint(count))
	for range count {
		s.lines++
		s.log(map[string]string{
			"timed":    s.clock.Format(time.DateTime) + " normal\n",
			"numbered": fmt.Sprintf("reading-%d\n", s.lines),
			"levels":   fmt.Sprintf("level %d\n", s.random.IntN(3)),
			"equal":    "tip\n",
		}[s.kind])
	}
}

func (s *station) rotate() {
	s.days++
	s.story = append(s.story, "ROTATE")
	s.pass(2 * time.Second)
	home := filepath.Dir(filepath.Dir(s.path))
	settings := strings.ReplaceAll(strings.Join(s.options, "\n"), "DATE", fmt.Sprint(20270110+s.days))
	s.must(os.WriteFile(home+"/conf", fmt.Appendf(nil, "%q {\nrotate %d\n%s\n}\n", s.path, keptFiles, settings), 0o600))
	if said, err := exec.CommandContext(s.t.Context(), s.program, "-f", "-s", "/dev/null", home+"/conf").CombinedOutput(); err != nil {
		s.t.Fatalf("%v: %s", err, said)
	}
	s.dateNewFiles()
	s.log(s.heading)
}

func (s *station) follow() {
	s.pass(time.Minute)
	for range 3 {
		s.pass(50 * time.Millisecond)
		s.got.WriteString(s.publish())
	}
	if s.random.IntN(3) == 0 {
		s.save()
	}
	// A heading alone cannot always be told from the last one.
	got, want := strings.ReplaceAll(s.got.String(), s.heading, ""), strings.ReplaceAll(s.written.String(), s.heading, "")
	if got != want || s.doubt != nil {
		for _, f := range s.Position().Files {
			s.t.Logf("%s: %d of %d, %q, copy %t, gone %t", filepath.Base(f.Path), f.Done, f.Size, f.Origin, f.Copy, f.Gone)
		}
		s.t.Fatalf("%s lines, heading %q, %q: it read %d of %d, and said %q and %v\n%v", s.kind, s.heading, s.options,
			strings.Count(got, "\n"), strings.Count(want, "\n"), *s.warnings, s.doubt, strings.Fields(strings.Join(s.story, " ")))
	}
}

func (s *station) startFrom(position Position, sent int) {
	warnings := s.warnings
	s.followedLog = s.from(position, sent)
	s.now, *s.warnings = func() time.Time { return s.clock }, *warnings
}

func (s *station) disturb() {
	event := oneOf(s.random, "", "", "", "", "follow", "follow", "look", "stop", "kill", "move", "meddle")
	switch s.story = append(s.story, event); event {
	case "follow":
		s.follow()
	case "look": // while the post is down
		s.pass(time.Minute)
		s.Look()
	case "stop":
		s.startFrom(s.Position(), s.sent)
	case "kill":
		s.startFrom(s.saved, s.savedSent)
	case "meddle":
		if s.kind == "timed" {
			s.meddle()
		}
	case "move":
		if s.kind == "timed" || s.kind == "numbered" {
			s.startFrom(Position{}, 0)
		}
	}
}

// meddle does what an operator may do to a log.
func (s *station) meddle() {
	text, err := os.ReadFile(s.path)
	s.must(err)
	lines, deed := strings.SplitAfter(string(text), "\n"), oneOf(s.random, "backup", "archive", "trim", "restore", "mirror")
	s.story = append(s.story, deed)
	s.pass(2 * time.Second)
	switch cut := s.random.IntN(len(lines)); deed {
	case "backup":
		s.put(fmt.Sprintf("gauges-2030-01-%02d.log", s.days), string(text))
	case "archive":
		text, err := os.ReadFile(oneOf(s.random, nearby(filepath.Dir(s.path), 0)...))
		if s.must(err); !bytes.HasPrefix(text, []byte(gzipped("")[:2])) {
			text = []byte(gzipped(string(text)))
		}
		s.put(fmt.Sprintf("archive/gauges-2030-02-%02d.log.gz", s.days), string(text))
	case "trim":
		s.follow()
		s.replace(strings.Join(lines[cut:], ""))
	case "restore":
		s.follow()
		s.put("gauges.log", strings.Join(lines[:cut], ""))
	case "mirror":
		s.replace(string(text))
	}
	s.dateNewFiles()
}

func (s *station) dateNewFiles() {
	for _, path := range nearby(filepath.Dir(s.path), 1) {
		if info, err := os.Stat(path); err == nil && info.ModTime().After(s.clock) {
			s.must(os.Chtimes(path, time.Time{}, s.clock))
		}
	}
}

func TestRealLogrotateGivesEachLineOnceAndInOrder(t *testing.T) {
	t.Parallel()
	program, err := exec.LookPath("/usr/sbin/logrotate")
	if err != nil {
		t.Skip(err)
	}
	seeds := []int{212, 297, 309, 453, 692, 747, 779, 892, 895, 913, 1110, 1217, 1474, 1761, 4055, 4614, 5552, 5628} // that have failed
	for seed := range longtest.Seeds(150) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 2))
			s := &station{followedLog: followFrom(t, t.TempDir()+"/logs/gauges.log", Position{}), random: random, clock: time.Unix(1e9, 0), program: program}
			s.must(os.Mkdir(filepath.Dir(s.path), 0o700))
			s.kind, s.heading = oneOf(random, "timed", "numbered", "levels", "equal"), oneOf(random, "", "time,level\n")
			s.options = []string{
				oneOf(random, "create", "nocreate", "copytruncate"), oneOf(random, "", "compress", "compress\ndelaycompress"),
				oneOf(random, "", "", "start 0", "dateext\ndateformat -DATE", "extension .log"), oneOf(random, "", "", "olddir old\ncreateolddir"),
			}
			s.startFrom(Position{}, 0)
			s.log(s.heading)
			s.log("2001-09-09 00:00:00 started\n")
			for range 12 {
				if s.days%(keptFiles-1) == 0 { // before an unread file is deleted
					s.story = append(s.story, "catch-up")
					s.follow()
					s.save()
				}
				for range random.IntN(3) {
					s.disturb()
					s.logReadings(oneOf(random, 1, 1, 2, 3, 40))
				}
				s.disturb()
				s.rotate()
			}
			s.follow()
		})
	}
}
