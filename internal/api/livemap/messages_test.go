package livemap

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func noticesOf(t *testing.T, a *atlas) (texts []string) {
	answer, all := httptest.NewRecorder(), []notice{}
	server{follower: follower{atlas: a}}.notices(answer, nil)
	if err := json.Unmarshal(answer.Body.Bytes(), &all); err != nil {
		t.Fatal(err)
	}
	for _, n := range all {
		texts = append(texts, fmt.Sprintf("%.24q %v", n.Text, n.Feed))
	}
	return texts
}

func TestNoFeedBuriesOrPushesOutAMessageInEitherOrderOfReading(t *testing.T) {
	stream := []update{labelled(t, 1, "", "bridge 4 is out"), labelled(t, 2, `"subject":"roads/9"`, "Road 9 is shut"), labelled(t, 3, "", "bridge 5 is out"), labelled(t, 4, `"subject":"roads/9"`, "It is open")}
	for i := range 3000 {
		text := []string{"Weir level %d cm", "2030-01-31 12:00,weir,0.%d", `{"gauge": "weir", "cm": %d}`, "%d", "\xff\x00%d"}[i%5]
		stream = append(stream, labelled(t, uint64(5+i), "", fmt.Sprintf(text, i)))
	}
	for i := range stream {
		stream[i].Time = time.Unix(int64(i), 0)
	}
	for range 2 {
		a := newAtlas()
		for _, u := range stream {
			a.merge(u)
		}
		want := []string{`"2998\n2993\n2988\n2983\n2978" true`, `"2030-01-31 12:00,weir,0." true`, `"Weir level 2995 cm\nWeir " true`, `"It is open" false`, `"bridge 5 is out" false`, `"bridge 4 is out" false`}
		if got := noticesOf(t, a); !slices.Equal(got, want) || len(a.picture.Plain()) != 2*64+3 || len(sounding(a)) > 0 {
			t.Errorf("the list has %s, of %d words", got, len(a.picture.Plain()))
		}
		slices.Reverse(stream)
	}
}

func TestTypedFiguresOutlastAFeedOfAnotherForm(t *testing.T) {
	for _, feed := range [][2]string{{"", "0.%d"}, {"", "2030-01-31 12:00,weir,0.%d"}, {`"subject":"gauges/%d"`, "%d"}} {
		a := newAtlas()
		a.apply(labelled(t, 1, "", "112"))
		a.apply(labelled(t, 2, "", "51.81, 5.06"))
		for i := range 300 {
			a.apply(labelled(t, uint64(3+i), strings.ReplaceAll(feed[0], "%d", fmt.Sprint(i)), fmt.Sprintf(feed[1], i)))
		}
		if got := noticesOf(t, a); len(got) != 3 || !slices.Equal(got[1:], []string{`"51.81, 5.06" false`, `"112" false`}) || len(a.picture.Plain()) != 64 {
			t.Errorf("beside %q the list has %s, of %d words", feed, got, len(a.picture.Plain()))
		}
	}
}

func TestChatIsListedForItsAddresseesAndDoesNotRing(t *testing.T) {
	a := newAtlas()
	a.noteStatus(tidecast.Status{Name: "Boat 2"})
	chat := func(to string) string {
		return event("c"+to, "b-t-f", nowhere, "<remarks>for "+to+"</remarks>"+addressedTo(to))
	}
	for _, to := range []string{"Command post", "Command post", "Boat 4"} {
		addUrgent(a, chat(to))
	}
	fromACrew := reported(4, "Boat 1", "", chat("Boat 2: OTTER"))
	fromACrew.Urgent = true
	a.apply(fromACrew)
	page, _ := json.Marshal(a.now())
	if got := noticesOf(t, a); len(got) != 1 || !strings.Contains(string(page), "for Boat 2") || len(sounding(a)) > 0 {
		t.Errorf("%s is listed beside %s, and %q rings", got, page, sounding(a))
	}
}

