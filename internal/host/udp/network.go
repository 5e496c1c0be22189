package udp

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidecast/internal/base/hostname"
	"tidecast/internal/base/radio"
	"tidecast/internal/host/sleep"
)

const (
	// surveyTime is how often the machine's cards are listed again.
	surveyTime = 5 * time.Second
	// greetingRest lets broadcasts pile up, so that a crowded LAN does not wake the node for each.
	greetingRest = 20 * time.Millisecond
	// lookupsAtOnce bounds the sockets that a name server out of reach can tie up.
	lookupsAtOnce = 32
	// shutOutTime is far longer than a peer with a link to spare takes to give it.
	shutOutTime = 15 * time.Second
	// namesShown is how many names that do not resolve are reported one by one.
	namesShown = 3
	// stuckRounds is longer than the system keeps a datagram for a host that does not answer.
	stuckRounds = 5
)

// Network says how a node joins an ordinary network.
type Network struct {
	Listen    string   // host:port
	Peers     []string // host or host:port
	Discovery bool
	SiteKey   []byte
	Random    *rand.Rand
}

// driver is a Radio with its sockets, kept told of whom to greet.
type driver struct {
	*Radio
	*Socket
	loop      radio.Loop
	local     netip.AddrPort // where it listens, or will once that card is plugged in
	boundCard int            // of an address with a zone
	listings  []*listing
	nameWay   atomic.Pointer[hostname.Way] // as of the last survey
	relisting bool                         // a lookup has ended since the radio was last told
	discovery *Socket                      // or nil
	stop      context.CancelFunc
	workers   sync.WaitGroup

	unsentSeen   uint64
	refusedUntil time.Duration // a refusal to send counts as trouble until then
	shutOutSince time.Duration // it has since heard peers, and had no link
}

// Attach is a radio.Attach.
func (n Network) Attach(loop radio.Loop, slots int) (radio.Driver, error) {
	if len(n.Peers) > maxPeers {
		return nil, fmt.Errorf("a node lists up to %d peers, not %d", maxPeers, len(n.Peers))
	}
	d := &driver{loop: loop}
	for _, peer := range n.Peers {
		l, err := parseListing(peer)
		if err != nil {
			return nil, err
		}
		if l.isFixed() {
			l.addresses = []netip.AddrPort{unmap(netip.AddrPortFrom(netip.MustParseAddr(l.host), l.port))}
		}
		d.listings = append(d.listings, l)
	}
	if err := d.listen(n); err != nil {
		return nil, errors.Join(err, d.closeSockets())
	}
	d.Radio = newRadio(d.Socket, n.SiteKey, slots, n.Random)
	d.silentCalls = min(d.sendBuffer/callBuffer+1, mostSilentCalls)
	d.relist()

	var ctx context.Context
	ctx, d.stop = context.WithCancel(context.Background())
	first := d.survey()
	d.lan = first
	d.follow(&first)
	d.serve(d.Socket)
	if n.Discovery {
		d.workers.Go(d.feedShared)
	}
	if n.Discovery || !d.home.address.IsLoopback() {
		d.workers.Go(func() { d.followLAN(ctx, first) })
	}
	turns := make(chan struct{}, lookupsAtOnce)
	for _, l := range d.listings {
		if !l.isFixed() {
			d.workers.Go(func() { d.followName(ctx, l, turns) })
		}
	}
	return d, nil
}

