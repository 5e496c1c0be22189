package livemap

import (
	"fmt"
	"testing"

	"tidecast"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// deskAndBoat has the dispatcher's screen, and the map of a crew that has pressed SOS.
func deskAndBoat(t *testing.T) (mesh *meshtest.Mesh, desk, boat *screen) {
	mesh = meshtest.Start(t, 3)
	desk, boat = openScreen(t, mesh.Nodes[0], "", keys.dispatchersLink, lonLat{5, 51}), openScreen(t, mesh.Nodes[1], "", keys.crewsLink, lonLat{5, 51})
	desk.Slow(1)
	boat.Slow(1)
	boat.Await("You are here")
	boat.open("sos")
	boat.press("#send-sos")
	desk.shows("#alert-list", "SOS from")
	return mesh, desk, boat
}

func TestAPressOfSOSAfterTheMarkRingsAgain(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, desk, boat := deskAndBoat(t)
	desk.press("#alerts .seen")
	desk.Until(noAlerts)
	boat.acknowledge(picture.SeenWords)
	boat.press("#send-sos")
	boat.shows("#sos-state", "Nobody is known to have seen it yet")
	desk.shows("#alert-list", "SOS from")
	expectCopies(t, mesh.Nodes[0], `"kind":"sos"`, 2)
}

func TestAReplyAndAnOrderKeepTheirOwnDrafts(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, desk, boat := deskAndBoat(t)
	holds := func(to, text, place, expiry string) {
		desk.Until(fmt.Sprintf(`["order-to", "order-text", "order-place", "expiry"].map(id => document.getElementById(id).value).join("|") === %q`, to+"|"+text+"|"+place+"|"+expiry))
	}
	desk.open("order")
	desk.Value(`document.querySelector("#expiry").value = 900`)
	for field, words := range map[string]string{"#order-to": "tablet-2", "#order-text": "Go north", "#order-place": "51, 5"} {
		desk.Type(field, words)
	}
	desk.press("#alerts .reply")
	holds("tablet-1", "", "", "0")
	desk.Type("#order-text", "Hold on")
	desk.reload()
	desk.shows("#send-order", "Reply to tablet-1")
	desk.press("#close")
	desk.open("order")
	holds("tablet-2", "Go north", "51, 5", "900")
	desk.press("#alerts .reply")
	holds("tablet-1", "Hold on", "", "0")
	desk.press("#send-order")
	boat.shows("#sos-state", "Hold on")
	desk.shows("#order-list", "Hold on")
	desk.open("order")
	holds("tablet-2", "Go north", "51, 5", "900")
	expectCopies(t, mesh.Nodes[0], "Go north", 0)
}

func TestAReplyThatIsReaddressedIsAnOrdersDraft(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	_, desk, _ := deskAndBoat(t)
	holds := func(want string) {
		desk.Until(fmt.Sprintf(`["order-to", "order-text"].map(id => document.getElementById(id).value).join("|") === %q`, want))
	}
	desk.open("order")
	desk.Type("#order-text", "Go north")
	desk.press("#alerts .reply")
	holds("tablet-1|")
	desk.Type("#order-text", "Fetch them")
	desk.Value(`document.querySelector("#order-to").value = ""`)
	desk.Type("#order-to", "tablet-2")
	desk.press("#close")
	desk.open("order")
	holds("tablet-2|Fetch them")
	desk.press("#alerts .reply")
	holds("tablet-1|")
	desk.press("#close")
	desk.open("order")
	holds("tablet-2|Fetch them")
	desk.press("#send-order")
	desk.shows("#order-list", "Fetch them")
	desk.open("order")
	holds("|Go north")
}

func TestTheButtonsOfACallWithAPlaceLeaveThreeLinesOfItInSight(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	desk := openScreen(t, mesh.Nodes[0], "", keys.dispatchersLink, lonLat{5, 51})
	desk.Slow(1)
	desk.Touchscreen(360, 640)
	sendReport(t, mesh.Nodes[1], callOf(crew.Report{Kind: crew.SOS, At: crew.Place{Lat: 51, Lon: 5}, Text: "Taking water, and the engine has stopped. Four on board."}))
	desk.count("#alert-list li", 1)
	desk.isInSight("#alerts .show")
	desk.isInSight("#alerts .seen")
	desk.Picture("call-with-a-place")
	desk.Until(`document.querySelector("#alert-list .actions").getBoundingClientRect().top >= document.querySelector("#alert-list p").getBoundingClientRect().bottom`)
}

func TestTheButtonsUnderACallsWordsAreItsOwn(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 5)
	desk := openScreen(t, mesh.Nodes[0], "", keys.dispatchersLink, lonLat{5, 51})
	desk.Slow(1)
	for i, boat := range mesh.Nodes[1:] {
		sendReport(t, boat, callOf(crew.Report{Kind: crew.SOS, Text: "Taking water, and the engine has stopped. Four on board, one of them hurt."[:20*i]}))
	}
	desk.count("#alert-list li", 4)
	for _, size := range [][2]int64{{390, 844}, {360, 640}, {844, 390}, {800, 1100}} {
		desk.Touchscreen(size[0], size[1])
		// However far the list is scrolled, no button is above its own words, or hides their first line.
		if wrong := desk.Value(`(list => { for (let top = 0; top < list.scrollHeight; top += 7) for (const item of (list.scrollTop = top, list.children)) {
			const words = item.querySelector("p").getBoundingClientRect(), button = item.querySelector(".seen").getBoundingClientRect();
			if (button.left < words.right && button.top < words.top + 20) return top;
		} })(document.querySelector("#alert-list"))`); wrong != "undefined" {
			t.Errorf("at %v, scrolled by %s, a button is not under its words", size, wrong)
		}
		desk.Value(`document.querySelector("#alert-list").scrollTop = 0`)
		desk.isInSight("#alerts .seen")
		desk.Picture(fmt.Sprint("calls-", size[0]))
	}
}

