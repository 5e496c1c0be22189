package mqtt

import "testing"

func TestAReadingsSubjectIsItsTopic(t *testing.T) {
	const topic = `pegel/"Mühle" <1>`
	if got := labelOf(envelope(topic, []byte(`{"topic":"another"}`))); got.Subject != "mqtt/"+topic {
		t.Errorf("the label is %+v", got)
	}
}
