package livemap

import (
	"fmt"
	"testing"

	"tidecast/internal/api/picture"
	"tidecast/internal/base/crew"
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
