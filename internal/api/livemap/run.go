// Package livemap follows a node's stream onto a map, and serves that to a browser on the same tablet.
//
// A picture.Picture says what stands, and is saved with its cursor. It uses only the node's HTTP API.
package livemap

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidecast"
	"tidecast/internal/api/backfill"
	"tidecast/internal/api/client"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/sleep"
)

// Config mirrors the flags of tidecast-map.
type Config struct {
	// Node is the host:port of the node's HTTP API, and Token may be empty.
	Node, Token string
	// State is the file that keeps the map. The names of its other files begin with this one.
	State string
	// BaseMap is a PMTiles file, or empty.
	BaseMap string
	// Lock keeps out whoever has neither the token nor the page's key.
	Lock bool
}

// Run follows the node and serves the page until ctx ends. It closes the listener.
func Run(ctx context.Context, config Config, listener net.Listener) error {
	defer func() { _ = listener.Close() }() // the server may have done so
	if _, _, bad := net.SplitHostPort(config.Node); bad != nil || strings.Contains(config.Node, "/") {
		return fmt.Errorf("--node %q is not a host:port", config.Node)
	}
	file, err := openState(config.State)
	if err != nil {
		return err
	}
	defer file.close()
	keys, err := newKeys(config)
	if err != nil {
		return err
	}
	log.Printf("the map is at %s", keys.crewsLink(listener.Addr().String()))
	log.Printf("on the post, the dispatcher's screen is at %s", keys.dispatchersLink(listener.Addr().String()))
	if err := serve(ctx, config, keys, file, listener); errors.Is(err, tidecast.ErrOtherSite) {
		return fmt.Errorf("%s: it is another site's map: remove it, or give another --state", config.State)
	} else if unsaved := file.saveLast(); err != nil || unsaved != nil {
		return errors.Join(err, unsaved)
	}
	return nil
}

func serve(ctx context.Context, config Config, keys keys, file *stateFile, listener net.Listener) (err error) {
	f := follower{node{client.New(config.Node, config.Token)}, file.atlas, &health{sentDamaged: file.sentDamaged, vetting: new(backfill.Vetting)}}
	var room *reserve
	if file.lock != nil {
		room = newReserve(config.State)
		file.alerts.room, file.sent.room = room, room
	}
	restock := func() { f.health.saved(vfs.BallastName, room.restock()) }
	saveAlerts := func() { f.health.saved(alertsSuffix, file.saveAlerts()); restock() }
	saveMessages := func(all []message, changed message) error {
		err := file.saveMessages(all, changed)
		f.health.saved(sentSuffix, err)
		restock()
		return err
	}
	restock()
	dismissed := make(chan struct{}, 1)
	s := server{
		follower: f, keys: keys, outbox: newOutbox(file.messages, saveMessages), locator: &locator{},
		baseMaps:       newBaseMaps(f.node, config),
		afterDismissal: func() { saveAlerts(); sleep.Wake(dismissed) },
	}
	if file.lock != nil {
		s.baseMaps.removeDrafts()
	}
	web := &http.Server{Handler: s.routes(), ReadHeaderTimeout: 10 * time.Second, MaxHeaderBytes: 16 << 10}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		f.health.watch(ctx, f.node, f.atlas)
		return web.Close()
	})
	group.Go(func() error { return f.follow(ctx) })
	group.Go(func() error { f.acknowledge(ctx, dismissed); return nil })
	group.Go(func() error { f.followBook(ctx, dismissed); return nil })
	group.Go(func() error { s.outbox.deliver(ctx, f); return nil })
	group.Go(func() error { s.outbox.takeBack(ctx, f); return nil })
	group.Go(func() error { s.baseMaps.kept.keep(ctx, f.node); return nil })
	group.Go(func() error { s.locator.tell(ctx, f.node); return nil })
	group.Go(func() error {
		for sleep.For(ctx, alertsGap) {
			f.vet()
			saveAlerts()
			s.outbox.saveAgain()
		}
		s.outbox.saveAgain()
		return nil
	})
	group.Go(func() error {
		if err := web.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	// A disk that is full is no reason to stop showing the map.
	for wait := time.Duration(0); sleep.For(ctx, wait); f.health.saved(config.State, err) {
		wait, err = file.save()
	}
	return group.Wait()
}
