package check

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/world"
)

// mesh is the site at each whole second of the run.
type mesh struct {
	moments []*moment // seconds in which nothing changed share one
	// refusing says why the post may not accept in each second, or is empty.
	refusing []string
	spells   []spell
	settled  time.Duration // when the last spell begins
	// inReach is the pairs in reach between running nodes at the end.
	inReach []flow.Edge
	disks   []disk
	causes  causes
	// promoted are all the promotions, and forced those of the causes that they have led to.
	promoted, forced causes
	// unheard are the times from each cause until all nodes must have heard of it.
	unheard []world.Unrest
	// postDamaged is the first time at which the post may have lacked some of the stream.
	postDamaged time.Duration
	// holesFrom is the first time at which it may have been unable to fetch that. A change of post alone makes no hole.
	holesFrom time.Duration
}

// disk is what has happened to a node's copy of the log.
type disk struct {
	stops     []time.Duration // at which unsynced writes may have been lost
	wiped     time.Duration   // when it was last emptied or rolled back, or -1
	corrupted time.Duration   // when it was last damaged, or -1
	// unwritable is since when it has been full, failing or read-only, or -1.
	unwritable time.Duration
	spoilt     time.Duration // when any of these first befell it, or -1
	troubled   time.Duration // when it last rotted or took no writes, or -1
}

func (m *mesh) second(at time.Duration) int {
	return min(max(int(at/time.Second), 0), len(m.moments)-1)
}

func (m *mesh) at(at time.Duration) *moment { return m.moments[m.second(at)] }

// lastServing is the last moment up to a time at which the post reached a tablet, or else the first of all.
func (m *mesh) lastServing(at time.Duration) *moment {
	second := m.second(at)
	for second > 0 && m.moments[second].tablets == 0 {
		second--
	}
	return m.moments[second]
}

func (m *mesh) whyNotAccepting(at time.Duration) string { return m.refusing[m.second(at)] }

// mean averages the cut and the bound over some seconds.
func (m *mesh) mean(from time.Duration, seconds int) (cut, bound float64) {
	for i := range seconds {
		moment := m.at(from + time.Duration(i)*time.Second)
		cut, bound = cut+moment.cut.Capacity, bound+moment.bound
	}
	return cut / float64(seconds), bound / float64(seconds)
}

// player applies the scenario, the boxes' mishaps and the links held, in order of time.
type player struct {
	*judge
	world     *world.World
	events    []scenario.Event
	mishaps   []mishap
	holds     []record.Hold
	takeovers tenures // that no event announces

	post    int
	held    map[[2]int]bool
	stopped []bool // with their box
	// Nobody is owed what passes through a sick node, so the site is judged as if that were out of reach until it is well.
	sick map[int]bool
	// shortened has the nodes whose logs have lost their ends, and when each then first started as the post, or never.
	shortened map[int]time.Duration
	unheard   map[[2]int]bool
	// logLost is when the post last started without a log that it could trust, or -1 after a promotion.
	logLost time.Duration
	// sameReach says that only the links held have changed since the last moment.
	sameReach bool
	cells     []scenario.Cell
	// measuring has the moments that are not yet complete.
	measuring *errgroup.Group
}

// onAllCores returns a group that runs as many tasks at once as there are cores.
func onAllCores() *errgroup.Group {
	group := new(errgroup.Group)
	group.SetLimit(runtime.GOMAXPROCS(0))
	return group
}

