package cot

import (
	"bufio"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

const sample = `<event version="2.0" uid="boat-7" type="a-f-G" stale="2030-01-31T09:00:00.5Z"><point lat="51.5" lon="-2.6"/>` +
	`<detail><contact callsign="Łódź"/></detail></event>`

func TestAStreamIsCutTheSameHoweverItArrives(t *testing.T) {
	stream := "\ufeff" + Declaration + sample + sample + "\r\n\x00" + `<?xml version='1.0'?>` + sample + "\n"
	events, count := bufio.NewScanner(iotest.OneByteReader(strings.NewReader(stream))), 0
	for events.Split(Split); events.Scan(); count++ {
		e, err := Parse(events.Bytes())
		if err != nil || string(e.XML) != sample || e.UID != "boat-7" || e.Callsign != "Łódź" || e.Lon != -2.6 ||
			!e.Stale.Equal(time.Date(2030, 1, 31, 9, 0, 0, 5e8, time.UTC)) {
			t.Errorf("%+v, %v", e, err)
		}
	}
	if count != 3 || events.Err() != nil {
		t.Errorf("%d events, %v", count, events.Err())
	}
}

func TestAStreamThatIsNotCoTEndsAtOnce(t *testing.T) {
	for stream, want := range map[string]error{
		"POST / HTTP/1.1\r\n\r\n" + sample + sample: ErrNotXML,
		"\xbf\x01\xbf\x12":                          ErrNotXML,
		"<event " + strings.Repeat("x", 3*MaxEvent): ErrTooLong,
	} {
		events := bufio.NewScanner(strings.NewReader(stream))
		events.Buffer(nil, 4*MaxEvent)
		if events.Split(Split); events.Scan() || !errors.Is(events.Err(), want) {
			t.Errorf("%.20q: %v", stream, events.Err())
		}
	}
}

func TestWhatWouldHarmAClientIsRefused(t *testing.T) {
	for change := range slices.Chunk([]string{
		"<detail>", "<detail><!-- </event> -->", "not one",
		"</event>", "</event>" + sample, "not one",
		"</detail>", "", "syntax error",
		"Łódź", "\xff", "UTF-8",
		"Łódź", strings.Repeat("x", MaxEvent), "limit",
		"boat-7", strings.Repeat("x", MaxUID+1), "uid",
		"2030-01-31T", "", "stale",
		"51.5", "NaN", "lat and lon",
	}, 3) {
		if _, err := Parse([]byte(strings.Replace(sample, change[0], change[1], 1))); err == nil || !strings.Contains(err.Error(), change[2]) {
			t.Errorf("%.40q: %v", change, err)
		}
	}
}

func TestBareMarkupInAnAttributeIsEscaped(t *testing.T) {
	e, err := Parse([]byte(strings.Replace(sample, "Łódź", "S&R <1> &amp; &#65;", 1)))
	if err != nil || e.Callsign != "S&R <1> & A" || !strings.Contains(string(e.XML), "S&amp;R &lt;1> &amp; &#65;") {
		t.Errorf("%+v, %v", e, err)
	}
}
