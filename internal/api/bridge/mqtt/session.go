package mqtt

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"

	"tidecast/internal/api/bridge"
	"tidecast/internal/base/vfs"
)

const (
	sessionFormat = 3
	sessionSuffix = ".session"
	urgentSuffix  = "-urgent"
	// mostMeanings bounds those that are kept. A copy with an older identifier is published, marked.
	mostMeanings = 20 * maxTopics
)

// session is all that the folder keeps beside the spools. The folder owns it, whatever the topics.
type session struct {
	Format int    `json:"format"`
	Site   string `json:"site"`
	Name   string `json:"name"`
	// IsNamed says that --session gave the name.
	IsNamed bool   `json:"named,omitzero"`
	Broker  string `json:"broker"`
	Login   string `json:"login,omitzero"`
	// Holder names this folder to the post.
	Holder string `json:"holder"`
	// Groups name its spools. The first names this file too, and the spools that are written.
	Groups []string `json:"groups"`
	// Queues are the client ids that the broker may have, and Used those that it has been seen to keep.
	Queues []string `json:"queues"`
	Used   []string `json:"used,omitzero"`
	// GaveNoSubjects says that the third or fourth release had it last, so nothing would show that its spare's bridge has had it since.
	GaveNoSubjects bool `json:"no_subjects,omitzero"`
	// ReadsFiles is dropped by an earlier release, which leaves the spools of files alone.
	ReadsFiles bool `json:"reads_files,omitzero"`
	// HasOneQueue says that the broker names its clients itself, so that a second connection would end the first.
	HasOneQueue bool `json:"one_queue,omitzero"`
	// LacksIDs says that it has no subscription identifiers.
	LacksIDs bool `json:"no_ids,omitzero"`

	Plan plan `json:"plan"`
	// Ungranted are filters of the plan that may never have been in force, and Ending are others that may still be.
	Ungranted []place `json:"ungranted,omitzero"`
	Ending    []place `json:"ending,omitempty"`
	// MayHaveStrays says that there may be yet others.
	MayHaveStrays bool      `json:"may_have_strays,omitzero"`
	Meanings      []meaning `json:"meanings"`

	index map[identifier]meaning
	// lastSaved is the file's content, as far as is known.
	lastSaved string
}

type identifier struct {
	queue string
	id    int
}

// meaningOf checks the filter too, since identifiers are hashes.
func (s *session) meaningOf(queue string, id int, topic string) (meaning, bool) {
	if s.index == nil {
		s.index = map[identifier]meaning{}
		for _, m := range s.Meanings {
			s.index[identifier{m.Queue, m.ID}] = m
		}
	}
	if m, ok := s.index[identifier{queue, id}]; ok && (m.Filter == "" || matches(m.Filter, topic)) {
		return m, true
	}
	return meaning{}, false
}

func (s *session) learn(list ...meaning) {
	all := append(keeping(s.Meanings, func(old meaning) bool {
		return !slices.ContainsFunc(list, func(m meaning) bool { return m.ID == old.ID && m.Queue == old.Queue })
	}), list...)
	s.Meanings, s.index = all[max(len(all)-mostMeanings, 0):], nil
}

// places gives each topic the queue that is wanted for it. A broker sends a client's messages in order, so urgent topics have one of their own.
func (s *session) places(o Options) []place {
	list := append(ranked(s.Name+urgentSuffix, o.UrgentTopics), ranked(s.Name, o.Topics)...)
	if s.HasOneQueue {
		list = ranked(s.Name, o.all())
	}
	if s.LacksIDs {
		list = apart(list)
	}
	return plan{}.with(list).Routes
}

// aimAt adds to the plan what the wanted places need.
func (s *session) aimAt(wanted []place) error {
	if s.HasOneQueue && !slices.Equal(s.Queues, []string{s.Name}) {
		s.Plan, s.Queues = s.Plan.without(func(f place) bool { return f.Queue != s.Name }), []string{s.Name}
	}
	next, err := s.Plan.next(wanted, !s.LacksIDs)
	if err != nil {
		return err
	}
	isIn := func(p plan, is bool) func(place) bool {
		return func(f place) bool { return slices.Contains(p.Filters, f) == is }
	}
	s.Ungranted = append(keeping(s.Ungranted, isIn(next, true)), keeping(next.Filters, isIn(s.Plan, false))...)
	s.Ending, s.Plan = keeping(slices.Concat(s.Ending, s.Plan.Filters), isIn(next, false)), next
	queues := slices.Clone(s.Queues)
	for _, f := range next.Filters {
		queues = append(queues, f.Queue)
	}
	s.Queues = sortedSet(queues)
	return nil
}

func (s *session) file() string { return s.Groups[0] + sessionSuffix }

