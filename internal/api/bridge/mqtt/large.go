package mqtt

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/host/sleep"
)

// A large message has a record in the outbox like any other, and so its turn, its marks and its confirmation. It is withheld there
// until all before it on its topic are accepted. One that is too long for an update is then put as a file. And since the state
// takes neither kind, a pointer replaces the topic's earlier value.

const (
	// markRoom is what an envelope's marks can add to it.
	markRoom = 64
	// mostLarge are dealt with at once.
	mostLarge = 16
)

// largePost is what a large message needs of the post.
type largePost interface {
	PutFile(context.Context, client.Upload) (tidecast.File, error)
	State(ctx context.Context, prefix string) (tidecast.State, error)
	Publish(context.Context, tidecast.Stream) error
}

type postClient struct{ *client.Client }

func (p postClient) PutFile(ctx context.Context, u client.Upload) (tidecast.File, error) {
	return client.Nodes{p.Client}.PutFile(ctx, u)
}

const pointerOpening = "Too long for the state: "

// pointer stands in the state for a message, and names any file that has that. It is in words, so that no program takes it for an envelope.
func pointer(topic, file string, mayRepeat bool) []byte {
	place := "in the stream."
	if file != "" {
		place = "the file " + file
	}
	if mayRepeat {
		place += " (may_repeat: it may be an old one, sent again)"
	}
	return fmt.Appendf(nil, "%sthe latest message on %s is %s", pointerOpening, topic, place)
}

func fileName(a *arrival) string {
	return fmt.Sprintf("%.150s-%016x", url.PathEscape(strings.ReplaceAll(a.topic, "/", ".")), a.hash)
}

// isLarge hears of each topic's messages in their order. One pointer serves a run of updates, which so need not wait for each other.
func (r *reader) isLarge(m *bridge.Message) bool {
	followsAnother := r.endsTooLong[m.Subject]
	if delete(r.endsTooLong, m.Subject); m.File == "" && m.Size() > tidecast.MaxValue && !m.IsOutdated && !m.IsOffered() {
		r.endsTooLong[m.Subject] = true
	}
	return m.File != "" || m.Size()+markRoom > tidecast.MaxValue && !followsAnother && !m.IsOffered()
}

// outdateStrandedFiles is for those that have waited while an earlier release had the folder, and published what came after them.
func (r *reader) outdateStrandedFiles(files []*bridge.Message) {
	r.Lock()
	for _, m := range files {
		m.IsOutdated = true
		r.Touch(m)
	}
	r.MarkRepeats(files...)
	r.Unlock()
	r.ReadsFiles = r.Save() == nil // or else the next start does this again
}

// keepSendingLarge runs until ctx ends. Urgent files and routine ones each go one at a time, and neither holds up a pointer.
func (r *reader) keepSendingLarge(ctx context.Context, node *client.Client) {
	type line struct{ isFile, isUrgent bool }
	places := map[line]*semaphore.Weighted{{true, true}: semaphore.NewWeighted(1), {true, false}: semaphore.NewWeighted(1),
		{false, true}: semaphore.NewWeighted(mostLarge), {false, false}: semaphore.NewWeighted(mostLarge)}
	var begun sync.Map
	var senders sync.WaitGroup
	defer senders.Wait()
	for sleep.For(ctx, lookGap) {
		r.Lock()
		for _, m := range r.WithheldFirsts() {
			place := places[line{m.File != "", m.Urgent}]
			if _, isBegun := begun.Load(m); isBegun || !place.TryAcquire(1) {
				continue
			}
			begun.Store(m, true)
			senders.Go(func() {
				defer place.Release(1)
				defer begun.Delete(m)
				if err := r.sendLarge(ctx, postClient{node}, m); err != nil && ctx.Err() == nil {
					r.Say("cannot publish a long message on %.100q, and later ones on that topic wait for it: %v; retrying", m.Subject, err)
					sleep.For(ctx, longestRetryGap)
				}
			})
		}
		r.Unlock()
	}
}

