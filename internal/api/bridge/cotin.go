package bridge

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tidecast/internal/api/cot"
)

const (
	// lingerTime is how long a bridge that is stopping reads on from a peer that it has told so.
	lingerTime    = time.Second
	startingSpool = "cot-in-starting"
)

// FromCoT publishes each event that comes to the ports as one update, until ctx ends.
// CoT has no acknowledgement, so it takes events whatever the mesh is doing, and keeps them in a spool.
func (b *Bridge) FromCoT(ctx context.Context, ports []*Port) error {
	defer b.lastNotices()
	// Until a node answers, it is not known which site's spool this run continues.
	first, err := b.openFreeSpool(startingSpool, hasNoOffers)
	if err != nil {
		return err
	}
	o := b.newOutbox(first)
	stopSaving := inBackground(context.WithoutCancel(ctx), o.keepSaving)

	taking, stopTaking := context.WithCancel(ctx)
	defer stopTaking()
	sending, sendingEnded := context.WithCancel(context.WithoutCancel(ctx))
	stopSending := inBackground(sending, func(ctx context.Context) {
		err = o.publishEvents(ctx)
		sendingEnded()
		stopTaking()
	})
	var readers sync.WaitGroup
	for _, port := range ports {
		b.Notice("taking events " + port.String())
		readers.Go(func() { b.readDatagrams(taking, port, o.addEvent) })
		if port.streams != nil {
			readers.Go(func() { b.serve(taking, port.streams, func(c *net.TCPConn) { b.serveSender(taking, c, o.addEvent) }) })
		}
	}
	readers.Wait()
	o.drain(sending)
	stopSending()
	stopSaving()
	if errors.Is(err, context.Canceled) {
		err = nil
	}
	return errors.Join(err, o.close())
}

// openFreeSpool lets several bridges share a folder.
func (b *Bridge) openFreeSpool(name string, suits func(*spool) bool) (*spool, error) {
	for number := 1; ; number++ {
		s, err := b.openSpool(fmt.Sprint(name, "-", number))
		if err == nil && !suits(s) {
			_ = s.db.Close() // nothing was written
		} else if !errors.Is(err, errSpoolInUse) {
			return s, err
		}
	}
}

// hasNoOffers is false for a spool that finishOthers has begun. Its offers must go on under their own names, so cannot be moved.
func hasNoOffers(s *spool) bool {
	return !slices.ContainsFunc(s.found, func(m *message) bool { return m.Offer != (offer{}) })
}

func (o *outbox) publishEvents(ctx context.Context) error {
	s, err := o.surveyUntil(ctx, func(s survey) bool { return s.site != "" })
	if err != nil {
		return err
	}
	spool, err := o.openFreeSpool("cot-in-"+s.site, func(*spool) bool { return true })
	if err != nil {
		return err
	}
	if err := o.moveTo(spool); err != nil {
		o.say("%v", err)
	}
	defer inBackground(ctx, func(ctx context.Context) { o.finishOthers(ctx, s.site, spool.path) })()
	return o.publish(ctx, s.site, func(s survey) error {
		if s.elsewhere {
			o.say("this node is not the post. Keeping %d events until it is, or until this bridge is started with --node or --spare naming the post", o.unaccepted())
		}
		return nil
	})
}

// finishOthers publishes what is left in the spools of bridges that ran beside this one, and have not come back.
func (b *Bridge) finishOthers(ctx context.Context, site, own string) {
	files, _ := os.ReadDir(b.StateDir) // a spool has just been opened in it
	for _, file := range files {
		name, isSpool := strings.CutSuffix(file.Name(), ".db")
		if !isSpool || file.Name() == filepath.Base(own) || !strings.HasPrefix(name, "cot-in-"+site) && !strings.HasPrefix(name, startingSpool) {
			continue
		}
		spool, err := b.openSpool(name)
		if err != nil {
			continue // its bridge is running
		}
		o := b.newOutbox(spool)
		stopSaving := inBackground(ctx, o.keepSaving)
		stopSending := inBackground(ctx, func(ctx context.Context) {
			_ = o.publish(ctx, site, func(survey) error { return nil }) // the bridge's own outbox meets the same error
		})
		for o.unaccepted() > 0 && pause(ctx, retryGap) {
		}
		stopSending()
		stopSaving()
		if err := o.close(); err != nil {
			b.say("%v", err)
		}
	}
}

func (o *outbox) addEvent(e cot.Event) {
	m := &message{Subject: e.Subject(), Body: e.XML, Urgent: e.IsEmergency() || e.IsChat()}
	if e.IsPosition() && len(e.To) == 0 {
		m.Position = e.Time
	}
	if o.hasRoom(m.Urgent) {
		o.add(m)
	} else {
		o.count(1, "lost event %q: %d MiB are waiting for the mesh, and there is no more room", e.UID, outboxRoom>>20)
	}
}

func (b *Bridge) serveSender(ctx context.Context, connection *net.TCPConn, take func(cot.Event)) {
	// A sender that sees the stream end and stops writing loses nothing.
	defer context.AfterFunc(ctx, func() { _ = connection.CloseWrite() })()
	w := b.windDown(ctx, connection.SetReadDeadline, lingerTime)
	defer w.end()
	input := readerFunc(func(into []byte) (int, error) {
		w.extend()
		return connection.Read(into)
	})
	// A sender need not read its answers, so they must not hold up the reading of its events.
	pings := make(chan struct{}, 64)
	var answerer sync.WaitGroup
	answerer.Go(func() {
		for range pings {
			if send(connection, cot.Pong(time.Now())) != nil {
				return
			}
		}
	})
	b.readStream(input, connection.RemoteAddr(), take, func(cot.Event) { wake(pings) })
	close(pings)
	defer time.AfterFunc(lastCall, func() { _ = connection.Close() }).Stop()
	answerer.Wait()
}
