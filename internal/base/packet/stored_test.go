package packet

import (
	"encoding/base64"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"
)

// storedUpdates use every kind of record and token.
func storedUpdates() [][]Record {
	recovered := readings(3, 30)
	for i := range recovered {
		r := &recovered[i]
		r.Recovered, r.Urgent, r.Origin, r.Time = true, i > 20, Origin{Term{2, 9}, uint64(50 + i)}, time.UnixMilli(1_800_000_000_000).UTC()
	}
	return [][]Record{readings(1, 900), series(2, 40, drawBody), recovered}
}

// Each file has a packet on each line. Logs hold such packets, so it must never be made again.
func TestStoredPacketsStillRead(t *testing.T) {
	for _, name := range []string{"version4", "version8", "version10"} {
		t.Run(name, func(t *testing.T) { readStored(t, "testdata/"+name+".txt") })
	}
}

func storedPackets(t *testing.T, path string) (packets [][]byte) {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.FieldsSeq(string(text)) {
		raw, err := base64.StdEncoding.DecodeString(line)
		if err != nil {
			t.Fatal(err)
		}
		packets = append(packets, raw)
	}
	return packets
}

func readStored(t *testing.T, path string) {
	got := make([][]Record, 3)
	_, records := unpack(t, storedPackets(t, path))
	for _, r := range records {
		got[r.Publisher[0]-1] = append(got[r.Publisher[0]-1], r)
	}
	want := storedUpdates()
	for _, records := range want {
		for i, r := range records {
			records[i].Early, records[i].Unjudged = true, r.Recovered
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Error("they do not read as they were written")
	}
}
