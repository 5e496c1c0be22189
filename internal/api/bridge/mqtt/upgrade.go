package mqtt

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast/internal/api/bridge"
	"tidecast/internal/base/vfs"
)

// This file converts what earlier releases have left in a folder. The second kept nothing there, the third a database for each session, and the later ones a
// record beside spools that are read as they are. The session's file is written last, and only then is the old one removed. So a conversion that is cut short is done again.

const (
	recordSuffix = ".notes"
	// mostOldFilters bounds the search among a session's filters for those that the third release named it after, and mostTagged that for its urgent ones.
	mostOldFilters, mostTagged = 14, 8
)

type oldTopics struct{ Ordinary, Urgent []string }

func (t oldTopics) all() []string { return sortedSet(slices.Concat(t.Urgent, t.Ordinary)) }

type oldStage struct {
	Session string
	Topics  oldTopics
}

// oldPlaces lists subscriptions so that a reading belongs to the first that matches.
func oldPlaces(stages ...oldStage) (list []place) {
	for _, s := range stages {
		list = slices.Concat(list, ranked(s.Session+urgentSuffix, s.Topics.Urgent), ranked(s.Session, s.Topics.Ordinary))
	}
	return list
}

func oldID(filter string, yields []string, more string) int {
	return evenID(xxhash.Sum64String(fmt.Sprintf("%q%q%s", filter, yields, more)))
}

// oldRecord is what the fourth to the sixth release remembered of a session.
type oldRecord struct {
	Session, Login, Place, Holder string
	Named                         bool
	Format                        int
	Topics                        oldTopics `json:"-"`
	// Before has the stages of a change of topics that had not ended.
	Before []oldStage
	// Switches are the latest changes in which topics passed between subscriptions, and Tries the numbers from which their identifiers follow.
	Switches []struct {
		From  []oldStage
		To    oldStage
		Tries []uint64
		Won   uint64
		Over  bool
	}
	Past []struct {
		Filter, Cession string
		Yields          []string
	}
	// The rest is the fourth release's, which began a new session with each change, and ceded the old one's topics.
	Asked, Subscribed *oldTopics
	Ceded             []string
}

func readOldRecord(b *bridge.Bridge, name string) (r oldRecord, err error) {
	var fourth struct{ Topics []string }
	var later struct{ Topics oldTopics }
	if err = readRecord(b, name, &r); r.Format == 0 {
		err = cmp.Or(err, readRecord(b, name, &fourth))
		r.Topics = *cmp.Or(r.Subscribed, r.Asked, &oldTopics{Ordinary: fourth.Topics})
	} else {
		err = cmp.Or(err, readRecord(b, name, &later))
		r.Topics = later.Topics
	}
	return r, err
}

func queuesOf(name string) []string { return []string{name + urgentSuffix, name} }

// session gives each topic the owner that it had, and each old identifier its meaning.
func (r oldRecord) session(topics []string) session {
	site, broker, _ := strings.Cut(r.Place, " ")
	s := session{Site: site, Broker: broker, Name: r.Session, IsNamed: r.Named, Login: r.Login, Holder: r.Holder, MayHaveStrays: true, GaveNoSubjects: r.Format == 0}
	var owners []place
	if last := len(r.Switches) - 1; last >= 0 && !r.Switches[last].Over && r.Switches[last].Won == 0 {
		owners = oldPlaces(r.Switches[last].From...)
	}
	s.Plan = plan{Topics: r.Topics.all()}.with(plan{}.with(append(owners, oldPlaces(oldStage{r.Session, r.Topics})...)).Routes)
	s.takeOn(r, topics)
	for _, queue := range s.Queues {
		if filtersIn(s.Plan.Filters, queue) != nil && (r.Asked == nil || r.Subscribed != nil) {
			s.Used = append(s.Used, queue)
		}
	}
	return s
}

// takeOn has the session read an old one's queues and spools.
func (s *session) takeOn(r oldRecord, topics []string) {
	names := []string{r.Session}
	for _, stage := range r.Before {
		names = append(names, stage.Session)
	}
	for _, name := range names {
		if group := groupOf(s.Site, s.Broker, name); !slices.Contains(s.Groups, group) {
			s.Groups, s.Queues = append(s.Groups, group), append(s.Queues, queuesOf(name)...)
		}
	}
	for _, past := range r.Past {
		m := meaning{ID: oldID(past.Filter, past.Yields, past.Cession), Only: []string{past.Filter}}
		if past.Cession != "" {
			m.Only = topics
		}
		for _, queue := range s.Queues {
			m.place = place{queue, past.Filter}
			m.Routes = append(placed("", past.Yields), m.place)
			s.learn(m)
		}
	}
	for _, change := range r.Switches {
		for _, try := range change.Tries {
			if try == change.Won { // whose first round is left unknown, since its copies were judged one by one
				s.learnTry(try, oldPlaces(append([]oldStage{change.To}, change.From...)...), 2, 3)
			} else {
				s.learnTry(try, oldPlaces(append(slices.Clip(change.From), change.To)...), 1, 2, 3)
			}
		}
	}
}