func TestAnSOSRingsAgainAtThePostUntilThatVeryCallIsMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		post, boat := newAtlas(), newAtlas()
		post.noteStatus(tidecast.Status{Name: "post", Role: "post"})
		boat.noteStatus(tidecast.Status{Name: "Boat 2", Role: "tablet"})
		publish := func(u update) { post.apply(u); boat.apply(u) }
		call := func(seq uint64) update {
			u := reported(seq, "Boat 7", "sos", string(crew.Report{Kind: crew.SOS, Text: fmt.Sprint(seq)}.Encode()))
			u.Urgent, u.Name = true, tidecast.Name{byte(seq)}
			return u
		}
		mark := func(seq uint64, of update) update {
			return labelled(t, seq, fmt.Sprintf(`"urgent":true,"to":["Boat 7"],"for_others":true,"subject":%q`, picture.AnswerTo(of.Name)), picture.SeenWords)
		}
		expectAfterAMinute := func(want string) {
			t.Helper()
			dismissAll(post)
			dismissAll(boat)
			if time.Sleep(unseenPatience - time.Second); len(sounding(post)) > 0 {
				t.Error("it rings too soon")
			}
			if time.Sleep(time.Second); strings.Join(sounding(post), "|") != want || len(sounding(boat)) > 0 {
				t.Errorf("the post has %q, and another boat %q", sounding(post), sounding(boat))
			}
		}
		publish(call(1))
		expectAfterAMinute(`SOS from the crew "Boat 7": "1"`)
		publish(mark(2, call(1)))
		expectAfterAMinute("")
		publish(labelled(t, 3, fmt.Sprintf(`"urgent":true,"removed":true,"for_others":true,"subject":%q`, picture.AnswerTo(call(1).Name)), ""))
		expectAfterAMinute("") // a mark is never undone
		publish(mark(4, call(1)))
		publish(call(5))
		expectAfterAMinute(`SOS from the crew "Boat 7": "5"`)
		publish(mark(6, call(5)))
		expectAfterAMinute("")
		post.rewind(cursorAt(5, 2))
		post.withdraw(cursorAt(6, 1), 5) // a thief has marked it
		expectAfterAMinute(`SOS from the crew "Boat 7": "5"`)
	})
}

// ringsAgain silences all that sounds at the post, and waits for a minute.
func ringsAgain(post *atlas) bool {
	dismissAll(post)
	time.Sleep(unseenPatience)
	return len(sounding(post)) > 0
}

func TestANoteThatSaysSOSRingsAgainAtThePost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for words, want := range map[string]bool{"SOS: taking water": true, "Tree down": false} {
			note, err := draft{Key: "a", Kind: crew.Note, Text: words}.message(fix{})
			if err != nil {
				t.Fatal(err)
			}
			post, u := newAtlas(), reported(1, "Boat 7", note.Parts[0].Subject, string(note.Parts[0].Body))
			post.noteStatus(tidecast.Status{Name: "post", Role: "post"})
			u.Urgent = note.Parts[0].Urgent
			if post.apply(u); ringsAgain(post) != want {
				t.Errorf("after %q the post has %q", words, sounding(post))
			}
		}
	})
}

func trackersAlarm(uid, remarks string) string {
	return event(uid, "b-a-o-tbl", here, `<emergency type="911 Alert">Tracker</emergency><remarks>`+remarks+`</remarks>`)
}

// markAsSeen does as the dispatcher's button does for the one alert that sounds.
func markAsSeen(t *testing.T, post *atlas, seq uint64) {
	t.Helper()
	shown := post.list(post.ringing())
	if len(shown) != 1 || shown[0].Mark.IsZero() || shown[0].Answers != nil {
		t.Fatalf("%+v cannot be marked", shown)
	}
	post.apply(labelled(t, seq, fmt.Sprintf(`"subject":%q`, picture.AnswerTo(shown[0].Mark)), picture.SeenWords))
	if shown = post.list(post.earlier("")); len(sounding(post)) > 0 || len(shown) != 1 || len(shown[0].Answers) != 1 {
		t.Fatalf("after the mark it has %+v", shown)
	}
}

func TestEveryKindOfCallRingsAgainAtThePostUntilItIsMarked(t *testing.T) {
	for name, u := range map[string]update{
		"a tracker's alarm":           labelled(t, 1, `"urgent":true`, trackersAlarm("T-9-1-1", "")),
		"chat that the post hears":    labelled(t, 1, `"urgent":true`, event("c", "b-t-f", nowhere, "<remarks>Mayday, adrift</remarks>")),
		"routine words":               reported(1, "Boat 7", "", "SOS: taking water"),
		"routine words on a subject":  reported(1, "Boat 7", "status", "mayday"),
		"a routine alarm":             reported(1, "Boat 7", "", trackersAlarm("T", "")),
		"a routine report of the map": reported(1, "Boat 7", "sos", string(crew.Report{Kind: crew.SOS}.Encode())),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				post := newAtlas()
				post.noteStatus(tidecast.Status{Name: "post", Role: "post"})
				if post.apply(u); len(sounding(post)) != 1 || !ringsAgain(post) || len(post.now().Calls) == 0 {
					t.Fatalf("it does not ring, or not again: %q", sounding(post))
				}
				if markAsSeen(t, post, 2); ringsAgain(post) {
					t.Error("it rings though it is marked")
				}
				if owed := post.owed(); !u.Urgent && len(owed) > 0 {
					t.Errorf("the node is to acknowledge %v, which is routine", owed)
				}
			})
		})
	}
}

