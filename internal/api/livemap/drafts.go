package livemap

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"

	"tidecast"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/site"
)

// The page keeps each form's draft, with the key under which it was tried. See journal/drafts.md.

// serveKey is the one place where a draft's key is drawn. The body has the words of an order or a marker, or nothing.
func (s server) serveKey(w http.ResponseWriter, r *http.Request) {
	order := r.PostFormValue("order")
	if order != "" { // the node may have been promoted since it was last asked
		if status, err := s.node.status(r.Context()); err == nil {
			s.atlas.noteStatus(status)
		}
	}
	if s.health.node().OnlyNewKeys { // one from its words could lie in the post's hole
		order = ""
	}
	reply(w, s.atlas.drawKey(order))
}

// untriedKeys are those that this run has drawn at random, and has yet to offer. Only they are known to be new.
type untriedKeys struct {
	mu   sync.Mutex
	keys []string
}

func (u *untriedKeys) draw() string {
	const most = 64
	u.mu.Lock()
	defer u.mu.Unlock()
	key := rand.Text()
	u.keys = append(u.keys[max(len(u.keys)-most, 0):], key)
	return key
}

func (u *untriedKeys) take(key string) (isNew bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	isNew = slices.Contains(u.keys, key)
	u.keys = slices.DeleteFunc(u.keys, func(other string) bool { return other == key })
	return isNew
}

// drawKey gives the same words the same key on the post's screen and the spare's, until they have seen an order under it.
// So an order or a marker that is tried at both is published once. The two sides of a split draw from different chains.
func (a *atlas) drawKey(order string) string {
	key := strings.Join(strings.Fields(strings.ToLower(order)), " ")
	if key == "" {
		return a.untried.draw()
	}
	key = a.command() + key
	for used := a.orderKeys(); ; {
		if key = picture.Digest([]byte(key))[:24]; !used[key] && !a.hasMarker(key) {
			return key
		}
	}
}

// commandOf is the same for a post and whoever stands in for it, and for no post that may be working beside them. It is empty for the site's first.
func commandOf(s tidecast.Status) string {
	holder := s.Post
	if s.StandIn {
		holder = s.PreviousPost
	}
	if s.Forced() {
		return fmt.Sprintf("%s in term %d\n", holder, s.Term)
	} else if holder == "" || holder == site.PostName {
		return ""
	}
	return holder + "\n"
}

func (a *atlas) command() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.lastCommand
}

func (a *atlas) orderKeys() map[string]bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.review()
	keys := map[string]bool{}
	for _, order := range a.board.alerts {
		if _, isReply := picture.Answered(order.Subject); isReply || strings.HasPrefix(order.Subject, orderSubjects) {
			keys[path.Base(order.Subject)] = true
		}
	}
	return keys
}

func (a *atlas) hasMarker(key string) bool {
	_, isPlaced := a.placed.Load(key)
	return isPlaced || a.picture.Latest(markerSubjects+key) != nil
}

// spent has those of some keys that are in the stream, or safe in the crew's outbox, which sees them into it.
func (s server) spent(tried []string) []string {
	if len(tried) == 0 {
		return nil
	}
	used := s.atlas.orderKeys()
	for _, m := range s.outbox.copy() {
		used[m.Key] = !s.outbox.isOnlyInMemory(m.Key)
	}
	return slices.DeleteFunc(tried, func(key string) bool { return !used[key] && !s.atlas.hasMarker(key) })
}