// learnTry leaves unknown a filter that may have hidden the one to which it yields: see byRank.
func (s *session) learnTry(try uint64, owners []place, rounds ...uint64) {
	var list []meaning
	for _, f := range owners {
		m := meaning{place: f, Only: []string{f.Filter}}
		for _, above := range keeping(owners[:slices.Index(owners, f)], func(above place) bool { return matches(above.Filter, f.Filter) }) {
			if m.Routes = append(m.Routes, place{Filter: above.Filter}); above.Queue == f.Queue && byRank(f.Filter, above.Filter) < 0 {
				m.Only = nil
			}
		}
		for i := 0; i < len(rounds) && m.Only != nil; i++ {
			id, _ := binary.Append(nil, binary.BigEndian, []uint64{try, rounds[i], uint64(oldID(f.Filter, nil, f.Queue))}) // numbers always encode
			list = append(list, meaning{f, evenID(xxhash.Sum64(id)), m.Only, append(slices.Clip(m.Routes), f)})
		}
	}
	s.learn(list...)
}

// learnTags is for the third release's identifiers, each of which is a hash of all its urgent topics.
func (s *session) learnTags(urgent, known []string) {
	for _, some := range append(slices.Collect(subsets(known, mostTagged)), urgent) {
		hash := sha256.Sum256(fmt.Appendf(nil, "%q", some))
		for _, queue := range queuesOf(s.Name) {
			if queue != s.Name && !slices.Equal(some, urgent) {
				continue // that release left an urgent session behind when its topics changed, with copies of what it has published since
			}
			everything := sortedSet(append([]string{"#"}, known...)) // which leaves out the topics that begin with $
			s.learn(meaning{place{Queue: queue}, int(binary.BigEndian.Uint32(hash[:])>>4 | 1), everything, append(placed(s.Name+urgentSuffix, some), placed(s.Name, everything)...)})
		}
	}
}

// subsets yields the whole list first, and the others only if it is short enough.
func subsets(list []string, longest int) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		for chosen := 0; chosen == 0 || len(list) <= longest && chosen < 1<<len(list); chosen++ {
			var some []string
			for i, item := range list {
				if chosen>>i&1 == 0 {
					some = append(some, item)
				}
			}
			if !yield(some) {
				return
			}
		}
	}
}

// convertFolder converts all of a site's sessions that no earlier release is using. It fails with errHeldHere if one that may be this bridge's is in use.
func convertFolder(b *bridge.Bridge, site string, address brokerAddress, o Options) (failure error) {
	if convertDatabases(b, site, address, o); b.HasOld(groupOf(site, address.name(), cmp.Or(o.Session, defaultName(site, o)))) {
		return errHeldHere
	}
	names, _ := b.Disk.List() // the outbox tells of a failure
	var records []oldRecord
	for _, name := range keeping(names, func(name string) bool { return strings.HasSuffix(name, recordSuffix) }) {
		if r, err := readOldRecord(b, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			b.Say("cannot read %s (%v): if its topics have ever changed, name its session with --session", b.PathOf(name), err)
		} else if err == nil && strings.HasPrefix(r.Place, site) {
			records = append(records, r)
		}
	}
	// A session that another was draining goes with that.
	follows := func(r, other oldRecord) bool {
		return other.Place == r.Place && other.Session != r.Session && len(r.Ceded) == 0 &&
			(len(other.Ceded) > 0 && overlaps(other.Topics.all(), r.Topics.all()) || slices.ContainsFunc(r.Before, func(s oldStage) bool { return s.Session == other.Session }))
	}
	for _, r := range records {
		if slices.ContainsFunc(records, func(later oldRecord) bool { return follows(later, r) && !follows(r, later) }) {
			continue
		}
		s := r.session(o.all())
		for _, other := range keeping(records, func(other oldRecord) bool { return follows(r, other) }) {
			if s.takeOn(other, o.all()); len(other.Ceded) > 0 {
				s.Plan = s.Plan.with(keeping(oldPlaces(oldStage{other.Session, other.Topics}), func(f place) bool { return slices.Contains(other.Ceded, f.Filter) }))
			}
		}
		var filters []string
		for _, m := range s.Meanings {
			filters = append(filters, m.Filter)
		}
		s.learnTags(r.Topics.Urgent, sortedSet(filters))
		if err := s.replaceOld(b); errors.Is(err, vfs.ErrInUse) && (r.Session == o.Session || o.Session == "" && overlaps(r.Topics.all(), o.all())) {
			failure = errHeldHere
		} else if err != nil && !errors.Is(err, vfs.ErrInUse) {
			return fmt.Errorf("cannot convert what an earlier release has left in %s: %w", b.StateDir, err)
		}
	}
	return failure
}

