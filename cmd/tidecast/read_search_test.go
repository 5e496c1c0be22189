package main

import (
	"bytes"
	"encoding/csv"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/base/crew"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/testkit/meshtest"
)

func TestTimesAsPeopleTypeThem(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	noError(t, err)
	const twoToThree = "from 2030-01-31T13:00:00.000Z until 2030-01-31T14:00:00.000Z"
	for _, c := range [][3]string{
		{"2030-01-31 14:00", "15:00", twoToThree},
		{" 2030/1/31,  2pm", "3 PM", twoToThree},
		{"2030-01-31T13:00:00.000Z", "14:00", twoToThree},
		{"2030-01-31 13:00 utc", "2030-01-31 15:00", twoToThree},
		{"2030-01-31 8:00 -05:00", "2030-01-31T19:30+0530", twoToThree},
		{"2030-01-31 14:00 UTC+01", "15", twoToThree},
		{"2030-01-31 12am", "12pm", "from 2030-01-30T23:00:00.000Z until 2030-01-31T11:00:00.000Z"},
		{"2030-03-31", "2030-03-31", "from 2030-03-30T23:00:00.000Z until 2030-03-31T22:00:00.000Z"},
		{"", "2030-01-31 15:00", "from the start until 2030-01-31T14"},
		{"14:00", "", "has no day"},
		{"01/02/2030 14:00", "", "year first"},
		{"2030-01-31 14:00 CET", "", "zone as Z or an offset"},
		{"2030-31-01", "", "year, month, day"},
		{"2030-01-31 25:00", "", "hours run"},
		{"2030-01-31 23:00", "1:00", "not after --since"},
		{"2030-03-31 2:30", "", "never came"},
		{"2030-10-27 2:30", "", "add +02:00 for the first, or +01:00"},
	} {
		p, err := parsePeriod(c[0], c[1], berlin)
		got := p.String()
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c[2]) {
			t.Errorf("%q to %q gave %q, want %q", c[0], c[1], got, c[2])
		}
	}
}

func FuzzAPeriodIsRefusedOrRunsForwards(f *testing.F) {
	f.Add("2030-01-31 2:00:01.5 pm +01", "15:00")
	f.Fuzz(func(t *testing.T, since, until string) {
		if p, err := parsePeriod(since, until, time.UTC); err == nil && until != "" && !p.until.After(p.since) {
			t.Errorf("%q to %q gave %v", since, until, p)
		}
	})
}

func TestAReportIsFoundByEitherTimeAndEitherName(t *testing.T) {
	at := func(hour int) time.Time { return time.Date(2030, 1, 31, hour, 0, 0, 0, time.UTC) }
	for _, c := range []struct {
		sender         string
		sent, received time.Time
		want           bool
	}{
		{"boat 12", at(14), at(20), true}, {"SPARE-2", at(3), at(14), true},
		{"Boat 1", at(14), at(14), false}, {"Boat 12", at(13), at(15), false}, {"Boat 12", time.Time{}, time.Time{}, false},
	} {
		s := search{sender: c.sender, since: "2030-01-31 14:00Z", until: "15:00"}
		noError(t, s.prepare())
		u := ledger.Update{Time: c.received, Label: packet.Label{Sender: "Spare 2", CallSign: "Boat 12", Sent: c.sent}}
		if s.wants(u) != c.want || (s.untimed > 0) != c.received.IsZero() {
			t.Errorf("%+v went wrong, with %d untimed", c, s.untimed)
		}
	}
}

func TestThePostsReplyToACrewIsNotFoundAsThatCrews(t *testing.T) {
	s := search{sender: "Heron"}
	noError(t, s.prepare())
	if s.wants(ledger.Update{Label: packet.Label{To: "Boat 2", CallSign: "Heron"}}) || len(s.isSender) > 0 {
		t.Errorf("it is found, or its addressee counts among the senders %v", s.isSender)
	}
}

func TestUsersTextStaysTextInTheTable(t *testing.T) {
	for text, want := range map[string]string{"=1+1": "'=1+1", `a;=1,"b"`: `a;=1,"b"`, "two\nlines": `two\nlines`, "BMW stuck": "BMW stuck"} {
		var row strings.Builder
		noError(t, printRow(&row, tidecast.Update{Sender: "@me", Body: []byte(text)}, false))
		cells, err := csv.NewReader(strings.NewReader(tableHeader + row.String())).ReadAll()
		if err != nil || cells[1][3] != "'@me" || cells[1][12] != want {
			t.Errorf("%q gave %q, %v", text, &row, err)
		}
	}
}

func TestOnlyALongScanSaysHowFarItIs(t *testing.T) {
	var said strings.Builder
	cmd, now := new(cobra.Command), time.Time{}
	cmd.SetErr(&said)
	progress := sayProgress(cmd, "read", func() time.Time { return now })
	for done := range uint64(10) {
		progress(done, 10)
		now = now.Add(time.Second)
	}
	if strings.Count(said.String(), "\n") != 1 || !strings.Contains(said.String(), "read 50% of the record") {
		t.Errorf("it said %q", &said)
	}
}