func (j *judge) playMesh() error {
	p := &player{
		judge: j, world: world.New(j.scenario), events: j.scenario.Events, mishaps: j.boxes.mishaps, holds: j.run.Holds,
		held: map[[2]int]bool{}, sick: map[int]bool{}, stopped: make([]bool, j.scenario.Nodes), unheard: map[[2]int]bool{}, shortened: map[int]time.Duration{}, logLost: -1,
		cells: j.scenario.AllCells(), measuring: onAllCores(),
	}
	p.takeovers = slices.DeleteFunc(slices.Clone(j.tenures[1:]), func(t tenure) bool { return t.promoted })
	m := &j.mesh
	m.spells = j.findSpells(p.world.Unrest())
	m.settled, m.postDamaged, m.holesFrom = m.spells[len(m.spells)-1].settled, never, never
	m.disks = slices.Repeat([]disk{{wiped: -1, corrupted: -1, unwritable: -1, troubled: -1, spoilt: -1}}, j.scenario.Nodes)
	var now *moment
	var troubles []diskTrouble
	for at := time.Duration(0); at < j.end+time.Second; at += time.Second {
		if changed := p.advance(min(at, j.end)); p.world.Err() != nil {
			return p.world.Err()
		} else if changed || now == nil {
			now = p.moment()
		}
		m.moments = append(m.moments, now)
		for node := range m.disks {
			if d := &m.disks[node]; d.spoilt < 0 {
				d.spoilt = max(d.wiped, d.corrupted, d.troubled)
			}
		}
		if i := sort.Search(len(m.spells), func(i int) bool { return m.spells[i].disturbed > at }); at <= m.spells[i].settled+settleTime {
			m.spells[i].inReach = m.inReach
		}
		troubles = append(troubles, p.diskTrouble())
	}
	_ = p.measuring.Wait() // none fails
	m.holesFrom = min(m.holesFrom, max(m.postDamaged, j.firstLoss()))
	for second, trouble := range troubles {
		m.refusing = append(m.refusing, j.whyNotAccepting(time.Duration(second)*time.Second, m.moments[second], trouble))
	}
	return nil
}

func (p *player) advance(to time.Duration) (changed bool) {
	changed = p.world.Next() <= to || len(p.takeovers) > 0 && p.takeovers[0].from <= to
	for ; len(p.events) > 0 && p.events[0].At <= to; p.events = p.events[1:] {
		p.world.Advance(p.events[0].At)
		p.takeOverUntil(p.events[0].At - 1)
		p.noteEvent(p.events[0])
	}
	p.takeOverUntil(to)
	p.world.Advance(to)
	for ; len(p.mishaps) > 0 && p.mishaps[0].at <= to; p.mishaps, changed = p.mishaps[1:], true {
		p.holdUntil(p.mishaps[0].at - 1)
		p.noteMishap(p.mishaps[0])
	}
	p.sameReach = p.sameReach && !changed
	return p.holdUntil(to) || changed
}

func (p *player) takeOverUntil(to time.Duration) {
	for ; len(p.takeovers) > 0 && p.takeovers[0].from <= to; p.takeovers = p.takeovers[1:] {
		p.post, p.logLost = p.takeovers[0].post, -1
		p.mesh.postDamaged = min(p.mesh.postDamaged, p.stream.lastAcceptance(p.takeovers[0].from-1))
	}
}

func (p *player) holdUntil(to time.Duration) (changed bool) {
	for ; len(p.holds) > 0 && p.holds[0].At <= to; p.holds, changed = p.holds[1:], true {
		if hold := p.holds[0]; hold.Up {
			p.held[[2]int{hold.A, hold.B}] = true
		} else {
			delete(p.held, [2]int{hold.A, hold.B})
		}
	}
	return changed
}

func (p *player) noteEvent(event scenario.Event) {
	if event.Do == scenario.Promote {
		p.logLost, p.post = -1, p.tenures.postAt(event.At)
	}
	if event.Spare != nil {
		p.post = *event.Spare
	}
	for _, node := range event.Nodes {
		d := &p.mesh.disks[node]
		switch event.Do {
		case scenario.Corrupt:
			d.corrupted = event.At
		case scenario.Crash, scenario.PowerLoss, scenario.Pause:
			d.stops = append(d.stops, event.At)
		case scenario.Restart:
			d.stops = append(d.stops, event.At)
			if event.Disk == scenario.DiskEmpty || event.Disk == scenario.DiskOld {
				d.wiped = event.At
			}
			if node == p.post && (d.corrupted >= 0 || d.wiped == event.At || p.lacksItsEnd(node, event.At)) {
				p.logLost = event.At
				if started, cut := p.shortened[node]; cut {
					p.shortened[node] = min(started, event.At)
				}
			}
		}
	}
	// A spare that takes over may lack what it shed, or never got, as a tablet.
	if event.Spare != nil {
		p.mesh.postDamaged = min(p.mesh.postDamaged, event.At)
	}
	if post := p.mesh.disks[p.post]; max(post.wiped, post.corrupted) >= 0 {
		p.mesh.harmPost(event.At)
	}
}

func (m *mesh) harmPost(at time.Duration) {
	m.postDamaged, m.holesFrom = min(m.postDamaged, at), min(m.holesFrom, at)
}

