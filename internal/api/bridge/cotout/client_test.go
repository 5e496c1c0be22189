package cotout

import (
	"context"
	"io"
	"iter"
	"net"
	"strings"
	"testing"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/sleep"
	"tidecast/internal/testkit/meshtest"
)

type atak struct {
	t *testing.T
	net.Conn
	next func() (cot.Event, error, bool)
}

func startATAK(t *testing.T, node *meshtest.Node, uid string) atak {
	listener, b := anyPort(t), &bridge.Bridge{Node: client.New(node.HTTP, ""), Notice: func(string) {}}
	t.Cleanup(bridge.InBackground(t.Context(), func(ctx context.Context) { _ = Run(ctx, b, listener, nil) }))
	a := connectATAK(t, listener.Addr())
	a.send(selfOf(uid))
	return a
}

func connectATAK(t *testing.T, to net.Addr) atak {
	connection, err := net.Dial("tcp", to.String())
	if err != nil {
		t.Fatal(err)
	}
	next, stop := iter.Pull2(cot.Read(connection))
	t.Cleanup(func() { stop(); _ = connection.Close() })
	return atak{t, connection, next}
}

func (a atak) send(text string) { _, _ = io.WriteString(a, text) }

func (a atak) await(gist string) cot.Event {
	a.t.Helper()
	_ = a.SetReadDeadline(time.Now().Add(time.Minute))
	for {
		if e, _, more := a.next(); !more {
			a.t.Fatalf("%q never came", gist)
		} else if strings.Contains(gistOf(e), gist) {
			return e
		}
	}
}

func TestTwoCrewsSeeEachOtherAndReadingAnOrderAcknowledgesIt(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 3), meshtest.Context(t)
	one, two := startATAK(t, mesh.Nodes[1], "A-1"), startATAK(t, mesh.Nodes[2], "A-2")
	one.await(`"tablet-2: OTTER" at 51.5`)
	two.await(`"tablet-1: OTTER" at 51.5`)
	for _, c := range [][2]string{
		{sosText(), "b-a-o-tbl crews/tablet-1/A-1-9-1-1"},
		{cancelText(), "ends crews/tablet-1/A-1-9-1-1"},
		{chatOf("crews/tablet-2", "tablet-2: OTTER", "hello"), "crews/tablet-1 to A-2: hello"},
		{fromATAK("tree", "a-u-G", "<remarks>"+strings.Repeat("too long for a subject ", 2000)+"</remarks>"), "a-u-G crews/tablet-1/tree"},
		{deletionOf("tree"), "ends crews/tablet-1/tree"},
	} {
		one.send(c[0])
		two.await(c[1])
	}
	one.await("Your emergency alert has reached the command post")
	two.send(deletionOf("crews/tablet-1"))
	two.await("NOT SENT: it is another crew's")

	post := client.New(mesh.Nodes[0].HTTP, "")
	order, err := mesh.Nodes[0].PublishUrgent(ctx, "", []byte("Evacuate"))
	if err != nil {
		t.Fatal(err)
	}
	uid := two.await("tidecast-post to A-2: Evacuate").UID
	id := uid[strings.LastIndex(uid, ".")+1:]
	one.send(fromATAK(id, "b-t-f-d", "<__chatreceipt/>"))
	two.send(fromATAK(id, "b-t-f-r", "<__chatreceipt/>"))
	for {
		receipts, err := post.Receipts(ctx, order.Cursor)
		if strings.Join(receipts.Acknowledged, ",") == "tablet-2" {
			break
		} else if !sleep.For(ctx, bridge.SaveGap) {
			t.Fatalf("the receipts are %+v: %v", receipts, err)
		}
	}
}

func TestWhatAClientSendsHasItsSubjectAndUrgencyAndNothingGoesRound(t *testing.T) {
	s := newTablet(t)
	c := newClient(s.screen, newCourier(s.Bridge, nil, s.screen.tellAll), s.atak, "")
	sent := func(texts ...string) (reports string) {
		for _, text := range texts {
			e, _ := cot.Parse([]byte(text))
			c.hear(e)
		}
		for _, l := range c.courier.waiting.lanes() {
			for _, e := range c.courier.due(time.Time{}, l, false) {
				if c.courier.waiting.remove(e); e.Report.Urgent {
					reports += "urgent "
				}
				reports += e.Report.Subject + ","
			}
		}
		return reports
	}
	for _, step := range []struct{ got, want string }{
		{sent(selfOf("A-2"), fromATAK("m", "a-u-G", ""), deletionOf("m"), chatOf("Cyan", "Cyan", "hi"), sosText()), "urgent cot/A-1-9-1-1,urgent ,cot/m,position,"},
		{sent(selfOf("A-2"), selfOf("another"), sosText()), "cot/A-1-9-1-1,cot/another,"},
		{sent(sosText(), cancelText(), sosText()), "urgent cot/A-1-9-1-1,urgent cot/A-1-9-1-1,"},
	} {
		if step.got != step.want {
			t.Errorf("it sent %q, not %q", step.got, step.want)
		}
	}
	for _, sender := range []string{"", "Boat 1"} {
		for _, body := range []string{"go", selfOf("A-1"), chatOf("Cyan", "Cyan", "hi"), deletionOf("x"), `{"type":"Feature","id":1,"geometry":{"type":"Point","coordinates":[1,2]}}`} {
			s.deliver(s.next(sender, "", true, body))
		}
	}
	for round := range 3 {
		for _, echo := range s.screen.take(s.atak) {
			if reports := sent(string(echo)); reports != "" || round == 2 {
				t.Errorf("in round %d, %s was sent back as %q", round, echo, reports)
			}
		}
	}
}

func TestAnSOSThatIsSentAgainAfterItsRemovalIsUrgent(t *testing.T) {
	s := newTablet(t)
	c := newClient(s.screen, newCourier(s.Bridge, nil, s.screen.tellAll), s.atak, "")
	sos, _ := cot.Parse([]byte(sosText()))
	c.courier.repeatsAlarm(sos.Label(), sos)
	s.deliver(s.next("Boat 2", sos.Label(), true, sosText()))
	s.deliver(s.next("", "", false, deletionOf("crews/Boat 2/"+sos.UID)))
	c.hear(sos)
	var sent []*errand
	for _, l := range c.courier.waiting.lanes() {
		sent = append(sent, l.all()...)
	}
	if len(sent) != 1 || !sent[0].Report.Urgent {
		t.Error("it goes as a beacon's repeat")
	}
}
