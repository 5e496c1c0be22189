package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/files"
)

// MaxFile is the largest file in bytes.
const MaxFile = files.MaxSize

var (
	// ErrNoFile says that the site has no file of that name, as far as this node knows.
	ErrNoFile = errors.New("the site has no such file")
	// ErrPartial says that the node knows of no such file, or of none at all, but lacks updates that may have put it.
	ErrPartial = errors.New("the state is partial: this node lacks some updates, so it cannot tell which files the site has")
	// ErrFileChanged says that the version of a file which was being read is no longer to be had. Open the file again.
	ErrFileChanged = errors.New("the file was replaced or removed while it was being read")
)

// File is one version of a file that the post has put.
type File struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	// SHA256 is in hex, as sha256sum prints it.
	SHA256 string `json:"sha256"`
	// Cursor and Time are those of the update that made it the file of that name. PutFile gives no Time.
	Cursor Cursor    `json:"cursor"`
	Time   time.Time `json:"time,omitzero"`
	// Partial says that some updates are lost, which may have replaced or removed it.
	Partial bool `json:"partial,omitzero"`
}

// CheckFileName says why no file can have that name.
func CheckFileName(name string) error { return files.CheckName(name) }

// fileOf reports false for a value that no honest post writes.
func fileOf(value Update, partial bool) (File, bool) {
	name := strings.TrimPrefix(value.Subject, files.Prefix)
	m, err := files.ParseManifest(value.Body)
	return File{name, m.Size, m.SHA256, value.Cursor, value.Time.UTC(), partial}, err == nil && CheckFileName(name) == nil
}

func (n *Node) Files(ctx context.Context) ([]File, error) {
	state, err := n.State(ctx, files.Prefix)
	all := []File{}
	for _, value := range state.Values {
		if file, sound := fileOf(value, state.Partial); sound {
			all = append(all, file)
		}
	}
	if len(all) == 0 && state.Partial {
		return all, ErrPartial
	}
	return all, err
}

func (n *Node) findFile(ctx context.Context, name string) (File, Update, error) {
	if err := CheckFileName(name); err != nil {
		return File{}, Update{}, err
	}
	state, err := n.State(ctx, files.Prefix+name)
	if err != nil {
		return File{}, Update{}, err
	}
	if len(state.Values) > 0 {
		if file, sound := fileOf(state.Values[0], state.Partial); sound && file.Name == name {
			return file, state.Values[0], nil
		}
	}
	if state.Partial {
		return File{}, Update{}, ErrPartial
	}
	return File{}, Update{}, fmt.Errorf("%w: %q", ErrNoFile, name)
}

func (n *Node) RemoveFile(ctx context.Context, name string) (Outcome, error) {
	return n.RemoveFileOnce(ctx, "", name)
}

func (n *Node) RemoveFileOnce(ctx context.Context, key, name string) (Outcome, error) {
	var leads, confirmed bool
	n.turn(func(now time.Duration) { leads, confirmed = n.core.Ledger().Leads(), n.core.Ledger().Confirmed(now) })
	err := CheckFileName(name)
	if leads { // any other node may be behind, and says below that it is not the post
		_, _, err = n.findFile(ctx, name)
	}
	if errors.Is(err, ErrNoFile) && !confirmed {
		unsure := Outcome{Verdict: Refused, Untaken: true, RetryAfter: time.Second, Reason: "this post has no such file, but too few nodes confirm that it is still the post"}
		return unsure, &PublishError{unsure}
	} else if err != nil {
		return refusal(err), err
	}
	removal, _ := packet.Label{Subject: files.Prefix + name, Removes: true}.Prefix(nil) // a name is short enough
	// The name is a part of it, so that a key which is used twice by mistake loses nothing.
	publisher := Publisher{Name: fmt.Sprintf("%x", publisherID("removal/"+name+"/"+cmp.Or(key, rand.Text()))), New: key == "", Labelled: true}
	outcomes, err := n.publishChecked(ctx, publisher, [][]byte{removal})
	return outcomes[0], err
}