func (s *session) saveIn(b *bridge.Bridge) error {
	s.Format = sessionFormat
	content, _ := json.Marshal(s) // this type always encodes
	if string(content) == s.lastSaved {
		return nil
	}
	s.lastSaved = ""
	if err := b.ReplaceFile(s.file(), bridge.AppendRecord(nil, s.file(), content)); err != nil {
		return err
	}
	s.lastSaved = string(content)
	return nil
}

// readRecord reads a file that has one, as JSON.
func readRecord(b *bridge.Bridge, name string, into ...any) error {
	data, err := vfs.ReadFile(b.Disk, name, math.MaxInt32)
	content, _ := bridge.FirstRecord(name, data)
	if content == nil {
		return cmp.Or(err, bridge.ErrDamaged)
	}
	for _, value := range into {
		if err := json.Unmarshal(content, value); err != nil {
			return err
		}
	}
	return nil
}

// readSessions gives the folder's sessions at a site.
func readSessions(b *bridge.Bridge, site string) (all []session, _ error) {
	names, _ := b.Disk.List() // the outbox tells of a failure
	for _, name := range keeping(names, func(name string) bool { return strings.HasSuffix(name, sessionSuffix) }) {
		var format struct{ Format int }
		var s session
		switch err := readRecord(b, name, &format, &s); {
		case format.Format > sessionFormat:
			return nil, fmt.Errorf("%s was written by a later release; run that, or name another folder with --state", b.PathOf(name))
		case err != nil || len(s.Groups) == 0:
			b.Say("cannot read %s (%v): if its topics have ever changed, name its session with --session", b.PathOf(name), cmp.Or(err, bridge.ErrDamaged))
		case s.Site == site:
			all = append(all, s)
		}
	}
	return all, nil
}

// sitesInFolder leaves any trouble for readSessions to tell of.
func sitesInFolder(b *bridge.Bridge) (sites []string) {
	names, _ := b.Disk.List()
	for _, name := range names {
		if s := new(session); strings.HasSuffix(name, sessionSuffix) && readRecord(b, name, s) == nil {
			sites = append(sites, s.Site)
		}
	}
	return sortedSet(sites)
}

var spoolName = regexp.MustCompile(`^(mqtt-\w+)-\d+-.*\.spool$`)

// ownerlessGroups names the spools that no session's file accounts for: those of one that is lost or damaged, and
// those in which earlier releases had the readings at QoS 0. Nobody else may have what waits there.
func ownerlessGroups(b *bridge.Bridge) (groups []string) {
	names, _ := b.Disk.List() // the outbox tells of a failure
	var owned []string
	for _, name := range names {
		var s session
		if found := spoolName.FindStringSubmatch(name); found != nil {
			groups = append(groups, found[1])
		} else if group, isOld := strings.CutSuffix(name, recordSuffix); isOld && readRecord(b, name) == nil {
			owned = append(owned, group)
		} else if strings.HasSuffix(name, sessionSuffix) && readRecord(b, name, &s) == nil {
			owned = append(owned, s.Groups...)
		}
	}
	return keeping(sortedSet(groups), func(group string) bool { return !slices.Contains(owned, group) })
}

func shortHash(size int, format string, args ...any) string {
	hash := sha256.Sum256(fmt.Appendf(nil, format, args...))
	return fmt.Sprintf("%x", hash[:size])
}

// defaultName follows from the first topics, so that a bridge whose folder is lost finds its session again.
func defaultName(site string, o Options) string {
	if len(o.Topics) == 0 {
		o.Topics = o.UrgentTopics
	}
	return "tidecast" + shortHash(7, "%v %q", site, o.Topics)
}

// groupOf names a session's files. Two brokers may each have a session of one name.
func groupOf(site, broker, name string) string {
	return "mqtt-" + shortHash(8, "%s %s %q", site, broker, name)
}

// isFor reports that a saved session is certainly this start's: it has the name, or neither has one and they share a topic, or no topic would end.
func (s *session) isFor(start *session, topics []string) bool {
	endsNone := !slices.ContainsFunc(s.Plan.Topics, func(topic string) bool { return !coveredByAny(topics, topic) })
	switch {
	case start.IsNamed && s.Name == start.Name:
		return true
	case s.IsNamed:
		return false
	case len(topics) == 0 || len(s.Plan.Topics) == 0:
		return !start.IsNamed && s.Broker == start.Broker
	}
	return endsNone || !start.IsNamed && s.hasLoginOf(start) && overlaps(s.Plan.Topics, topics)
}

// hasLoginOf matters since a broker deletes from a session what the user who opens it may not read.
func (s *session) hasLoginOf(start *session) bool { return s.Login == start.Login || s.Login == "" }

