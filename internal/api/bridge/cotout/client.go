package cotout

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/crew"
	"tidecast/internal/base/site"
)

// takClient hears what a client sends.
type takClient struct {
	*bridge.Bridge
	screen  *screen
	watcher *watcher
	courier *courier
	chat    teamPost
	self    cot.Event // the last that it sent of its own position
	// id is its connection's, and keyed has the sums of the events from which keyOf has made a key.
	id    string
	keyed map[[sha256.Size]byte]bool
	// isCaught says that an earlier run may have heard its events.
	isCaught bool
}

func newClient(s *screen, courier *courier, w *watcher, id string) *takClient {
	c := &takClient{Bridge: courier.Bridge, screen: s, watcher: w, courier: courier, id: id, keyed: map[[sha256.Size]byte]bool{}}
	c.chat.send = func(e cot.Event) { c.send("Your message", e, "") }
	return c
}

func (c *takClient) hear(e cot.Event) {
	switch {
	case e.IsReceipt():
		if e.IsReadReceipt() {
			c.screen.noteRead(c.watcher, e.UID)
			c.courier.acknowledge(c.screen)
		}
	case c.screen.isEcho(e) && !e.IsEmergency(), e.IsServed() && e.IsChat(): // to answer these would start a loop
		c.Count(1, "a TAK client has sent back the event %q, which is not sent again", e.UID)
	case e.IsServed():
		c.courier.refuse(&errand{What: "What you shared"}, "it is another crew's or the post's. Place a marker of your own")
	case e.IsCancel():
		c.send("Your cancellation", e, e.Label())
	case e.IsEmergency():
		c.send("Your emergency alert", e, e.Label())
	case e.IsChat() && c.screen.takeTypedReceipt(c.watcher, e.Remarks):
		c.courier.acknowledge(c.screen)
	case e.IsChat():
		c.chat.add(e)
	case !e.IsOnTheGround() && e.Subject() == e.UID:
		c.courier.refuse(&errand{What: "What you shared"}, fmt.Sprintf("the mesh carries no files or tasks from ATAK (%.20s). Send a photo with the map", e.Type))
	case e.Deletes != "":
		c.sendDeletion(e)
	case c.isSelf(e) && e.IsDevice() && c.courier.leads(c, e.UID):
		c.send("Your position", e, string(crew.Position))
	default:
		c.send("What you shared", e, e.Label())
	}
}

// isSelf also learns the client's names from its own position.
func (c *takClient) isSelf(e cot.Event) bool {
	if e.UID != c.self.UID && (!e.IsDevice() || c.self.IsDevice()) && (!e.IsPosition() || c.self.UID != "") {
		return false
	}
	if c.self = e; e.IsDevice() {
		c.screen.greet(c.watcher, e.UID)
	}
	c.screen.name(c.watcher, e.Names()...)
	return true
}

// sendDeletion cancels any alarm under that uid, since an ATAK's list of emergencies heeds nothing else.
func (c *takClient) sendDeletion(e cot.Event) {
	isOn, _, _ := c.screen.ownCall(e.Deletes)
	if end, err := cot.Parse(cot.Cancellation(e.Deletes, e.Time)); err == nil && (c.courier.hasRaised(end.Label()) || isOn) {
		if c.send("Your cancellation", end, end.Label()); end.Label() == e.Label() {
			return
		}
	}
	c.send("What you shared", e, e.Label())
}

func (c *takClient) send(what string, e cot.Event, subject string) {
	_, isRemoved, endedAt := c.screen.ownCall(e.UID)
	c.courier.noteEnd(subject, endedAt)
	isRepeat := c.courier.repeatsAlarm(subject, e) && !isRemoved
	if isRepeat {
		what = "A repeat of your alert"
	}
	own := c.courier.ownName()
	report := tidecast.Report{Body: e.XML, Subject: usable(subject, own, len(e.XML)), Urgent: e.IsUrgent() && !isRepeat}
	added := &errand{What: what, Emergency: e.IsEmergency(), Fleeting: isRepeat || subject == string(crew.Position), Report: report, label: subject, untried: !c.isCaught}
	if report.Urgent && len(e.XML) > tidecast.MaxUrgentReport {
		c.courier.refuse(added, fmt.Sprintf("it has %d bytes, and an alert or a message may have %d", len(e.XML), tidecast.MaxUrgentReport))
	} else if served := own.Attribute(e, own.Own(e.Subject()), e.Time); len(served) > cot.MaxEvent {
		c.courier.refuse(added, fmt.Sprintf("with this crew's name on its parts it has %d bytes, and ATAK takes %d. Share it in shorter pieces", len(served), cot.MaxEvent))
	} else {
		added.Report.Key = c.keyOf(e)
		c.courier.add(added)
	}
}

// ownName is the one that takes most room, until the node has said.
func (c *courier) ownName() cot.Crew {
	if name := c.name.Load(); name != nil {
		return *name
	}
	return cot.Crew(strings.Repeat("%", site.MaxName))
}

// usable gives a subject that the node cannot refuse, since a report that it refuses is tried for good.
func usable(subject string, own cot.Crew, size int) string {
	if size > tidecast.MaxValue {
		return ""
	} else if len(crew.Subject(string(own), crew.Kind(subject))) > tidecast.MaxSubject || (tidecast.Label{Subject: subject}).Check(size) != nil {
		return fmt.Sprintf("cot/%.16x", sha256.Sum256([]byte(subject)))
	}
	return subject
}