// firstLoss is the first time at which any disk may have lost, shed or failed to save an update.
func (j *judge) firstLoss() time.Duration {
	if j.scenario.Disk.CapacityMB > 0 || slices.ContainsFunc(j.run.Copies, func(c record.Copy) bool { return c.Fate == record.Shed }) {
		return 0
	}
	return j.mesh.firstSpoiltBut(-1)
}

func (m *mesh) firstSpoiltBut(spared int) time.Duration {
	first := never
	for node, d := range m.disks {
		if d.spoilt >= 0 && node != spared {
			first = min(first, d.spoilt)
		}
	}
	return first
}

// lacksItsEnd reports that a node's log was cut, and that the node has not since started as the post and accepted.
func (p *player) lacksItsEnd(node int, at time.Duration) bool {
	started, cut := p.shortened[node]
	return cut && !slices.ContainsFunc(p.stream.accepted, func(u *update) bool { return u.ack.Post == node && u.ack.Sent >= started && u.ack.At < at })
}

func (p *player) noteMishap(m mishap) {
	switch d := &p.mesh.disks[m.node]; m.kind {
	case nodeStopped:
		p.stopped[m.node], d.stops = true, append(d.stops, m.at)
		maps.DeleteFunc(p.held, func(pair [2]int, _ bool) bool { return pair[0] == m.node || pair[1] == m.node })
	case nodeStarted:
		p.stopped[m.node] = false
		maps.DeleteFunc(p.unheard, func(pair [2]int, _ bool) bool { return pair[0] == p.boxes.of[m.node] })
	case nodeWiped:
		if d.wiped = m.at; m.node == p.post {
			p.logLost = m.at
		}
	case nodeSick, nodeWell:
		p.sick[m.node] = m.kind == nodeSick
	case diskRotted:
		if d.troubled = m.at; m.node == p.post {
			p.mesh.harmPost(m.at)
		}
	case diskShortened:
		p.shortened[m.node] = never
	case diskUnwritable:
		if d.troubled = m.at; d.unwritable < 0 {
			d.unwritable = m.at
		}
	case diskWritable:
		d.unwritable = -1
	case boxUnheard:
		p.unheard[[2]int{m.box, m.other}] = true
	case boxHeard:
		delete(p.unheard, [2]int{m.box, m.other})
	}
}

// moment starts to measure the site as it now is.
func (p *player) moment() *moment {
	m := &moment{post: p.post, running: make([]bool, p.scenario.Nodes), observers: p.scenario.Observers, unwritable: p.diskTrouble().unwritable}
	for node := range m.running {
		m.running[node] = p.world.State(node) == world.Running && !p.stopped[node] && p.boxes.of[node] >= 0
		if p.scenario.Positions != nil {
			m.positions = append(m.positions, p.world.Position(node))
		}
	}
	usable := func(a, b int) bool {
		boxA, boxB := p.boxes.of[a], p.boxes.of[b]
		return m.running[a] && m.running[b] && !p.sick[a] && !p.sick[b] && (len(p.unheard) == 0 || !p.unheard[[2]int{boxA, boxB}] && !p.unheard[[2]int{boxB, boxA}])
	}
	if !p.sameReach {
		p.mesh.inReach, p.sameReach = p.pairsInReach(usable), true
	}
	for ends := range p.held {
		if pair := p.world.Pair(ends[0], ends[1]); pair.PPS > 0 && pair.Loss < 1 && usable(ends[0], ends[1]) {
			m.held = append(m.held, flow.Edge{A: ends[0], B: ends[1], Capacity: pair.PPS * (1 - pair.Loss)})
		}
	}
	m.cells, m.loss, m.delays = p.cells, p.scenario.Radio.Loss, p.world.Delays()
	inReach := p.mesh.inReach
	p.measuring.Go(func() error {
		slices.SortFunc(m.held, func(x, y flow.Edge) int { return cmp.Or(x.A-y.A, x.B-y.B) })
		m.measure(inReach, p.scenario.Radio.MaxLinks)
		m.withinCells(inReach)
		return nil
	})
	return m
}

func (p *player) pairsInReach(usable func(a, b int) bool) []flow.Edge {
	inReach := make([]flow.Edge, 0, len(p.mesh.inReach))
	for a := range p.scenario.Nodes {
		for _, pair := range p.world.Reach(a) {
			if a < pair.Peer && pair.Loss < 1 && usable(a, pair.Peer) {
				inReach = append(inReach, flow.Edge{A: a, B: pair.Peer, Capacity: pair.PPS * (1 - pair.Loss)})
			}
		}
	}
	return inReach
}
