package vfs

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
)

// Sim is a disk in memory whose faults follow from its seed. Disks share pages of equal content, so
// thousands of copies of one log cost little more than one.
type Sim struct {
	mutex     sync.Mutex
	random    *rand.Rand
	files     directory
	durable   directory // as of the last SyncDir
	pending   []entry   // what has happened to the directory since
	life      int       // counts power losses and restores, which end all open files
	copies    int64     // see RestoreCopy
	capacity  int64
	syncs     uint64
	fault     Fault
	openFault func(name string) error
	onSync    func(name string, offset int64, data []byte)
}

type directory map[string]*inode

// entry is a creation (no from), a removal (no to) or a rename.
type entry struct {
	from, to string
	file     *inode
}

func (d directory) apply(e entry) {
	if d[e.from] == e.file {
		delete(d, e.from)
	}
	if e.to != "" {
		d[e.to] = e.file
	}
}

func (d directory) names() []string { return slices.Sorted(maps.Keys(d)) }

// NewSim returns an empty disk with no limit.
func NewSim(seed uint64) *Sim {
	return &Sim{random: rand.New(rand.NewPCG(seed, 0)), files: directory{}, durable: directory{}}
}

func (s *Sim) Open(name string, create bool) (File, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.files[name] == nil {
		if !create {
			return nil, notFound("open", name)
		}
		if err := s.changeDirectory(entry{to: name, file: &inode{}}); err != nil {
			return nil, err
		}
	} else if err := s.injectOpen(name); err != nil {
		return nil, err
	}
	return &simFile{disk: s, name: name, file: s.files[name], life: s.life}, nil
}

func (s *Sim) Remove(name string) error { return s.move("remove", name, "") }

func (s *Sim) Rename(from, to string) error { return s.move("rename", from, to) }

func (s *Sim) move(verb, from, to string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.files[from] == nil {
		return notFound(verb, from)
	}
	return s.changeDirectory(entry{from, to, s.files[from]})
}

func (s *Sim) changeDirectory(e entry) error {
	name := e.to
	if name == "" {
		name = e.from
	}
	if err := s.inject(OpEntry, name); err != nil {
		return err
	}
	s.files.apply(e)
	s.pending = append(s.pending, e)
	return nil
}

func (s *Sim) List() ([]string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.files.names(), nil
}

func (s *Sim) SyncDir() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.syncs++
	if err := s.inject(OpSync, "."); err != nil {
		return err
	}
	for _, e := range s.pending {
		s.durable.apply(e)
	}
	s.pending = nil
	return nil
}

// Used is the space that files take, in whole pages. Holes take none.
func (s *Sim) Used() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.used()
}

func (s *Sim) used() (bytes int64) {
	for _, file := range s.files {
		bytes += file.pages * pageSize
	}
	return bytes
}

// Syncs counts the calls of Sync and SyncDir, for a simulator to charge time for.
func (s *Sim) Syncs() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.syncs
}

// OnSync has each write reported as a Sync makes it durable. report must not keep data or use the disk.
func (s *Sim) OnSync(report func(name string, offset int64, data []byte)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.onSync = report
}

// Synced is a live, read-only view of the disk without what has yet to be synced.
func (s *Sim) Synced() FS { return syncedView{disk: s} }

// SyncedAsWritten is Synced, without the damage that Corrupt has done. It shows what a writer has made durable,
// even to one who looks only after the damage.
func (s *Sim) SyncedAsWritten() FS { return syncedView{disk: s, asWritten: true} }

type syncedView struct {
	readOnly
	disk      *Sim
	asWritten bool
}

func (v syncedView) Open(name string, _ bool) (File, error) {
	v.disk.mutex.Lock()
	defer v.disk.mutex.Unlock()
	file := v.disk.durable[name]
	if file == nil {
		return nil, notFound("open", name)
	}
	return &simFile{disk: v.disk, name: name, file: file, life: v.disk.life, syncedOnly: true, asWritten: v.asWritten}, nil
}

func (v syncedView) List() ([]string, error) {
	v.disk.mutex.Lock()
	defer v.disk.mutex.Unlock()
	return v.disk.durable.names(), nil
}

func notFound(verb, name string) error {
	return &fs.PathError{Op: verb, Path: name, Err: fs.ErrNotExist}
}
