package logpipe

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStuckReaderCostsOneWaitAndIsToldWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		log, began, leftOut := New(pipe), time.Now(), 0
		var want, got strings.Builder
		for n := range 2000 {
			if _, err := fmt.Fprintf(io.MultiWriter(log, &want), "%1000d\n", n); errors.Is(err, ErrFull) {
				leftOut++
			}
		}
		if time.Since(began) != writePatience || leftOut == 0 {
			t.Errorf("it waited %v, and left out %d", time.Since(began), leftOut)
		}
		go func() { _, _ = io.Copy(&got, reader) }()
		synctest.Wait()
		_, _ = io.WriteString(log, "again\n")
		_ = pipe.Close()
		synctest.Wait()
		if rest, kept := strings.CutPrefix(got.String(), want.String()); !kept || !strings.HasPrefix(rest, fmt.Sprint("tidecast: ", leftOut, " ")) || !strings.HasSuffix(rest, "\nagain\n") {
			t.Errorf("the log ends %.200q", rest)
		}
	})
}
