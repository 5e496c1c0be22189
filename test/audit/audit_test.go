package main

import (
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"

	"tidecast/test/audit/history"
)

func TestTheAuditImportsNothingOfTheProduct(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for name := range strings.FieldsSeq(string(out)) {
		if strings.HasPrefix(name, "tidecast") && !strings.HasPrefix(name, "tidecast/test/audit") {
			t.Errorf("it imports %s", name)
		}
	}
}

func TestADiskHoldsAnUpdateOnceBothEndsAreSynced(t *testing.T) {
	r := newRecorder()
	body := r.newOffer(history.Update{Size: 3000}, false, rand.NewChaCha8([32]byte{})).body
	r.synced(1, body[:1000])
	r.synced(2, body[1000:])
	for _, packet := range [][]byte{body[:8], body[8:2995], body[2995:]} {
		r.synced(3, packet)
	}
	synced := r.record.Updates[0].Synced
	if _, ok := synced[3]; !ok || len(synced) != 1 {
		t.Errorf("it is held by %v", synced)
	}
}

func TestACompressedUpdateIsFoundByItsNumber(t *testing.T) {
	publisher := strings.Repeat("p", 16)
	// After 7 updates come one of 2 stored bytes, and 3 compressed ones of which the last is unfinished.
	records := "\x04\x00" + publisher + "\x01hi" + "\x06\x18\x02\x09"
	packet := "\x64\x03\x00\x00\x00\x00\x00\x00\x00\xab" + "clock!" + "\x07\x00" + string(rune(len(records))) + records + "section"
	r := newRecorder()
	r.syncedSlot(2, append([]byte{0, 0, 0, 0, byte(len(packet) + 1), 0}, packet...))
	for seq := 7; seq <= 11; seq++ {
		o := r.newOffer(history.Update{Size: 1000}, true, rand.NewChaCha8([32]byte{}))
		r.ended(o, history.Attempt{Verdict: history.Accepted, Cursor: history.Cursor{Seq: seq, Term: "3.ab"}})
	}
	r.findUntagged()
	for id, update := range r.record.Updates {
		if _, held := update.Synced[2]; held != (id >= 1 && id <= 3) || update.Synced == nil {
			t.Errorf("number %d is held by %v", id+7, update.Synced)
		}
	}
}

func TestAReaderRecordsUpdatesNoticesAndForeignBytes(t *testing.T) {
	m := &mesh{recorder: newRecorder()}
	m.newOffer(history.Update{Size: indexSize}, false, rand.NewChaCha8([32]byte{}))
	r := m.newReader("reader", 0, false)
	r.consume(strings.NewReader(`id: 1@site.1.aa
data: {"cursor":"1@site.1.aa","base64":"AAAA"}
data: {"cursor":"2@site.1.aa","text":"forged"}
data: {"kind":"branch","resume":"1@site.1.aa"}
data: {"kind":"trimmed"}
data: {"cursor":"2@site.2.bb","te`), "data: ")
	events := r.reading.Events
	if len(events) != 3 || events[0].Update != 0 || events[1].Update != history.Foreign || !events[2].Notice {
		t.Errorf("it recorded %+v", events)
	}
	if r.cursor != "1@site.1.aa" || len(m.record.Surprises) != 1 {
		t.Errorf("it ends at %s, with the surprises %q", r.cursor, m.record.Surprises)
	}
}