// replaceOld takes the place of the old files, and keeps earlier releases from the session: they would take its identifiers for unknown ones, and repeat readings.
func (s *session) replaceOld(b *bridge.Bridge) error {
	lock, err := b.Disk.Lock(s.file() + bridge.LockSuffix)
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }() // nothing was written to it
	if readRecord(b, s.file(), s) != nil {
		if err := s.saveConverted(b); err != nil {
			return err
		}
	}
	// Its own record goes last, or the others would be taken for sessions of their own.
	for _, group := range slices.Backward(s.Groups) {
		_ = b.Disk.Remove(group + ".heads") // most have none
		if err := b.Disk.Remove(group + recordSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return b.Disk.SyncDir()
}

func (s *session) saveConverted(b *bridge.Bridge) error {
	for _, group := range s.Groups {
		if err := barOld(b, group); err != nil {
			return err
		}
	}
	// The old release vouches for the deliveries in its spools, as a bookmark does.
	var bookmarks []*bridge.Message
	for i, queue := range s.Queues {
		bookmarks = append(bookmarks, newBookmark(bridge.Delivery{Session: queue, Counts: true, IsWhole: true}))
		bookmarks[i].ID = uint64(i + 1)
	}
	if err := b.WriteConverted(s.Groups[0], "bookmarks", s.Site, bookmarks); err != nil {
		return err
	} else if err := b.ReplaceFile(s.Groups[0]+wholeSuffix, nil); err != nil {
		return err
	}
	return s.saveIn(b)
}

// barOld puts a folder where the fourth to the sixth release need a lock, and so makes them stop. The third has a bar of its own.
func barOld(b *bridge.Bridge, group string) error {
	name := group + bridge.LockSuffix
	b.BarOld(group)
	if found, err := os.Stat(b.PathOf(name)); err == nil && found.IsDir() {
		return nil
	}
	lock, err := b.Disk.Lock(name)
	if err != nil {
		return err
	}
	_ = b.Disk.Remove(name) // or else the next call fails
	return errors.Join(os.Mkdir(b.PathOf(name), 0o700), lock.Close())
}

// convertDatabases takes the third release's that has this bridge's session, and any other at that site and broker that was named after its topics.
func convertDatabases(b *bridge.Bridge, site string, address brokerAddress, o Options) {
	b.ConvertOld(func(name string, old *bridge.OldSpool) error {
		filters := sortedSet(old.Filters)
		r := oldRecord{Place: site + " " + address.name(), Session: cmp.Or(o.Session, defaultName(site, o)), Named: o.Session != "", Holder: old.Holder}
		r.Topics = oldTopics{keeping(filters, func(f string) bool { return !slices.Contains(o.UrgentTopics, f) }), keeping(o.UrgentTopics, func(f string) bool { return slices.Contains(filters, f) })}
		for some := range subsets(filters, mostOldFilters) {
			if session := defaultName(site, Options{Topics: some}); groupOf(site, address.name(), session)+bridge.OldSuffix == name {
				r.Session, r.Named = session, false
			}
		}
		s := r.session(o.all())
		if s.Groups[0]+bridge.OldSuffix != name {
			return bridge.ErrOthersSpool
		}
		s.learnTags(o.UrgentTopics, filters)
		for _, m := range keeping(old.Messages, func(m *bridge.Message) bool { return m.Delivery != bridge.Delivery{} }) {
			if m.Delivery.Session, m.Delivery.QoS = s.Name, 1; old.Urgent[m] {
				m.Delivery.Session += urgentSuffix
			}
		}
		if err := b.WriteConverted(s.Groups[0], name, site, old.Messages); err != nil {
			return err
		}
		return s.replaceOld(b)
	}, "mqtt-")
}

// oldTrailer is that of an offer which an earlier release has saved with a mark. A post that has had it knows it only by the same label.
func oldTrailer(envelope []byte) int {
	const cameAgain = 1 << 63
	if _, mark := bridge.WithoutMark(envelope); mark != 0 && mark&^cameAgain>>32 != 1 { // an equal reading could have a mark of that kind too
		return len("}")
	}
	return 0
}

// oldFileSuffix ends the name under which an earlier release has kept a message that it had yet to put as a file.
const oldFileSuffix = ".put"

// convertFiles gives those their records, the oldest first. Their names do not tell their topics exactly, so they share one line.
func (r *reader) convertFiles() {
	savedAt := func(name string) (at time.Time) {
		if info, err := os.Stat(r.PathOf(name)); err == nil {
			at = info.ModTime()
		}
		return at
	}
	names := r.filesEnding(oldFileSuffix)
	slices.SortStableFunc(names, func(a, b string) int { return savedAt(a).Compare(savedAt(b)) })
	for _, saved := range names {
		payload, err := vfs.ReadFile(r.Disk, saved, largestFile)
		if err == nil {
			r.Add(&bridge.Message{Body: rawEnvelope("", payload), File: strings.TrimSuffix(strings.TrimPrefix(saved, r.group+"-"), oldFileSuffix)})
			err = r.Save()
		}
		if err != nil {
			r.Say("cannot convert %s, which the next start tries again: %v", r.PathOf(saved), err)
		} else {
			_, _ = r.Disk.Remove(saved), r.Disk.SyncDir() // or else it is put again
		}
	}
}
