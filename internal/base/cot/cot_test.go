package cot

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

const sample = `<event version="2.0" uid="boat-7" type="a-f-G" how="m-g" time="2030-01-31T08:00:00Z" start="2030-01-31T08:00:00Z" ` +
	`stale="2030-01-31T09:00:00.5Z"><point lat="51.5" lon="-2.6" hae="3" ce="4" le="5"/>` +
	`<detail><contact callsign="Łódź"/></detail></event>`

func TestAStreamIsCutTheSameHoweverItArrives(t *testing.T) {
	stream := "\ufeff" + Declaration + sample + sample + "\r\n\x00" + `<?xml version='1.0'?>` + sample + "\n"
	count := 0
	for e, err := range Read(iotest.OneByteReader(strings.NewReader(stream))) {
		if count++; err != nil || string(e.XML) != sample || e.UID != "boat-7" || e.Callsign != "Łódź" || e.Lon != -2.6 ||
			!e.Stale.Equal(time.Date(2030, 1, 31, 9, 0, 0, 5e8, time.UTC)) {
			t.Errorf("%+v, %v", e, err)
		}
	}
	if count != 3 {
		t.Errorf("%d events", count)
	}
}

func collect(events iter.Seq2[Event, error]) (sound []Event, errs []error) {
	for e, err := range events {
		if err != nil {
			errs = append(errs, err)
		} else {
			sound = append(sound, e)
		}
	}
	return sound, errs
}

func TestAStreamOfAnotherProtocolEndsAtOnce(t *testing.T) {
	for _, start := range []string{"POST / HTTP/1.1\r\n\r\n", "\xbf\x01\xbf\x12", "\x16\x03\x01"} {
		if sound, errs := collect(Read(strings.NewReader(start + sample + sample))); len(sound) > 0 || len(errs) != 1 || !errors.Is(errs[0], ErrNotXML) {
			t.Errorf("%q: %d events, %v", start, len(sound), errs)
		}
	}
}

func TestAnOddEventCostsOnlyItself(t *testing.T) {
	odd := []string{
		`<event uid="bare" type="a-f-G"/>`, "rubbish\n", "<hello/>", "</event>", strings.Replace(sample, "</detail>", "", 1),
		strings.Replace(sample, "<detail>", "<detail><![CDATA[</event>]]>", 1),
		strings.Replace(sample, "Łódź", strings.Repeat("x", 3*LongestEvent), 1), "<event " + strings.Repeat("x", 2*LongestEvent),
	}
	for cut := 1; cut < len(sample); cut++ {
		odd = append(odd, strings.Replace(sample, "boat-7", "cutoff", 1)[:cut])
	}
	for _, text := range odd {
		for _, between := range []string{"", Declaration} {
			sound, errs := collect(Read(strings.NewReader(text + between + sample + text + between + sample)))
			if len(sound) != 2 || string(sound[0].XML) != sample || string(sound[1].XML) != sample || len(errs) < 2 {
				t.Errorf("%.300q: %d events, %v", text+between, len(sound), errs)
			}
		}
	}
}

func TestAPingNeedsNoEndTag(t *testing.T) {
	if sound, errs := collect(Read(strings.NewReader(`<event uid="x" type="t-x-c-t"/>` + sample))); len(sound) != 2 || !sound[0].IsPing() || errs != nil {
		t.Errorf("%+v, %v", sound, errs)
	}
}

func TestWhatATAKWouldDropIsMended(t *testing.T) {
	for change := range slices.Chunk([]string{
		`09:00:00.5Z`, `10:00:00.5+01:00`, `09:00:00.500Z`,
		`09:00:00.5Z`, `04:00:00-0500`, `09:00:00.000Z`,
		`T09:00:00.5Z`, ` 09:00:00`, `T09:00:00.000Z`,
		`time="2030-01-31T08:00:00Z"`, `time="2030-01-31t08:00:00z"`, `time="2030-01-31T08:00:00.000Z"`,
		`start="2030-01-31T08:00:00Z"`, `start="soon"`, `start="2030-01-31T08:00:00.000Z"`,
		`how="m-g"`, `how=" "`, `how="h-g-i-g-o"`,
		` hae="3" ce="4" le="5"`, ``, ` hae="9999999" ce="9999999" le="9999999"`,
		`ce="4"`, `ce="Infinity"`, `ce="9999999"`,
		`lat="51.5"`, `lat=" 51.5 "`, `lat="51.5"`,
		`callsign="Łódź"`, `callsign="Łódź" callsign="again"`, `callsign="Łódź"`,
		`callsign="Łódź"`, `callsign='A&B'x:y='"'`, `callsign="A&amp;B" x:y="&#34;"`,
		`<detail>`, `<detail><?xml version="1.0"?>`, `<detail>`,
		`</event>`, "</event\n>", `</event>`,
		`<event `, "<!-- from a file --><!DOCTYPE event><event ", `<event `,
	}, 3) {
		sound, errs := collect(Read(strings.NewReader(strings.Replace(sample, change[0], change[1], 1))))
		if want := strings.Replace(sample, change[0], change[2], 1); len(sound) != 1 || errs != nil || string(sound[0].XML) != want {
			t.Errorf("%q: %+v, %v", change[1], sound, errs)
		}
	}
	bare, err := Parse([]byte(`<event uid="u" type="a-f" stale="2001-01-01T00:00:00Z"><point lat="1" lon="2"/></event>`))
	if want := `time="2001-01-01T00:00:00.000Z" start="2001-01-01T00:00:00.000Z" how=`; err != nil || !strings.Contains(string(bare.XML), want) {
		t.Errorf("%s, %v", bare.XML, err)
	}
}