// mayBeFor is for a session that is not certainly the start's. Only a new name and other topics show a second bridge.
func (s *session) mayBeFor(start *session, topics []string) bool {
	return s.hasLoginOf(start) && (!start.IsNamed && s.Broker == start.Broker || !s.IsNamed && overlaps(s.Plan.Topics, topics))
}

// likeness ranks the sessions that are for a start.
func (s *session) likeness(start *session, topics []string) (score int) {
	for _, holds := range []bool{start.IsNamed && s.Name == start.Name, s.Broker == start.Broker, slices.Equal(s.Plan.Topics, topics), overlaps(s.Plan.Topics, topics)} {
		if score *= 2; holds {
			score++
		}
	}
	return score
}

func (s *session) isStopped(b *bridge.Bridge) bool {
	lock, err := b.Disk.Lock(s.file() + bridge.LockSuffix)
	return err == nil && lock.Close() == nil
}

// tellOfOthers counts the folder's other sessions, and names those that no bridge is reading.
func tellOfOthers(b *bridge.Bridge, own session) int {
	saved, _ := readSessions(b, own.Site) // it has just been read
	others := keeping(saved, func(other session) bool { return other.file() != own.file() })
	for _, other := range keeping(others, func(other session) bool { return other.isStopped(b) }) {
		b.Notice(fmt.Sprintf("session %s, on %q, is left for the bridge that has those topics. To publish what waits for it and end it, run the bridge once with --end-session --session %[1]s, and its --broker",
			other.Name, other.Plan.Topics))
	}
	return len(keeping(others, func(other session) bool { return other.Broker == own.Broker }))
}

var errNoSession = errors.New("this folder has no session at that broker; name one with --session")

// openSession takes the folder's session that is certainly this bridge's, or a new one if certainly none is, and otherwise refuses: either
// guess would lose readings. It keeps the session from this machine's other bridges until the lock is closed.
func openSession(b *bridge.Bridge, site, broker string, o Options) (_ session, lock io.Closer, _ error) {
	saved, err := readSessions(b, site)
	if err != nil {
		return session{}, nil, err
	}
	s := session{Site: site, Broker: broker, Name: cmp.Or(o.Session, defaultName(site, o)), IsNamed: o.Session != "", Login: shortHash(8, "%s", o.User), Holder: rand.Text()}
	slices.SortStableFunc(saved, func(a, b session) int { return cmp.Compare(b.likeness(&s, o.all()), a.likeness(&s, o.all())) })
	for _, old := range keeping(saved, func(old session) bool { return old.isFor(&s, o.all()) }) {
		lock, err := b.Disk.Lock(old.file() + bridge.LockSuffix)
		if !errors.Is(err, vfs.ErrInUse) {
			old.HasOneQueue = old.HasOneQueue && old.Broker == s.Broker && old.Login == s.Login
			old.Name, old.IsNamed, old.Broker, old.Login = cmp.Or(o.Session, old.Name), s.IsNamed, s.Broker, s.Login
			old.Queues = append(old.Queues, queuesOf(old.Name)...) // a run whose disk failed may have used either
			return old, lock, err
		} else if old.Broker == broker && (old.Name == o.Session || !s.IsNamed && (o.EndsSession || overlaps(old.Plan.Topics, o.all()))) {
			return old, nil, errHeldHere
		}
	}
	if o.EndsSession && !s.IsNamed {
		return s, nil, errNoSession
	}
	for _, old := range keeping(saved, func(old session) bool { return !o.EndsSession && old.mayBeFor(&s, o.all()) }) {
		if old.isStopped(b) {
			return s, nil, fmt.Errorf("this folder has session %s, on %q, and these flags do not show whether they are for that one. "+
				"To go on with it, and end the topics that they lack, give --session %[1]s. To run a second bridge, give this one a new --session and another --state", old.Name, old.Plan.Topics)
		}
	}
	for !s.IsNamed && slices.ContainsFunc(saved, func(old session) bool {
		return (old.Name == s.Name || slices.Contains(old.Queues, s.Name)) && old.Broker == broker
	}) {
		s.Name = defaultName(s.Name, o)
	}
	// A lost folder may have left readings in either queue.
	s.Queues, s.Groups = queuesOf(s.Name), []string{groupOf(site, broker, s.Name)}
	for slices.ContainsFunc(saved, func(old session) bool { return old.Groups[0] == s.Groups[0] }) {
		s.Groups[0] = groupOf(site, broker, s.Groups[0])
	}
	if lock, err = b.Disk.Lock(s.file() + bridge.LockSuffix); errors.Is(err, vfs.ErrInUse) {
		err = errHeldHere
	}
	return s, lock, err
}
