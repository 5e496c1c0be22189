package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSilenceCountsFromTheFirstUnansweredUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPipeline(time.Minute)
		defer p.Close()
		time.Sleep(59 * time.Second)
		p.Send([][]byte{{1}})
		sent := time.Now()
		time.Sleep(30 * time.Second)
		p.Send([][]byte{{2}})
		if <-p.life.Done(); time.Since(sent) != time.Minute {
			t.Errorf("the node was given %v to answer", time.Since(sent))
		}
	})
}