func TestAnEventSaysWhatItIsAboutAndWhomItIsFor(t *testing.T) {
	const chat = `<__chat id="%s" chatroom="%s"><chatgrp uid0="me" uid1="%[1]s"/></__chat>`
	for _, c := range []struct{ kind, detail, want string }{
		{"t-x-d-d", `<link uid="tent"/><link uid="other"/><__forcedelete/>`, "deletes tent, greys , to []"},
		{"t-x-d-d", `<link uid="crew"/>`, "deletes , greys crew, to []"},
		{"a-f-G", `<marti><dest callsign="B"/><dest uid="a"/></marti>`, "deletes , greys , to [B a]"},
		{"b-t-f", fmt.Sprintf(chat, "uid-7", "Boat 7"), "deletes , greys , to [uid-7]"},
		{"b-t-f", fmt.Sprintf(chat, allChat, allChat) + `<marti><dest callsign="All Streaming"/></marti>`, "deletes , greys , to []"},
	} {
		e, err := Parse([]byte(strings.NewReplacer("a-f-G", c.kind, "<detail>", "<detail>"+c.detail).Replace(sample)))
		if got := fmt.Sprintf("deletes %s, greys %s, to %v", e.Deletes, e.Disconnects, e.To); err != nil || got != c.want {
			t.Errorf("%s: %s, %v", c.detail, got, err)
		}
	}
}

func TestTheBridgesOwnEventsNeedNoMending(t *testing.T) {
	for _, text := range [][]byte{Pong(time.Now()), Chat(time.Now(), "a <b> & c"), Withdrawal(time.Now(), Event{UID: `"x"`, Type: "u-d-f"})} {
		if e, err := Parse(text); err != nil || string(e.XML) != string(text) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestADatagramOfProtobufBecomesXML(t *testing.T) {
	field := func(number protowire.Number, text string) string {
		return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), text))
	}
	var numbers []byte
	for i, at := range []uint64{1896076800000, 1896076800000, 1896080400500} {
		numbers = protowire.AppendVarint(protowire.AppendTag(numbers, protowire.Number(6+i), protowire.VarintType), at)
	}
	for i, value := range []float64{51.5, -2.6, 3, 4, 5} {
		numbers = protowire.AppendFixed64(protowire.AppendTag(numbers, protowire.Number(10+i), protowire.Fixed64Type), math.Float64bits(value))
	}
	detail := field(1, "<archive/>") + field(2, field(2, "Łódź"))
	datagram := protobufHeader + field(1, "") + field(2, field(1, "a-f-G")+field(5, "boat-7")+string(numbers)+field(9, "m-g")+field(15, detail))
	want := strings.NewReplacer(":00Z", ":00.000Z", ".5Z", ".500Z", "</detail>", "<archive/></detail>").Replace(sample)
	if sound, errs := collect(ReadDatagram([]byte(datagram))); len(sound) != 1 || errs != nil || string(sound[0].XML) != want {
		t.Errorf("%+v, %v", sound, errs)
	}
	if sound, errs := collect(ReadDatagram([]byte(datagram[:len(datagram)-1]))); sound != nil || len(errs) != 1 {
		t.Errorf("a datagram that was cut short gave %+v, %v", sound, errs)
	}
}

func FuzzAMendedEventIsReadBackUnchanged(f *testing.F) {
	f.Add([]byte(sample))
	f.Add([]byte(`<event uid="u"type='a&' stale="2001-01-01 00:00:00"><point lat="1" lon="2"/><detail><link uid="x"/></detail></event >`))
	f.Fuzz(func(t *testing.T, text []byte) {
		sound, _ := collect(ReadDatagram(text))
		for _, e := range sound {
			if again, err := Parse(e.XML); err != nil || string(again.XML) != string(e.XML) {
				t.Errorf("%q became %q, %v", e.XML, again.XML, err)
			}
		}
	})
}

func TestWhatWouldHarmAClientIsRefused(t *testing.T) {
	for change := range slices.Chunk([]string{
		"<detail>", "<detail><!-- </event> -->", "not one",
		"</event>", "</event>" + sample, "not one",
		"</detail>", "", "syntax error",
		"Łódź", "\uffff", "illegal character",
		"Łódź", strings.Repeat("x", LongestEvent), "limit",
		"boat-7", strings.Repeat("x", MaxUID+1), "uid",
		`stale="2030-01-31T`, `stale="`, "stale",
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