func TestATrackersMarkCoversItsRepeatsAndNotItsNextAlarm(t *testing.T) {
	cancellation := event("T-9-1-1", "b-a-o-can", here, "")
	for name, c := range map[string]struct {
		after      time.Duration
		events     []string
		ringsAgain bool
	}{
		"a repeat":            {3 * time.Minute, []string{trackersAlarm("T-9-1-1", "help")}, false},
		"other words":         {0, []string{trackersAlarm("T-9-1-1", "fire")}, true},
		"after its end":       {0, []string{cancellation, trackersAlarm("T-9-1-1", "help")}, true},
		"after its deletion":  {0, []string{event("d", "t-x-d-d", nowhere, `<link uid="T-9-1-1" relation="none" type="none"/><__forcedelete/>`), trackersAlarm("T-9-1-1", "help")}, true},
		"after ten minutes":   {9 * time.Minute, []string{trackersAlarm("T-9-1-1", "help")}, true},
		"an end is no call":   {0, []string{cancellation}, false},
		"another's is a call": {0, []string{trackersAlarm("U-9-1-1", "help")}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(4 * time.Minute) // so the repeat is of the next stretch
				post, seq := newAtlas(), uint64(0)
				post.noteStatus(tidecast.Status{Name: "post", Role: "post"})
				hear := func(text string) {
					seq += 2
					u := labelled(t, seq, `"urgent":true`, text)
					u.Time = time.Now()
					post.apply(u)
				}
				hear(trackersAlarm("T-9-1-1", "help"))
				if !ringsAgain(post) {
					t.Fatal("it does not ring again")
				}
				if hear(trackersAlarm("T-9-1-1", "help")); len(sounding(post)) != 1 {
					t.Fatal("a repeat has silenced it")
				}
				markAsSeen(t, post, seq+1)
				dismissAll(post)
				time.Sleep(c.after + time.Minute)
				for _, text := range c.events {
					hear(text)
				}
				if ringsAgain(post) != c.ringsAgain {
					t.Errorf("the post has %q", sounding(post))
				}
			})
		})
	}
}

func TestTheDispatcherMarksATrackersAlarmAndCountsARoutineCall(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	desk := openScreen(t, mesh.Nodes[0], "", keys.dispatchersLink, lonLat{5, 51})
	order(t, mesh, tidecast.Label{}, trackersAlarm("T-9-1-1", "Adrift"))
	desk.shows("#alert-list", "Adrift")
	desk.Until(`document.querySelector("#alerts .reply").hidden`)
	desk.press("#alerts .seen")
	desk.Until(noAlerts)
	desk.open("orders")
	desk.shows("#order-list li", "Adrift", "Seen at the post")
	sendReport(t, mesh.Nodes[2], tidecast.Report{Body: []byte("Mayday we are sinking")})
	desk.shows("#alert-list", "sinking")
	desk.shows("#crew-count", "1 call for help")
}

