package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/api/client"
)

// filePoll is how often --wait asks for a file that is not there.
const filePoll = 500 * time.Millisecond

var errWrongHash = errors.New("the bytes do not match the file's SHA-256")

// fetch is one run of the command.
type fetch struct {
	cmd       *cobra.Command
	node      *client.Client
	name, out string
	wait      bool
}

func fileGet() *cobra.Command {
	f := fetch{cmd: &cobra.Command{
		Use:   "get NAME",
		Short: "Save a file, from any node",
		Long: `Save a file under its name. It appears there only once it is whole and matches its hash.
If this is stopped, run it again, and it goes on from where it was.`,
		Args: arguments(1, 1),
	}}
	f.cmd.Flags().StringVar(&f.out, "out", "", "save it at this `path` or in this folder instead; - is standard output")
	f.cmd.Flags().BoolVar(&f.wait, "wait", false, "wait for a file that has not been put yet")
	return asClientOfAll(f.cmd, func(nodes client.Nodes, args []string) error {
		if err := cmp.Or(tidecast.CheckFileName(args[0]), checkAddress(f.cmd, nodes)); err != nil {
			return err
		}
		f.node, f.name = nodes.Current(), args[0]
		f.node.Trouble = tellOfBreaks(f.cmd)
		return interruptibly(f.cmd, f.run)
	})
}

func (f *fetch) run() error {
	path := cmp.Or(f.out, ".")
	switch info, err := os.Stat(path); {
	case path == "-" || sameFile(path, os.Stdout.Name()):
		return f.stream(f.cmd.OutOrStdout())
	case err == nil && info.IsDir() || os.IsPathSeparator(path[len(path)-1]):
		path = filepath.Join(path, f.name)
	case err == nil && !info.Mode().IsRegular():
		device, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(f.stream(device), device.Close())
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	for {
		resumed, err := f.save(path)
		if !errors.Is(err, tidecast.ErrFileChanged) && (!resumed || !errors.Is(err, errWrongHash)) {
			return err
		}
		notice(f.cmd, "%v; starting again", err)
	}
}

func (f *fetch) open() (*client.FileReader, error) {
	slow := time.AfterFunc(statePatience, func() { notice(f.cmd, "the node has yet to learn of %q", f.name) })
	defer slow.Stop()
	for ; ; time.Sleep(filePoll) {
		file, err := f.node.OpenFile(f.cmd.Context(), f.name)
		if err == nil && file.Partial {
			notice(f.cmd, "some updates are lost, so this may be an old version")
		}
		if !f.wait || !errors.Is(err, tidecast.ErrNoFile) && !errors.Is(err, tidecast.ErrPartial) {
			return file, err
		}
	}
}

func (f *fetch) stream(to io.Writer) error {
	file, err := f.open()
	if err != nil {
		return err
	}
	return errors.Join(f.copyRest(to, file, sha256.New(), 0), file.Close())
}

// save also reports whether it went on from an earlier run's bytes, which a power cut may have spoilt.
func (f *fetch) save(path string) (resumed bool, err error) {
	file, err := f.open()
	if err != nil {
		return false, err
	}
	defer func() { _ = file.Close() }()
	draft, unlock, err := openDraft(path, file.SHA256)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, draft.Close(), unlock()) }()
	if old, err := os.Stat(path); err == nil {
		_ = draft.Chmod(old.Mode().Perm() | 0o600) // some sticks have no modes
	}
	sum := sha256.New()
	had, err := io.Copy(sum, draft)
	if err == nil {
		err = f.copyRest(draft, file, sum, had)
	}
	if errors.Is(err, errWrongHash) || errors.Is(err, tidecast.ErrFileChanged) {
		return had > 0, cmp.Or(os.Remove(draft.Name()), err)
	}
	if err = cmp.Or(err, draft.Sync()); err != nil {
		return false, err
	}
	return false, os.Rename(draft.Name(), path)
}

// openDraft opens the hidden file in which one version grows beside its path, and deletes those of other versions.
// It fails if another command is saving any version, since the slower would have the last word.
func openDraft(path, version string) (draft *os.File, unlock func() error, err error) {
	folder, prefix := filepath.Dir(path), fmt.Sprintf(".tidecast-%.6x-", sha256.Sum256([]byte(filepath.Base(path))))
	if draft, err = os.OpenFile(filepath.Join(folder, prefix+version), os.O_RDWR|os.O_CREATE, 0o666); err != nil {
		return nil, nil, err
	}
	errTaken := fmt.Errorf("another command is saving %s", path)
	if unlock = lockDraft(draft); unlock == nil {
		return nil, nil, errors.Join(errTaken, draft.Close())
	}
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) && entry.Name() != prefix+version && !removeIdleDraft(filepath.Join(folder, entry.Name())) {
			err = errTaken
		}
	}
	if err != nil {
		return nil, nil, errors.Join(err, draft.Close(), unlock())
	}
	return draft, unlock, nil
}

// removeIdleDraft reports whether it was idle. One that cannot be deleted only takes room.
func removeIdleDraft(path string) bool {
	draft, err := os.Open(path)
	if err != nil {
		return true
	}
	defer func() { _ = draft.Close() }()
	unlock := lockDraft(draft)
	if unlock != nil {
		_, _ = os.Remove(path), unlock()
	}
	return unlock != nil
}

// lockDraft gives nil if another command has the draft, or has moved it into place since it was opened.
func lockDraft(draft *os.File) (unlock func() error) {
	lock := flock.New(draft.Name(), flock.SetFlag(os.O_RDWR))
	locked, lockErr := lock.TryLock() // some sticks have no locks
	opened, openedErr := draft.Stat()
	named, namedErr := os.Stat(draft.Name())
	if !locked && lockErr == nil || openedErr != nil || namedErr != nil || !os.SameFile(opened, named) {
		_ = lock.Close() // nothing was written
		return nil
	}
	return lock.Close
}

// copyRest takes the hash of the file's first bytes, and checks the whole.
func (f *fetch) copyRest(to io.Writer, file *client.FileReader, sum hash.Hash, done int64) error {
	var bar progressBar
	defer bar.clear()
	stalled := time.AfterFunc(statePatience, func() { notice(f.cmd, "the node is waiting for more of %q to reach it", f.name) })
	defer stalled.Stop()
	_, err := file.Seek(done, io.SeekStart)
	for both, buffer := io.MultiWriter(to, sum), make([]byte, 256<<10); err == nil; {
		bar.show(done, file.Size)
		var n int
		if n, err = file.Read(buffer); err == nil {
			_, err = both.Write(buffer[:n])
		}
		if done += int64(n); stalled.Stop() { // once is enough
			stalled.Reset(statePatience)
		}
	}
	switch {
	case errors.As(err, new(*tidecast.HoleError)):
		return fmt.Errorf("a part of the file is lost, so put it again: %w", err)
	case !errors.Is(err, io.EOF):
		return err
	case hex.EncodeToString(sum.Sum(nil)) != file.SHA256:
		return errWrongHash
	}
	return nil
}

func sameFile(a, b string) bool {
	first, firstErr := os.Stat(a)
	second, secondErr := os.Stat(b)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}