// sendLarge may be cut short anywhere, and run again.
func (r *reader) sendLarge(ctx context.Context, post largePost, m *bridge.Message) (err error) {
	r.Lock()
	mayRepeat := m.MayRepeat && m.File != ""
	r.Unlock()
	var equals tidecast.State // which have its name, since that follows from its topic and content
	if mayRepeat {
		if equals, err = post.State(ctx, "files/"+m.File); err != nil {
			return err
		}
	}
	var file tidecast.File
	if m.File != "" {
		if file, err = r.put(ctx, post, m); err != nil {
			return err
		}
	}
	mayRepeat = equals.Partial || slices.ContainsFunc(equals.Values, func(u tidecast.Update) bool { return u.Cursor.Seq != file.Cursor.Seq })
	if err := r.point(ctx, post, m, file, mayRepeat); err != nil {
		return err
	}
	r.Lock()
	defer r.Unlock()
	if m.Withheld = false; m.File != "" {
		r.DropWithheld(m)
	}
	r.LookAgain()
	return nil
}

// put gives no file for a message that the disk has lost, of which the outbox has told.
func (r *reader) put(ctx context.Context, post largePost, m *bridge.Message) (tidecast.File, error) {
	body, isLost := r.BodyOf(m)
	if isLost {
		return tidecast.File{}, nil
	} else if body == nil {
		return tidecast.File{}, bridge.ErrDamaged
	}
	_, payload, _ := bytes.Cut(body, []byte("\n"))
	file, err := post.PutFile(ctx, client.Upload{Name: m.File, Key: m.Name(), Content: bytes.NewReader(payload), Size: int64(len(payload))})
	if err == nil {
		r.Notice("a message was too long for an update, and has been put as the file " + m.File)
	}
	return file, err
}

// point publishes a pointer if the state would otherwise keep an earlier value. A file has no marks and sounds nowhere, so its pointer does that.
func (r *reader) point(ctx context.Context, post largePost, m *bridge.Message, file tidecast.File, mayRepeat bool) error {
	r.Lock()
	isOutdated, lastAccepted := m.IsOutdated, r.lastAccepted
	r.Unlock()
	body, isFile := pointer(m.Subject, file.Name, mayRepeat), file.Name != ""
	label := tidecast.Label{Subject: subjectPrefix + m.Subject}
	if m.Subject == "" || label.Check(len(body)) != nil { // an earlier release's file, or a topic that the state cannot have
		return nil
	}
	state, err := post.State(ctx, label.Subject)
	if err == nil && state.Cursor.Seq < lastAccepted && sleep.For(ctx, bridge.RetryGap) {
		state, err = post.State(ctx, label.Subject)
	}
	if err != nil {
		return err
	}
	isDue := (state.Partial || state.Cursor.Seq < lastAccepted) && !isOutdated || isFile && (m.Urgent || mayRepeat)
	if at := slices.IndexFunc(state.Values, func(u tidecast.Update) bool { return u.Subject == label.Subject }); at >= 0 {
		held := state.Values[at]
		isDone := bytes.HasPrefix(held.Body, []byte(pointerOpening)) && (isFile && held.Cursor.Seq > file.Cursor.Seq || !isFile && bytes.Equal(held.Body, body))
		isDue = !isDone && (isDue || !isOutdated)
	}
	if !isDue {
		return nil
	} else if isOutdated {
		label = tidecast.Label{}
	}
	bodies := make(chan []byte, 1)
	bodies <- body
	close(bodies)
	return post.Publish(ctx, tidecast.Stream{
		Publisher: tidecast.Publisher{Name: rand.Text(), New: true, Urgent: isFile && m.Urgent, MayLoseLabel: true},
		Bodies:    bodies,
		Label:     func([]byte) (tidecast.Label, error) { return label, nil },
		Report:    r.TellOfLostLabel,
	})
}
