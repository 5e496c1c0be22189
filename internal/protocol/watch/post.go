package watch

import (
	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/wire"
)

// Tablets have no roster. So the post's neighbours, who have its name from their handshakes, pass that on.

// postKey is in no rider's use, since theirs would take centuries to get there.
const postKey = 1 << 62

type named struct {
	id   site.ID
	name string
}

// PostName is the name of the present or the last post, if that has this number, and otherwise empty.
func (w *Watch) PostName(id site.ID) string {
	if w.post.id != id {
		w.learnPost(id)
	}
	if w.post.id != id {
		return ""
	}
	return w.post.name
}

// learnPost prefers a handshake to hearsay, and keeps what it has to changing its mind.
func (w *Watch) learnPost(id site.ID) {
	if id != w.host.Post() {
		return
	}
	for _, p := range w.ports {
		if p.joined && p.peer.id == id {
			w.post = p.peer
		} else if p.said.id == id && p.said.name != "" && w.post.id != id {
			w.post = p.said
		}
	}
}

func (w *Watch) spreadPost() {
	w.learnPost(w.host.Post())
	for at := range w.ports {
		if p := &w.ports[at]; p.joined && p.toldPost != w.post && w.post.id != site.PostID && p.peer != w.post {
			p.toldPost = w.post
			w.tell(control.Port(at), postKey, append(appendID([]byte{postMessage}, w.post.id), w.post.name...))
		}
	}
}

func (p *port) heardPost(in *wire.Reader) {
	id := readID(in)
	if name := string(in.Bytes(in.Len())); in.OK() && site.CheckName(name) == nil {
		p.said = named{id, name}
	}
}
