package mqtt

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/testkit/bridgetest"
)

// The third release wrote release3.zip while its post was down. It had these topics, and took five levels, an order, and five gusts at QoS 0.
const oldSite = "af61e2654ba9ac5987eebfbcefc03615"

var oldTopics = topicsOf("site/# | site/orders/#")

// convertedTurn is the first after an upgrade.
func convertedTurn(t *testing.T, o Options) *turn {
	address, _ := parseBroker("127.0.0.1")
	r := &run{Bridge: &bridge.Bridge{StateDir: bridgetest.Unzip(t, "../testdata/release3.zip"), Notice: func(string) {}}, Options: o, address: address}
	if err := r.OpenFolder(); err != nil {
		t.Fatal(err)
	}
	r.convertSpools(oldSite)
	first := &turn{run: r, site: oldSite, chosen: r.chooseSession(oldSite)}
	first.setRecord(r.known(oldSite).recordOf(first.chosen.session))
	first.open(t.Context(), bridge.Survey{Site: oldSite})
	t.Cleanup(func() { _ = first.outbox.Close() })
	return first
}

func TestTheThirdReleasesReadingsAreSentThoughTheTopicsHaveChanged(t *testing.T) {
	first, post := convertedTurn(t, Options{Topics: []string{"pumps/#", "site/#"}}), bridgetest.NewModelPost(t)
	for _, q := range first.queues {
		for _, m := range slices.Backward(slices.Clone(q.earlier)) {
			q.take(&arrival{qos: 1, again: true, packetID: m.Delivery.PacketID, hash: m.Delivery.Hash}, &bridge.Message{Body: m.Body})
		}
		q.resume(searchIn(post))
	}
	loose := first.NewOutbox(looseGroup)
	_ = loose.Learn(bridge.Survey{Site: oldSite})
	loose.Adopt()
	for _, o := range []*bridge.Outbox{first.outbox, loose} {
		bridgetest.NewModelStreams(o, post).SendAll()
	}
	got := regexp.MustCompile(`(level|gust)-\d|leave`).FindAllString(fmt.Sprint(post.Log), -1)
	if fmt.Sprint(got) != "[leave level-0 level-1 level-2 level-3 level-4 gust-0 gust-1 gust-2 gust-3 gust-4]" || loose.Close() != nil {
		t.Errorf("%s came", got)
	}
}

func TestTheThirdReleasesReadingsAreReviewed(t *testing.T) {
	q := convertedTurn(t, Options{Topics: oldTopics.Ordinary}).queues[1]
	update := func(term uint32, since time.Duration, m *bridge.Message) tidecast.Update {
		return tidecast.Update{Time: q.earlier[4].Arrived.Add(since), Body: m.Body, Cursor: bridgetest.Place(term, 1)}
	}
	// The first two are equal readings that its own post accepted, and the third is a spare's.
	stream := []tidecast.Update{update(1, -time.Second, q.earlier[0]), update(1, time.Second, q.earlier[1]), update(2, time.Minute, q.earlier[2])}
	found, _ := q.findPublished(func(_ tidecast.Cursor, see func(tidecast.Update) bool) bool {
		slices.Values(stream)(see)
		return true
	}, q.earlier)
	if !slices.Equal(found, q.earlier[2:3]) {
		t.Errorf("%d readings count as published", len(found))
	}
}

func TestWhatWaitsInTheThirdReleasesSessionsIsPublishedOnce(t *testing.T) {
	const tag = 152960495 // what that release gave oldTopics
	p := newPlan(record{Topics: topicsOf("site/#"), Past: bare(oldTopics.all())})
	owns := func(topic string, urgent bool) bool {
		return p.owns(&arrival{topic: topic, ids: []int{tag}}, source{urgent: urgent, withIDs: true})
	}
	if !owns("site/gauge", false) || !owns("site/orders/1", true) || owns("site/orders/1", false) {
		t.Error("a copy was judged wrongly")
	}
}