func listenForPeers(address string) (*Socket, error) {
	s, err := Listen(address)
	if err != nil {
		return nil, err
	}
	s.takeTrains()
	if err := s.followRoutes(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (d *driver) serve(s *Socket) { d.workers.Go(func() { s.feed(d.loop, d.hear) }) }

func (d *driver) listen(n Network) (err error) {
	address := n.Listen
	if d.local, _ = netip.ParseAddrPort(address); d.local.Addr().Zone() != "" {
		if d.boundCard = surveyLAN(d.local.Addr()).home.card; d.boundCard == 0 {
			address = "127.0.0.1:0" // nothing is sent from it
		}
	}
	if d.Socket, err = listenForPeers(address); err != nil {
		return err
	}
	if address == n.Listen {
		d.local = netip.AddrPortFrom(d.Socket.Addr().Addr().WithZone(d.local.Addr().Zone()), d.Socket.Addr().Port())
	}
	if !n.Discovery {
		return nil
	}
	if d.discovery, err = listenForBroadcasts(); err != nil {
		return err
	}
	return d.discovery.followRoutes()
}

// Addr is where the node listens.
func (d *driver) Addr() netip.AddrPort { return d.local }

func (d *driver) survey() lan {
	found := surveyLAN(d.local.Addr())
	d.nameWay.Store(&hostname.Way{Card: found.home.card, IsNear: new(found.home).isNear, Shut: found.home.lost})
	if d.discovery == nil {
		found.broadcasts, found.groups = nil, nil
	}
	return found
}

func (d *driver) followLAN(ctx context.Context, last lan) {
	for filter := (sourceFilter{filteredSoFar()}); sleep.For(ctx, surveyTime); {
		found := d.survey()
		if card := found.home.card; d.local.Addr().Zone() != "" && card != 0 && card != d.boundCard {
			d.listenAgain(&found)
		}
		if found.filtered = filter.droppingOn(&found); !reflect.DeepEqual(found, last) {
			last = found
			d.loop(func(time.Duration, radio.Listener) {
				d.setLAN(found)
				d.follow(&found)
			})
		}
	}
}

// listenAgain replaces a socket that is bound to a card's index, since a card that is plugged in again has a new one.
// If that fails, the next survey tries again.
func (d *driver) listenAgain(found *lan) {
	idle, err := listenForPeers(netip.AddrPortFrom(d.local.Addr().WithZone(strconv.Itoa(found.home.card)), d.local.Port()).String())
	if err != nil {
		return
	}
	d.serve(idle)
	d.loop(func(time.Duration, radio.Listener) {
		d.closeOutlets()
		idle.unsent, idle.lastRefusal, d.boundCard = d.unsent, d.lastRefusal, found.home.card
		idle, d.Socket, d.socket = d.Socket, idle, idle
		d.follow(found)
	})
	_ = idle.Close() // it has nothing left to send
}

// followName keeps a listed name's addresses up to date. While lookups fail, the last ones stand.
func (d *driver) followName(ctx context.Context, l *listing, turns chan struct{}) {
	var last []netip.AddrPort
	for pause := time.Duration(0); sleep.For(ctx, pause); {
		turns <- struct{}{}
		found, err := l.lookUp(ctx, *d.nameWay.Load())
		<-turns
		if last == nil || err == nil && !slices.Equal(found, last) {
			last = found
			d.loop(func(time.Duration, radio.Listener) {
				l.addresses, l.trouble, d.relisting = found, err, true
			})
		}
		if pause = lookupTime; last == nil {
			pause = retryTime
		}
	}
}

func (d *driver) relist() {
	var all []netip.AddrPort
	for _, l := range d.listings {
		all = append(all, l.addresses...)
	}
	d.setListed(all)
	d.relisting = false
}

// Wake implements radio.Driver.
func (d *driver) Wake(now time.Duration, node radio.Listener) {
	if d.unsent != d.unsentSeen {
		d.unsentSeen, d.refusedUntil = d.unsent, now+reachTime
	}
	if d.relisting {
		d.relist()
	}
	if now >= d.nextRound {
		d.endRound()
	}
	d.Radio.Wake(now, node)
	if len(d.sightings) == 0 || slices.ContainsFunc(d.links, func(l *link) bool { return l.state == open }) {
		d.shutOutSince = now
	}
}

// Report implements radio.Reporter.
func (d *driver) Report(now time.Duration) radio.Report {
	report := radio.Report{Trouble: d.trouble(now), Unsent: d.unsent, Paths: map[radio.Addr]radio.Path{}}
	for _, l := range d.links {
		if l.state == open {
			report.Paths[l.peer] = radio.Path{Name: d.nameOf(l.path), Size: l.path.size}
		}
	}
	return report
}

func (d *driver) nameOf(p *path) string {
	if card := d.lan.names[p.Card]; card != "" {
		return fmt.Sprint(netip.AddrPortFrom(p.To.Addr().WithZone(""), p.To.Port()), " on ", card)
	}
	return p.To.String()
}

func (d *driver) cardTrouble() (all []string) {
	for _, card := range d.stuckCards() {
		all = append(all, fmt.Sprintf("the network card %s is stuck: it has not sent what it was given over %d s ago", d.lan.names[card], stuckRounds-1))
	}
	for _, l := range d.links {
		if l.state == open && l.path.lostTrains >= lostTrainsToTell {
			all = append(all, fmt.Sprintf("the path to %s loses datagrams that are sent in batches, so they go singly", d.nameOf(l.path)))
		}
	}
	return all
}

func (d *driver) trouble(now time.Duration) (all []string) {
	for _, l := range d.listings {
		if l.trouble != nil {
			all = append(all, fmt.Sprintf("%v; still trying", l.trouble))
		}
	}
	if len(all) > namesShown {
		all = append(all[:namesShown], fmt.Sprintf("%d more listed names do not resolve", len(all)-namesShown))
	}
	// Some address or card is nearly always out of reach, which matters only to a node with no link.
	if now < d.refusedUntil && (len(d.links) == 0 || errors.Is(d.lastRefusal, syscall.ENOBUFS)) {
		all = append(all, "cannot "+d.lastRefusal.Error())
	}
	if len(d.sightings) > 0 && now-d.shutOutSince > shutOutTime {
		all = append(all, "other nodes are heard, but none has taken a link. Either they do not hear this one: check their firewalls. "+
			"Or all their links are in use: name more nodes with --peer, or raise their --max-links")
	}
	all = slices.Concat(all, d.cardTrouble(), d.lan.filterTrouble(len(d.sightings) > 0))
	if d.lan.home.lost {
		return append(all, fmt.Sprintf("no network card is up with the address that %v listens on, so nothing leaves this machine", d.local))
	}
	if d.discovery == nil || len(d.sightings) > 0 {
		return all
	}
	if d.lan.hidden != nil {
		return append(all, fmt.Sprintf("the network cards cannot be listed (%v), so greetings leave only by the default route: list a peer with --peer", d.lan.hidden))
	}
	if !slices.ContainsFunc(d.lan.broadcasts, func(b broadcast) bool { return !b.Source.IsLoopback() }) {
		return append(all, fmt.Sprintf("no network card is up with an address that %v listens on, so only this machine is greeted", d.local))
	}
	return all
}

// Close implements radio.Driver.
func (d *driver) Close() error {
	d.stop()
	d.leave()
	d.Flush()
	d.closeOutlets()
	defer d.workers.Wait()
	return d.closeSockets()
}

func (d *driver) closeSockets() (err error) {
	for _, socket := range []*Socket{d.Socket, d.discovery} {
		if socket != nil {
			err = errors.Join(err, socket.Close())
		}
	}
	return err
}
