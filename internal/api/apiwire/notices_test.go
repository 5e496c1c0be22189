package apiwire_test

import (
	"bytes"
	"testing"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

func FuzzARecordThatIsCutShortIsNoNotice(f *testing.F) {
	f.Add(uint64(12), uint(9), []byte{apiwire.Heartbeat})
	f.Fuzz(func(t *testing.T, first uint64, cut uint, noise []byte) {
		hole := &tidecast.HoleError{First: first, Resume: tidecast.Cursor{Seq: first / 2}}
		record := apiwire.AppendProblem(nil, apiwire.NewProblem(hole))
		next := func(stream []byte) error {
			for reader := apiwire.NewDeliveryReader(bytes.NewReader(stream)); ; {
				if _, err := reader.Next(); err != nil {
					return err
				}
			}
		}
		if got := apiwire.NewProblem(next(append(record, noise...))); got.First != first || *got.Resume != hole.Resume {
			t.Errorf("%v came as %+v", hole, got)
		}
		if err := next(record[:cut%uint(len(record))]); apiwire.NewProblem(err).Kind != "" {
			t.Errorf("a part of it came as %v", err)
		}
		_ = next(append(record[:1], noise...)) // it must end, and not panic
	})
}
