package cot

import (
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestAnEventInAnotherEncodingIsConverted(t *testing.T) {
	for _, c := range []struct{ encoding, name, want string }{
		{"ISO-8859-1", "Rh\xf4ne 2", "Rhône 2"}, {"ISO-8859-2", "\xa3\xf3d\xbc", "Łódź"}, {"ISO-8859-1", "Rhône", "Rhône"},
		{"UTF-8", "Łódź caf\xe9 \x80", "Łódź café €"}, {"no such", "caf\xe9", "café"}, {"UTF-7", "caf\xe9", "café"},
	} {
		text := `<?xml version="1.0" encoding="` + c.encoding + `"?>` + strings.Replace(sample, "Łódź", c.name, 1)
		sound, errs := collect(Read(strings.NewReader(text)))
		if len(sound) != 1 || string(sound[0].XML) != strings.Replace(sample, "Łódź", c.want, 1) {
			t.Errorf("%+q gave %+v, %v", c, sound, errs)
		}
	}
}

func TestAnEventInUTF16IsConverted(t *testing.T) {
	for _, order := range []unicode.Endianness{unicode.BigEndian, unicode.LittleEndian} {
		text, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(`<?xml version="1.0" encoding="UTF-16"?>` + sample)
		if sound, errs := collect(Read(strings.NewReader(text))); len(sound) != 1 || string(sound[0].XML) != sample {
			t.Errorf("it gave %+v, %v", sound, errs)
		}
	}
}

func TestATimeInAnyZoneCanBeSaved(t *testing.T) {
	e, err := Parse([]byte(`<event uid="a" type="a-f-G" time="2030-01-01T00:00:00+24:00" stale="2031-01-01T00:00:00Z"><point lat="1" lon="2"/></event>`))
	if _, unsaved := e.Time.MarshalJSON(); err != nil || unsaved != nil {
		t.Error(err, unsaved)
	}
}

func TestWhatGoReadsAndATAKDoesNotIsMended(t *testing.T) {
	for _, c := range [][3]string{
		{"2030-01-31T09:00:00.5Z", "9999-12-31T23:59:59Z", "2106-01-01T00:00:00.000Z"},
		{"2030-01-31T09:00:00.5Z", "0001-01-01T00:00:00Z", "1970-01-01T00:00:00.000Z"},
		{`start="2030`, `start="0001`, `start="1970-01-01T00:00:00.000Z"`},
		{"Łódź", "&#65;&#55357;&#xDE00;&#66;&#55357;", `"&#65;😀&#66;` + "\ufffd"},
		{"<detail>", "<detail><remarks>&#55357;&#56832;<![CDATA[&#55357;]]></remarks>", "😀<![CDATA[&#55357;]]>"},
	} {
		if e, err := Parse([]byte(strings.Replace(sample, c[0], c[1], 1))); err != nil || !strings.Contains(string(e.XML), c[2]) {
			t.Errorf("%q became %s, %v", c[1], e.XML, err)
		}
	}
}

func TestWhatAPersonTypedCostsNoMessageOrAlarm(t *testing.T) {
	text := strings.Replace(sample, "<detail>", "<detail><emergency type='911'>S&R <1></emergency><remarks/><remarks>depth <2\x07m &amp; rising</remarks>", 1)
	if e, err := Parse([]byte(text)); err != nil || !e.IsEmergency() || e.Remarks != "depth <2 m & rising" {
		t.Errorf("%+v, %v", e, err)
	}
}

func TestAMessageThatIsCutShortSwallowsNoOtherEvent(t *testing.T) {
	chat := strings.Replace(sample, "<detail>", "<detail><remarks>Come in</remarks>", 1)
	if sound, errs := collect(Read(strings.NewReader(chat[:strings.Index(chat, " in")] + chat))); len(sound) != 1 || string(sound[0].XML) != chat || len(errs) != 1 {
		t.Errorf("%+v, %v", sound, errs)
	}
}

func TestRemarksKeepTheWordsInsideMarkup(t *testing.T) {
	e, err := Parse([]byte(`<event version="2.0" uid="a" type="b-t-f" stale="2030-01-31T09:00:00Z"><point lat="51" lon="5"/><detail>` +
		`<remarks>Do <b>not <i>ever</i></b> cross</remarks><note>here</note></detail></event>`))
	if err != nil || e.Remarks != "Do not ever cross" {
		t.Errorf("%q, %v", e.Remarks, err)
	}
}