func TestACallerSeesThatItIsSeenAndACrewOpensThePostsMessages(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, at := meshtest.Start(t, 3), lonLat{5, 51}
	publish(t, mesh, "bridge 4 is out"+markup)
	for _, name := range []string{"plan #2.pdf", "page.html"} {
		if _, err := mesh.Nodes[0].PutFile(meshtest.Context(t), tidecast.Upload{Name: name, Content: strings.NewReader(markup)}); err != nil {
			t.Fatal(err)
		}
	}
	desk, boat := openScreen(t, mesh.Nodes[0], "", keys.dispatchersLink, at), openScreen(t, mesh.Nodes[1], "", keys.crewsLink, at)
	boat.shows("#crew-count", "3 new")
	boat.open("reports")
	boat.shows("#report-list li", "bridge 4 is out"+markup, "plan #2.pdf", "page.html")
	boat.Picture("messages")
	for i, want := range []string{"application/octet-stream attachment", "application/pdf inline"} {
		link := boat.Value(fmt.Sprintf(`document.querySelectorAll("#report-list a")[%d].href`, i))
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, link, nil)
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(answer.Body)
		if _ = answer.Body.Close(); string(body) != markup || !strings.HasPrefix(answer.Header.Get("Content-Type")+" "+answer.Header.Get("Content-Disposition"), want) {
			t.Errorf("%s gave %q with %v", link, body, answer.Header)
		}
		if code, _ := call(t, http.MethodGet, strings.NewReplacer("http://", "", "/open/", "/open/0").Replace(link), "", ""); code != http.StatusNotFound {
			t.Errorf("a wrong ticket gave %d", code)
		}
	}

	boat.open("sos")
	boat.press("#send-sos")
	boat.shows("#sos-state", "Nobody is known to have seen it yet.")
	desk.shows("#alert-list", "SOS from")
	desk.Picture("call-to-answer")
	desk.press("#alerts .seen")
	boat.shows("#sos-fate", "Seen at the post")
	boat.acknowledge(picture.SeenWords)
	desk.open("orders")
	desk.shows("#order-list li", "Seen at the post", "1 of 1 have acknowledged")
	for _, renamed := range [][2]string{{"tablet-1", "Heron"}, {"tablet-2", "tablet-1"}} {
		if _, err := mesh.Nodes[0].PublishLabelled(meshtest.Context(t), "", tidecast.Label{Subject: "roster/" + renamed[0] + "/call-sign"}, []byte(renamed[1])); err != nil {
			t.Fatal(err)
		}
	}
	desk.press("#order-list .reply:not([hidden])")
	desk.shows("#send-order", "Reply to Heron")
	desk.Type("#order-text", "Boat 2 is coming"+markup)
	desk.press("#send-order")
	boat.shows("#sos-state", "Seen at the post", "Reply, ", "Boat 2 is coming"+markup)
	boat.Picture("call-answered")
	boat.acknowledge("To Heron: Boat 2 is coming")

	desk.confirm("#order-list li:first-child .cancel")
	boat.shows("#alert-list", "CANCELLED: To Heron: Boat 2 is coming")
	boat.Until(`!document.querySelector("#sos-state").innerText.includes("Reply")`)
	boat.Type("#sos-text", "We are sinking")
	boat.press("#send-sos")
	boat.shows("#sos-state", "We are sinking”. Got through. Nobody is known")
}

func TestThePostsTextIsListedHoweverItLooks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	texts := []string{"[URGENT] Water is unsafe [health dept]", "<<< fuel at the church >>>", "112", "51.81, 5.06", "{no boats}", "[7]", "<b>Go</b>", "Caf\ufffd is open", "⚠"}
	publish(t, mesh, strings.Join(texts, "\n")+"\n"+`{"gauge":3}`+"\n"+`[{"gauge":3}]`+"\n"+`<reading cm="3"/>`+"\nlast")
	s := openScreen(t, mesh.Nodes[1], "", keys.crewsLink, lonLat{5, 51})
	s.open("reports")
	s.shows("#report-list li", append(texts, "last")...)
	s.count("#report-list li", len(texts)+1)
}

func TestOneMoreMessageOfASeriesIsNewAndComesFirst(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	s := openScreen(t, mesh.Nodes[1], "", keys.crewsLink, lonLat{5, 51})
	s.Slow(1)
	for i := 1; i <= 7; i++ {
		publish(t, mesh, fmt.Sprint("Bridge ", i, " is out"))
	}
	publish(t, mesh, "Fuel at the church")
	s.open("reports")
	s.count("#report-list li", 8)
	s.press("#close")
	publish(t, mesh, "Bridge 8 is out")
	s.shows("#crew-count", "1 new")
	s.open("reports")
	s.shows("#report-list li:first-child", "Bridge 8 is out")
	sendReport(t, mesh.Nodes[2], callOf(crew.Report{Kind: crew.SOS}))
	s.count("#report-list li.call", 1)
	s.press("#close")
	publish(t, mesh, "Bridge 9 is out")
	s.shows("#crew-count", "1 call for help", "1 new")
}

func TestALongSeriesIsFoldedWholeAndIsAFeedOnlyIfItComesFast(t *testing.T) {
	for gap, isFeed := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		a := newAtlas()
		for i := range 40 {
			u := labelled(t, uint64(i+1), "", fmt.Sprint("Bridge ", i, " is out"))
			u.Time = time.Unix(0, 0).Add(time.Duration(i) * gap)
			a.apply(u)
		}
		if all := (server{follower: follower{atlas: a}}).noticeList(); len(all) != 1 || all[0].Feed != isFeed || strings.Count(all[0].Text, "is out") != 40 {
			t.Errorf("%v apart, they give %+v", gap, all[0])
		}
	}
}
