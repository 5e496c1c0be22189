package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidecast/internal/testkit/meshtest"
)

func TestBesideASitesFolderReadPassesOnlyThatSitesRecord(t *testing.T) {
	t.Parallel()
	here := t.TempDir()
	record := func(words string) (mesh *meshtest.Mesh, stick string) {
		mesh, post := startAccepting(t, 3)
		stick = filepath.Join(t.TempDir(), "stick")
		mustRunAt(t, post, "publish", words)
		_, _, err := run(t, "export", post.Config.Dir, stick)
		noError(t, err)
		return mesh, stick
	}
	ours, ourStick := record("ours")
	theirs, theirStick := record("theirs")
	noError(t, os.Symlink(string(ours.Office), filepath.Join(here, defaultSiteFolder)))
	read := func(args ...string) (string, error) {
		cmd := program(t, append([]string{"read"}, args...)...)
		cmd.Dir = here
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	for _, path := range []string{theirStick, theirs.Nodes[0].Config.Dir} {
		if out, err := read(path); err == nil || !strings.Contains(out, "another site") {
			t.Errorf("another site's record gives %q, %v", out, err)
		}
	}
	var status struct{ Site string }
	noError(t, json.Unmarshal([]byte(mustRunAt(t, theirs.Nodes[0], "status", "--json")), &status))
	for _, args := range [][]string{{ourStick}, {ours.Nodes[0].Config.Dir}, {theirStick, "--site", status.Site}} {
		if out, err := read(args...); err != nil || !strings.Contains(out, "\tours") && !strings.Contains(out, "\ttheirs") {
			t.Errorf("%q gives %q, %v", args, out, err)
		}
	}
	here = t.TempDir()
	noError(t, os.Mkdir(filepath.Join(here, defaultSiteFolder), 0o700))
	if out, err := read(theirStick); err == nil || !strings.Contains(out, "--site") || !strings.Contains(out, "\ttheirs") {
		t.Errorf("beside a folder with no key, it gives %q, %v", out, err)
	}
	if out, err := read(theirStick, "--site", status.Site); err != nil {
		t.Errorf("with the site's name, it gives %q, %v", out, err)
	}
}