func TestAReplySilencesACallForGood(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	_, desk, boat := deskAndBoat(t)
	desk.press("#alerts .reply")
	desk.shows("#send-order", "Reply to")
	desk.Type("#order-text", "Hold on")
	desk.press("#send-order")
	desk.Until(noAlerts)
	boat.acknowledge("Hold on")
	desk.confirm("#order-list li:first-child .cancel")
	boat.shows("#alert-list", "CANCELLED")
	boat.Until(`(words => words.includes("Seen at the post") && !words.includes("Hold on"))(document.querySelector("#sos-state").innerText)`)
}

func TestACrewEndsACallThatItMadeInANote(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	boat, other := openScreen(t, mesh.Nodes[1], "", keys.crewsLink, lonLat{5, 51}), openScreen(t, mesh.Nodes[2], "", keys.crewsLink, lonLat{5, 51})
	boat.open("note")
	boat.Type("#note-text", "Mayday, engine fire")
	boat.press("#send-note")
	other.shows("#alert-list", "engine fire")
	boat.open("sos")
	boat.confirm("#end-sos")
	other.shows("#alert-list li:only-child", "has ended its SOS")
	other.Until(`!document.querySelector("#crew-count").innerText.includes("for help")`)
	boat.Until(`document.querySelector("#end-sos").hidden`)
	boat.open("note")
	boat.Type("#note-text", "Mayday again")
	boat.press("#send-note")
	other.shows("#alert-list", "Mayday again")
}

func TestACrewHearsThatItsCallIsRemoved(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	_, desk, boat := deskAndBoat(t)
	boat.shows("#sos-fate", "Got through")
	boat.shows("#crew-count", "1 call for help")
	desk.removeFirstReport()
	boat.acknowledge("has taken your SOS off every map")
}

func TestTheEndOfACallThatATabletMissedIsSilent(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 4)
	day, s := &busyDay{t: t, mesh: mesh}, openScreen(t, mesh.Nodes[3], "", keys.crewsLink, lonLat{5, 51})
	day.call(1, crew.Report{Kind: crew.SOS, Text: "First"})
	s.shows("#alert-list", "First")
	day.call(1, crew.Report{Kind: crew.Safe})
	s.acknowledge("has ended its SOS")
	s.stop()
	day.call(1, crew.Report{Kind: crew.SOS, Text: "Second"})
	day.call(1, crew.Report{Kind: crew.Safe})
	day.order("orders/1", "Last")
	last, _ := mesh.Nodes[0].Newest()
	mesh.Nodes[3].Await("the order", func(s tidecast.Status) bool { return s.Delivered >= last.Seq })
	startWith(t, s.config, s.address)
	s.shows("#alert-list", "Last")
	s.Until(`fetch("changes").then(answer => answer.json()).then(now => window.isVetted = now.has_orders && !now.alerts_held, () => {}) && window.isVetted`)
	s.shows("#alert-list li:only-child", "Last")
}

