package mqtt

import (
	"testing"

	"tidecast/internal/api/bridge"
)

func TestAReadingsSubjectIsItsTopic(t *testing.T) {
	const topic = `pegel/"Mühle" <1>`
	if got := labelOf(envelope(topic, []byte(`{"topic":"another"}`))); got.Subject != "mqtt/"+topic {
		t.Errorf("the label is %+v", got)
	}
}

func TestOnlyAMarkThatFitsOneDeliveryMakesAnEvent(t *testing.T) {
	h := newShedWithWitnesses(t).newHand()
	h.deliver(true, 1, "tip")
	h.deliver(false, 2, "tip")
	for mark, trailer := range map[uint64]int{h.owed[0].Link: 0, h.owed[1].Link: 0, saltedLink(1, h.owed[0]): 1} {
		if got := labelOf(bridge.WithMark(h.owed[0].Body, mark)); got.Trailer != trailer {
			t.Errorf("with the mark %x the label is %+v", mark, got)
		}
	}
}
