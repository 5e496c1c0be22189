package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/files"
)

const (
	// mostUploads bounds their memory, which is a window each.
	mostUploads = 8
	// uploadPatience is how long a put outlasts a post that takes nothing at all.
	uploadPatience = 10 * time.Second
	// A file must leave streamRoom of the post's disk, and takes logGrowth times its size there.
	streamRoom, logGrowth = 256 << 20, 1.15
)

var (
	// ErrFileTooLarge refuses a file that is over MaxFile.
	ErrFileTooLarge = fmt.Errorf("the file is over the limit of %d GiB", MaxFile>>30)
	// ErrNoRoomForFile refuses one that would fill the post's disk, and so stop the stream.
	ErrNoRoomForFile = errors.New("the post's disk has no room for the file")
)

// Upload is a file to put.
type Upload struct {
	Name    string
	Content io.Reader
	// Size, unless 0, has a file that is too large refused at once.
	Size int64
	// SHA256, unless empty, refuses any other content. It is in hex.
	SHA256 string
	// Key, unless empty, makes a retry safe: the same key, name and content are put once, and so never replace a later version.
	Key string
	// New is as in Publisher.
	New bool
	// Progress, if set, hears how many bytes the post has accepted: whenever that grows, and otherwise each second.
	Progress func(accepted int64)
}

// Check says why the upload would be refused, as far as that shows without its content.
func (u Upload) Check() error {
	if sum, err := hex.DecodeString(u.SHA256); err != nil || len(sum) != 0 && len(sum) != sha256.Size {
		return fmt.Errorf("a SHA-256 is 64 hex digits, not %.70q", u.SHA256)
	}
	if u.Size > MaxFile {
		return fmt.Errorf("%w: it has %d bytes", ErrFileTooLarge, u.Size)
	}
	return CheckFileName(u.Name)
}

func (n *Node) PutFile(ctx context.Context, upload Upload) (File, error) {
	if err := upload.Check(); err != nil {
		return File{}, err
	}
	p := &putting{Upload: upload, node: n, sum: sha256.New()}
	p.put = files.Put{Name: upload.Name, ID: publisherID(rand.Text()), Key: cmp.Or(upload.Key, rand.Text()), New: upload.New || upload.Key == "", Answered: p.answered.fire}
	if err := n.look(p.begin); err != nil {
		return File{}, &PublishError{Outcome{Verdict: Refused, Reason: err.Error(), RetryAfter: time.Second}}
	}
	defer n.turn(p.end)
	for !p.seen.Done {
		if err := p.advance(ctx); err != nil {
			return File{}, err
		}
	}
	if outcome := outcomeOf(p.seen.Outcome); outcome.Verdict != Accepted {
		return File{}, &PublishError{outcome}
	}
	return File{Name: p.Name, Size: p.read, SHA256: hex.EncodeToString(p.sum.Sum(nil)), Cursor: Cursor(p.seen.Outcome.Cursor)}, nil
}

// putting carries an upload's parts to the node's loop.
type putting struct {
	Upload
	node *Node
	sum  hash.Hash
	read int64
	// These two belong to the loop.
	put      files.Put
	answered signal

	seen    files.Progress // after the last turn
	hasRoom bool           // for another part, as of then
	goingAt time.Duration  // when the post last had no objection
}

func (p *putting) begin(now time.Duration) error {
	if len(p.node.uploads) == mostUploads {
		return fmt.Errorf("the post takes at most %d files at once", mostUploads)
	}
	p.node.uploads, p.goingAt = append(p.node.uploads, p), now
	return nil
}

func (p *putting) end(now time.Duration) {
	p.node.uploads = slices.DeleteFunc(p.node.uploads, func(other *putting) bool { return other == p })
	p.node.core.Ledger().Withdraw(now, p.put.ID)
}

// advance takes one turn, with the next part if there is room for that, and then waits until another is due.
func (p *putting) advance(ctx context.Context) error {
	n, before := p.node, p.seen.Accepted
	give, err := p.readOn()
	if err != nil {
		return err
	}
	var answered <-chan struct{}
	var wait, stuck time.Duration
	noRoom := p.checkRoom()
	running := n.turn(func(now time.Duration) {
		give()
		p.put.NoRoom = noRoom != nil
		due := p.put.Step(now, n.core.Ledger())
		if p.seen, answered = p.put.Progress, p.answered.next(); due == control.Never && p.seen.Outcome.RetryAfter == 0 || p.seen.Accepted > before {
			p.goingAt = now
		}
		wait, stuck = min(due-now, time.Second), now-p.goingAt
		endWaits := p.read < p.Size && files.OnlyLastPartIsLeft(p.Size, p.read) && p.seen.Accepted < p.read
		p.hasRoom = p.put.HasRoom() && p.Content != nil && !endWaits
	})
	if p.Progress != nil {
		p.Progress(p.seen.Accepted)
	}
	switch {
	case p.seen.Crowded:
		return noRoom
	case p.seen.Done:
	case !running:
		return &PublishError{unanswered(ErrClosed)}
	case ctx.Err() != nil:
		return &PublishError{unanswered(context.Cause(ctx))}
	case stuck > uploadPatience && p.seen.Outcome.RetryAfter > 0:
		return &PublishError{outcomeOf(p.seen.Outcome)}
	case !p.hasRoom:
		select {
		case <-answered:
		case <-time.After(wait):
		case <-ctx.Done():
		case <-n.life.Done():
		}
	}
	return nil
}

// readOn returns what to do on the loop.
func (p *putting) readOn() (give func(), _ error) {
	if !p.hasRoom {
		return func() {}, nil
	}
	body := bytes.NewBuffer(make([]byte, 0, files.PartSize+bytes.MinRead))
	length, err := body.ReadFrom(io.TeeReader(io.LimitReader(p.Content, files.PartSize), p.sum))
	switch p.read += length; {
	case err != nil:
		return nil, fmt.Errorf("reading the file: %w", err)
	case p.read > MaxFile:
		return nil, ErrFileTooLarge
	case length > 0:
		part := files.NewPart(body.Bytes())
		if length < files.PartSize { // a file that is growing may have more by the next read
			p.Content = strings.NewReader("")
		}
		return func() { p.put.Add(part) }, nil
	}
	sum := p.sum.Sum(nil)
	if p.SHA256 != "" && !strings.EqualFold(p.SHA256, hex.EncodeToString(sum)) {
		return nil, fmt.Errorf("the file's SHA-256 is %x and not %s, so it is not put: it may have changed while it was being read", sum, p.SHA256)
	}
	p.Content = nil
	return func() { p.put.End(sum) }, nil
}

func (p *putting) checkRoom() error {
	needed := int64(logGrowth*float64(max(p.Size, p.read)-p.seen.Accepted)) + streamRoom
	if free, known := p.node.room(); known && free < needed {
		return fmt.Errorf("%w: it has %s free, and needs %s", ErrNoRoomForFile, humanize.Bytes(uint64(free)), humanize.Bytes(uint64(needed)))
	}
	return nil
}