func TestADispatcherWhoMovesToTheSpareHasOnlyTheUnseenCalls(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := startWithSpare(t, 6)
	day, s := &busyDay{t: t, mesh: mesh}, openScreen(t, mesh.Nodes[1], "", keys.dispatchersLink, lonLat{5, 51})
	s.Slow(1)
	day.call(2, crew.Report{Kind: crew.SOS, Text: "Unseen"})
	day.call(3, crew.Report{Kind: crew.SOS, Text: "Marked"})
	state, err := mesh.Nodes[0].State(meshtest.Context(t), "crews/tablet-3/sos")
	if err != nil {
		t.Fatal(err)
	}
	order(t, mesh, tidecast.Label{Subject: picture.AnswerTo(state.Values[0].Name), To: tidecast.To("tablet-3")}, picture.SeenWords)
	for i := range 10 {
		day.order([]string{"", fmt.Sprint("orders/", i)}[i%2], fmt.Sprint("Order ", i))
	}
	s.Await("Update 14.")
	mesh.Nodes[0].Stop()
	mesh.Nodes[1].Await("a takeover", accepts)
	s.shows("#alert-list li:only-child", "Unseen")
	if _, err := mesh.Nodes[1].PublishUrgent(meshtest.Context(t), "", []byte("The weir is at 3 m")); err != nil {
		t.Fatal(err)
	}
	s.shows("#alert-list li:nth-child(2)", "The weir")
	page := browsertest.Open(t, "http://"+mesh.Nodes[1].HTTP)
	page.Until(`/Missing: none\nReceived, not acknowledged: tablet-2, tablet-3, tablet-4, tablet-5\n/.test(document.querySelector("#roll").innerText) ||
		/Missing: tablet-2, tablet-3, tablet-4, tablet-5\n/.test(document.querySelector("#roll").innerText)`)
	s.Visit("http://" + s.address + "/")
	s.shows("#alert-list", "Order 0", "Order 9")
}

func TestMarksLeaveTheOrdersTheirCountsAndATeamsListCanEmpty(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 3), meshtest.Context(t)
	for _, setting := range [][2]string{{"tablet-1/teams", "North"}, {"tablet-2/teams", "North"}, {"tablet-2/duty", "off"}} {
		if _, err := mesh.Nodes[0].PublishLabelled(ctx, "", tidecast.Label{Subject: "roster/" + setting[0]}, []byte(setting[1])); err != nil {
			t.Fatal(err)
		}
	}
	order(t, mesh, tidecast.Label{To: tidecast.To("North")}, "Go north")
	for i := range 20 {
		order(t, mesh, tidecast.Label{Subject: picture.AnswerTo(tidecast.Name{byte(i + 1)}), To: tidecast.To("tablet-2")}, picture.SeenWords)
	}
	openScreen(t, mesh.Nodes[1], "", keys.crewsLink, lonLat{5, 51}).acknowledge("Go north")
	desk := openScreen(t, mesh.Nodes[0], "", keys.dispatchersLink, lonLat{5, 51})
	desk.open("orders")
	desk.shows("#order-list li:last-child .through", "1 of 1 have acknowledged. Off duty: 1.")
}

func TestTheBarSaysOnlyWhatHoldsOfThePost(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	node := newFakeNode(t)
	say := func(contact string) {
		node.change(func() {
			node.news = `"name":"spare","post":"post","previous_post":"spare","post_changed_s":5,"post_contact":"` + contact + `",`
		})
	}
	say(tidecast.PostHeard)
	s := &screen{Tab: showMap(t, node.address)}
	s.shows("#notice", "The command post is now post")
	say(tidecast.PostSilent)
	s.shows("#verdict", "The command post is silent")
	s.Until(`!document.querySelector("#notice").textContent.includes("is now post")`)
	say(tidecast.Searching)
	s.shows("#verdict", "has yet to hear the command post")
}

func TestAPromotedSparesCrewHearsTheOrdersThatItsScreenSends(t *testing.T) {
	a := newAtlas()
	a.noteStatus(tidecast.Status{Name: "spare", Number: 1, Role: "post", Post: "spare", PostContact: tidecast.PostHeard})
	a.expect(ownOrder{subject: "orders/a"}, true)
	a.apply(labelled(t, 1, `"urgent":true,"subject":"orders/a"`, "Go"))
	if all := a.list(a.ringing()); len(all) != 1 || !all[0].ForCrew {
		t.Errorf("the panel has %+v", all)
	}
}

func TestACallThatIsAddressedToOthersRingsWhereADispatcherMayBe(t *testing.T) {
	for role, want := range map[string]int{"post": 2, "spare": 2, "tablet": 0} {
		a, chat := newAtlas(), event("c", "b-t-f", nowhere, "<remarks>SOS taking water</remarks>"+addressedTo("HQ"))
		addUrgent(a, chat).apply(reported(2, "Boat 1", "", chat))
		a.now()
		if a.noteStatus(tidecast.Status{Name: "Boat 2", Role: role}); len(sounding(a)) != want {
			t.Errorf("a %s has %q", role, sounding(a))
		}
	}
}
