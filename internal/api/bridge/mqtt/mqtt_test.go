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

type zeros struct{}

func (zeros) Read(into []byte) (int, error) { clear(into); return len(into), nil }

func TestAPayloadThatIsTooLongForJSONFollowsALineOfIt(t *testing.T) {
	photo := bytes.Repeat([]byte{0xff}, tidecast.MaxUpdate-100)
	if got := envelope("camera", photo); string(got) != `{"topic":"camera","bytes":1048476}`+"\n"+string(photo) {
		t.Errorf("it became %.60q", got)
	}
}

func TestAVideoIsPassedOverWithoutBeingHeld(t *testing.T) {
	const size = 1<<27 - 4
	var next bytes.Buffer
	properties := &packets.Properties{SubscriptionIdentifier: new(300), ContentType: "text", MessageExpiry: new(uint32(9)), User: []packets.User{{Key: "a", Value: "b"}}}
	_, _ = (&packets.Publish{Topic: "gauge", QoS: 1, PacketID: 7, Duplicate: true, Payload: []byte("3.2"), Properties: properties}).WriteTo(&next)
	input := bufio.NewReader(io.MultiReader(strings.NewReader("\x30\x80\x80\x80\x40\x00\x01v\x00"), io.LimitReader(zeros{}, size), &next))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	video, err := readArrival(input, keepNone)
	if runtime.ReadMemStats(&after); err != nil || video.size != size || after.TotalAlloc-before.TotalAlloc > size/2 {
		t.Fatalf("%d bytes took %d of memory; %v", video.size, after.TotalAlloc-before.TotalAlloc, err)
	}
	if a, err := readArrival(input, keepNone); err != nil || a.topic != "gauge" || string(a.payload) != "3.2" || a.packetID != 7 || !a.again || !slices.Equal(a.ids, []int{300}) {
		t.Errorf("then came %+v; %v", a, err)
	}
}

func TestEveryIdentifierOfAMessageIsRead(t *testing.T) {
	a, err := readArrival(bufio.NewReader(strings.NewReader("\x30\x08\x00\x01t\x04\x0b\x02\x0b\x04")), keepNone)
	if err != nil || !slices.Equal(a.ids, []int{2, 4}) || a.payload == nil {
		t.Errorf("%+v; %v", a, err)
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
		"give 1 to":       {Broker: "127.0.0.1"},
		"a last #":        {Broker: "127.0.0.1", Topics: []string{"gauges#"}},
		"takes no topics": {Broker: "127.0.0.1", Topics: []string{"#"}, EndsSession: true},
		"must be host[":   {Broker: "ws://127.0.0.1", Topics: []string{"#"}},
	} {
		if err := Run(t.Context(), new(bridge.Bridge), m); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v", m, err)
		}
	}
}

func TestAReadingsSubjectIsItsTopic(t *testing.T) {
	const topic = `pegel/"Mühle" <1>`
	if got := labelOf(envelope(topic, []byte(`{"topic":"another"}`))); got.Subject != "mqtt/"+topic {
		t.Errorf("the label is %+v", got)
	}
}

func TestOverlappingTopicsAreAskedForAsTheyAre(t *testing.T) {
	got := plan{}.with((&session{Name: "s"}).places(Options{Topics: []string{"+/alarm", "gauges/#"}})).Filters
	if !slices.Equal(got, placed("s", []string{"gauges/#", "+/alarm"})) {
		t.Errorf("%+v", got)
	}
}
