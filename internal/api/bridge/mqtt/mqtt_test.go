package mqtt

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"tidecast"
	"tidecast/internal/api/bridge"
)

func TestAPayloadThatIsTooLongForJSONFollowsALineOfIt(t *testing.T) {
	photo := bytes.Repeat([]byte{0xff}, tidecast.MaxUpdate-100)
	if got := envelope("camera", photo); string(got) != `{"topic":"camera","bytes":1048476}`+"\n"+string(photo) {
		t.Errorf("it became %.60q", got)
	}
}

type zeros struct{}

func (zeros) Read(into []byte) (int, error) { clear(into); return len(into), nil }

func TestAVideoIsPassedOverWithoutBeingHeld(t *testing.T) {
	const size = 1<<27 - 4
	var next bytes.Buffer
	properties := &packets.Properties{SubscriptionIdentifier: new(300), ContentType: "text", MessageExpiry: new(uint32(9)), User: []packets.User{{Key: "a", Value: "b"}}}
	_, _ = (&packets.Publish{Topic: "gauge", QoS: 1, PacketID: 7, Duplicate: true, Payload: []byte("3.2"), Properties: properties}).WriteTo(&next)
	input := bufio.NewReader(io.MultiReader(strings.NewReader("\x30\x80\x80\x80\x40\x00\x01v\x00"), io.LimitReader(zeros{}, size), &next))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	video, err := readArrival(input)
	if runtime.ReadMemStats(&after); err != nil || video.size != size || after.TotalAlloc-before.TotalAlloc > size/2 {
		t.Fatalf("%d bytes took %d of memory; %v", video.size, after.TotalAlloc-before.TotalAlloc, err)
	}
	if a, err := readArrival(input); err != nil || a.topic != "gauge" || string(a.payload) != "3.2" || a.packetID != 7 || !a.again || !slices.Equal(a.ids, []int{300}) {
		t.Errorf("then came %+v; %v", a, err)
	}
}

func TestEveryIdentifierOfAMessageIsRead(t *testing.T) {
	a, err := readArrival(bufio.NewReader(strings.NewReader("\x30\x08\x00\x01t\x04\x0b\x02\x0b\x04")))
	if err != nil || !slices.Equal(a.ids, []int{2, 4}) || a.payload == nil {
		t.Errorf("%+v; %v", a, err)
	}
}

func TestOverlappingTopicsAreAskedForAsTheyAre(t *testing.T) {
	got := topics{Ordinary: []string{"+/alarm", "gauges/#"}}.subscriptions(false, true)
	if len(got) != 2 || got[0].Filter != "gauges/#" || got[1].Filter != "+/alarm" {
		t.Errorf("%+v", got)
	}
}

func TestFiltersAreCoveredByOthersThatDoNotOverlap(t *testing.T) {
	for given, want := range map[string]string{
		"a/1 a/2 a": "a/1 a/2 a", "a/1 a/2 a/# a": "a/#", "a/+/x a/b/+": "a/+/+", "# $SYS/#": "# $SYS/#", "a/1 b/2 +/1 c/2": "b/2 +/1 c/2", "a/1 +/2 b/+": "+/+",
	} {
		if got := strings.Join(withoutOverlap(strings.Fields(given)), " "); got != want {
			t.Errorf("%s became %s", given, got)
		}
	}
	if !matchesAny([]string{"$share/crew/a/+"}, "a/1") || matchesAny([]string{"a/+", "+/b/#"}, "a/1/2") {
		t.Error("a topic was matched wrongly")
	}
}

func TestAnEnvelopeKeepsItsPayloadWhole(t *testing.T) {
	for payload, want := range map[string]string{
		`{"a": 1.50}`:       `"json":{"a": 1.50}`,
		`{"a":1},"topic":1`: `"text":"{\"a\":1},\"topic\":1"`,
		"3.2 <m>":           `"text":"3.2 <m>"`,
		"":                  `"text":""`,
		"\xff":              `"base64":"/w=="`,
	} {
		if got := envelope(`a/"b"`, []byte(payload)); string(got) != `{"topic":"a/\"b\"",`+want+"}" || !json.Valid(got) {
			t.Errorf("%q became %s", payload, got)
		}
	}
}

func TestAMistypedBrokerOrTopicIsRefusedAtOnce(t *testing.T) {
	for want, m := range map[string]Options{
		"give 1 to":     {Broker: "127.0.0.1"},
		"a last #":      {Broker: "127.0.0.1", Topics: []string{"gauges#"}},
		"must be host[": {Broker: "ws://127.0.0.1", Topics: []string{"#"}},
	} {
		if err := Run(t.Context(), new(bridge.Bridge), m); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v", m, err)
		}
	}
}

func TestACopyForAnotherBridgesSubscriptionCountsOnlyUntilThisOnesAreInForce(t *testing.T) {
	p := newPlan(record{Topics: topicsOf("gauges/#")})
	stray := &arrival{topic: "gauges/4", ids: []int{subscription{Filter: "gauges/4"}.id()}}
	if !p.owns(stray, source{withIDs: true}) || p.owns(stray, source{withIDs: true, emptied: true}) {
		t.Error("it was judged wrongly")
	}
	if got := strings.Join(sortedSet(filtersMatching("a/b")), " "); got != "# +/# +/+ +/+/# +/b +/b/# a/# a/+ a/+/# a/b a/b/#" {
		t.Errorf("its filter is looked for among %s", got)
	}
}

func TestWithoutIdentifiersAnOrderThatWaitedGoesOnceUnlessTheTopicsHaveChanged(t *testing.T) {
	order := &arrival{topic: "site/orders/1"}
	if p := newPlan(record{Topics: oldTopics}); p.owns(order, source{}) || !p.owns(order, source{urgent: true}) {
		t.Error("it does not go once")
	}
	if !newPlan(record{Topics: oldTopics, Before: []stage{{Topics: topicsOf("site/#")}}}).owns(order, source{}) {
		t.Error("one that waited from before it was urgent is lost")
	}
}

func TestACopyWhoseIdentifierIsKnownIsNeverDroppedForComingLate(t *testing.T) {
	before := subscription{Filter: "site/#"}
	late := &arrival{topic: "site/gauge", ids: []int{before.id()}}
	if !newPlan(record{Topics: oldTopics, Past: []subscription{before}}).owns(late, source{withIDs: true, emptied: true}) {
		t.Error("the end of a backlog was dropped")
	}
}

func TestWhatWaitedInAFormerSessionGoesWhateverItsTopic(t *testing.T) {
	a := &arrival{topic: "weather/1", payload: []byte("wet"), ids: []int{2}}
	if new(run).judge(ruling{a, newPlan(record{Topics: topicsOf("gauges/#")}).owns(a, source{withIDs: true})}, false).Accepted {
		t.Error("the other half of a bridge that was split lost its reading")
	}
}
