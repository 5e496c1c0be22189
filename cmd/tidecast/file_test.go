package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
	"tidecast/internal/testkit/porttest"
)

func TestAFileGoesFromThePostToATablet(t *testing.T) {
	t.Parallel()
	mesh, content, folder := meshtest.Start(t, 3), meshtest.Noise(1, 100_000), t.TempDir()
	post, tablet := "--node="+mesh.Nodes[0].HTTP, "--node="+mesh.Nodes[1].HTTP
	source, saved, sum := filepath.Join(t.TempDir(), "base map.bin"), filepath.Join(folder, "base map.bin"), fmt.Sprintf("%x", sha256.Sum256(content))
	if err := os.WriteFile(source, content, 0o600); err != nil {
		t.Fatal(err)
	}
	prints := func(want string, args ...string) {
		t.Helper()
		if got, _, err := run(t, args...); !strings.HasPrefix(got, want) || want == "" && got != "" || err != nil {
			t.Fatalf("%q prints %.200q, %v", args, got, err)
		}
	}
	listed := "base map.bin  100000  " + sum + "\n"
	prints(listed, "file", "put", source, post)
	prints(string(content), "file", "get", "base map.bin", "--wait", "--out=-", tablet)
	prints(listed, "file", "list", tablet)

	// A reader of lines gets none for the parts, and its cursor goes past them.
	cursor := "--cursor=" + filepath.Join(t.TempDir(), "cursor")
	prints(`{"size":100000,`, "subscribe", "--count=1", cursor, tablet)
	if place, err := os.ReadFile(strings.TrimPrefix(cursor, "--cursor=")); !bytes.HasPrefix(place, []byte("6@")) {
		t.Errorf("the cursor is %.60q, %v", place, err)
	}

	for _, left := range [][]byte{nil, content[:40_000], content, make([]byte, 40_000), make([]byte, 200_000)} {
		draft, unlock, err := openDraft(saved, sum)
		if err != nil {
			t.Fatal(err)
		}
		_, err = draft.Write(left)
		if _, _, err := run(t, "file", "get", "base map.bin", "--out", folder, tablet); err == nil {
			t.Error("two commands write one file at once")
		}
		if err := errors.Join(err, draft.Close(), unlock()); err != nil {
			t.Fatal(err)
		}
		_, remarks, err := run(t, "file", "get", "base map.bin", "--out", folder, tablet)
		got, _ := os.ReadFile(saved)
		if all, _ := os.ReadDir(folder); !bytes.Equal(got, content) || len(all) != 1 || strings.Contains(remarks, "starting again") == bytes.HasPrefix(content, left) {
			t.Errorf("from %d bytes it saves %d, and leaves %v: %s, %v", len(left), len(got), all, remarks, err)
		}
	}
	noError(t, os.Chmod(saved, 0o600))
	prints("", "file", "get", "base map.bin", "--out", folder, tablet)
	if info, err := os.Stat(saved); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("a private file was replaced by %v: %v", info, err)
	}
	prints("", "file", "remove", "base map.bin", post)
	prints("", "file", "list", post)
}

func TestWhatCannotBeAFileIsRefusedBeforeAnyNodeIsAsked(t *testing.T) {
	t.Parallel()
	huge := filepath.Join(t.TempDir(), "huge")
	if err := errors.Join(os.WriteFile(huge, nil, 0o600), os.Truncate(huge, tidecast.MaxFile+1)); err != nil {
		t.Fatal(err)
	}
	for want, args := range map[string][]string{"limit of 4 GiB": {"put", huge}, "is a folder": {"put", t.TempDir()}, "slash": {"get", "../up"}} {
		if _, _, err := run(t, append([]string{"file", "--node=" + porttest.Reserve(t)}, args...)...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", args, err)
		}
	}
}

func TestADraftThatAnotherCommandHasMovedIntoPlaceIsNotTakenUp(t *testing.T) {
	path := filepath.Join(t.TempDir(), "plan")
	first, unlock, err := openDraft(path, "version")
	noError(t, err)
	second, err := os.Open(first.Name())
	noError(t, err, os.Rename(first.Name(), path), first.Close(), unlock())
	defer func() { _ = second.Close() }()
	if lockDraft(second) != nil {
		t.Error("the saved file was taken for a draft")
	}
	if left, err := os.ReadDir(filepath.Dir(path)); len(left) != 1 {
		t.Errorf("the folder holds %v: %v", left, err)
	}
}

func TestADraftOfAnotherVersionIsDeletedOnlyOnceNobodySavesIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "plan")
	first, unlockFirst, err := openDraft(path, "one")
	noError(t, err)
	for _, inUse := range []bool{true, false} {
		if other, unlock, err := openDraft(path, "other"); (err != nil) != inUse {
			t.Fatalf("in use: %t, and another version's save gave %v", inUse, err)
		} else if err == nil {
			noError(t, other.Close(), unlock())
		}
		if _, err := os.Stat(first.Name()); (err == nil) != inUse {
			t.Errorf("in use: %t, and its draft: %v", inUse, err)
		}
		noError(t, unlockFirst())
	}
	noError(t, first.Close())
}