func TestAnInquiryFindsACrewsReportsAndPhotos(t *testing.T) {
	t.Parallel()
	mesh, export, folder := meshtest.Start(t, 3), filepath.Join(t.TempDir(), "stick"), t.TempDir()
	post, boat := mesh.Nodes[0], mesh.Nodes[1]
	photo := "\xff\xd8\xff\xe0\x00" + string(meshtest.Noise(1, 5000))
	note := crew.Report{Kind: crew.Note, Text: "Levee <broken>", At: crew.Place{Lat: 51.5, Lon: -0.12}}
	use(t, post, newPublishCommand(), "shut\nopen\n", "\n", "--subject=roads/b5")
	use(t, post, newPublishCommand(), "", "\n", "--subject=roads/b4", "the levee road is shut")
	use(t, boat, newSendCommand(), "", "", "--wait", string(note.Encode()))
	use(t, boat, newSendCommand(), "", "", "--wait", "--subject=../../x", "--file", saveFile(t, photo))
	use(t, mesh.Nodes[2], newSendCommand(), "", "", "--wait", "all quiet")
	_, err := post.PutFile(meshtest.Context(t), tidecast.Upload{Name: "plan.pdf", Content: bytes.NewReader(meshtest.Noise(2, 5000))})
	noError(t, err)
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	_, _, err = run(t, "export", post.Config.Dir, export)
	noError(t, err)
	find := func(want int, args ...string) (rows [][]string, notices string) {
		t.Helper()
		out, notices, err := run(t, append([]string{"read", export, "--csv"}, args...)...)
		noError(t, err)
		if rows, err = csv.NewReader(strings.NewReader(out)).ReadAll(); err != nil || len(rows) != 1+want {
			t.Fatalf("%q gave %q, %v", args, out, err)
		}
		return rows[1:], notices
	}
	rows, _ := find(1, "--text=LEVEE <B")
	if got := rows[0]; got[1] == "" || got[2] == "" || got[5] != "51.5" || got[6] != "-0.12" || got[9] != "note" || got[12] != note.Text {
		t.Errorf("the note is %q", got)
	}
	sender, received := rows[0][3], rows[0][2]
	rows, _ = find(2, "--sender", strings.ToUpper(sender), "--files", folder)
	saved, _ := filepath.Glob(filepath.Join(folder, "*", "*"))
	if len(saved) != 1 || saved[0] != filepath.Join(folder, rows[1][13]) || contentOf(t, saved[0]) != photo || filepath.Ext(saved[0]) != ".jpg" {
		t.Errorf("it saved %q for %q", saved, rows[1])
	}
	rows, _ = find(1, "--subject=files/", "--files", folder)
	_, err = os.Stat(filepath.Join(folder, rows[0][0], "plan.pdf"))
	noError(t, err)
	find(2, "--text=levee")
	find(1, "--text=broken", "--since", received)
	find(2, "--subject=roads/b5")
	find(0, "--until=1960-01-01")
	if _, notices := find(0, "--sender=nobody"); !strings.Contains(notices, sender) {
		t.Errorf("an unknown name gave %q", notices)
	}
}

var hourly = flag.Int("hourly", 5000, "how many updates each of BenchmarkSearch's 72 hours has")

// BenchmarkSearch reads one of 72 equal parts of a record of readings, and then all of it.
func BenchmarkSearch(b *testing.B) {
	for _, subject := range []string{"", "gauges/7"} {
		post, export, random := meshtest.Start(b, 3).Nodes[0], filepath.Join(b.TempDir(), "stick"), rand.New(rand.NewPCG(1, 2))
		var hours []string
		for range 72 {
			bodies := make(chan []byte, *hourly)
			for range *hourly {
				bodies <- fmt.Appendf(nil, `{"id":"gauge-%d","level_m":%.2f,"lat":%.5f,"lon":%.5f}`, random.IntN(500), 9*random.Float64(), 51+random.Float64(), random.Float64())
			}
			close(bodies)
			hours = append(hours, time.Now().Format(time.RFC3339Nano))
			if err := post.PublishStream(b.Context(), tidecast.Stream{Bodies: bodies, Label: tidecast.Labelling{Label: tidecast.Label{Subject: subject}}.Of}); err != nil {
				b.Fatal(err)
			}
		}
		post.Stop()
		command := func(b *testing.B, args ...string) {
			root := newRootCommand()
			root.SetArgs(args)
			root.SetOut(io.Discard)
			root.SetErr(io.Discard)
			if err := root.ExecuteContext(b.Context()); err != nil {
				b.Fatal(err)
			}
		}
		command(b, "export", post.Config.Dir, export)
		for name, args := range map[string][]string{"hour": {"--since", hours[40], "--until", hours[41]}, "all": nil} {
			b.Run(fmt.Sprintf("subject=%t/%s", subject != "", name), func(b *testing.B) {
				for b.Loop() {
					command(b, append([]string{"read", export}, args...)...)
				}
				b.ReportMetric(float64(72**hourly*b.N)/b.Elapsed().Seconds(), "updates/s")
			})
		}
	}
}
