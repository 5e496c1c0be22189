package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidecast"
)

// quietLooks is how many askGaps pass between surveys while updates are being accepted. A post that is cut off may accept until it hears of a later one.
const quietLooks = 10

var errMoved = errors.New("another node is now the post")

// Publish is Client.Publish to whichever of the nodes is the post. Each update keeps its counter, so the new post takes none that
// the old one had. A node that is not the post is waited for, wherever the role may come to one of them. say hears of each new post,
// and of a node that refuses the client.
func (n Nodes) Publish(ctx context.Context, stream Stream, say func(string)) error {
	post, err := n.Best(ctx)
	if err != nil {
		return err
	}
	c := &chase{nodes: n, post: post}
	if len(n) > 1 {
		var watcher sync.WaitGroup
		watching, stop := context.WithCancel(ctx)
		watcher.Go(func() { c.watch(watching, say) })
		defer func() { stop(); watcher.Wait() }()
	}
	return stream.Run(ctx, func(from tidecast.Publisher) tidecast.Pipeline {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.open = c.post.openPipeline(from, stream.Patience, func(ctx context.Context, setback *tidecast.Outcome) {
			isNotThePost := setback.Untaken && setback.RetryAfter == 0
			if isNotThePost && n.mayGetTheRole(ctx, stream.Patience == 0) || len(n) > 1 && setback.Verdict == tidecast.Unknown && setback.RetryAfter > askGap {
				setback.RetryAfter = askGap
			}
		})
		return c.open
	})
}

// mayGetTheRole is false where waiting would only hide a wrong address: at tablets, and for an impatient publisher at a lone spare that follows another post.
func (n Nodes) mayGetTheRole(ctx context.Context, patient bool) bool {
	ctx, cancel := context.WithTimeout(ctx, askGap)
	defer cancel()
	return slices.ContainsFunc(n, func(node *Client) bool {
		s, err := node.Status(ctx)
		isFindingOut := s.State == "joining" || s.Post == "" || s.Post == s.Name
		return err != nil || s.Role == "post" || s.Role != "tablet" && (patient || len(n) > 1 || isFindingOut)
	})
}

// chase keeps one stream pointed at the post.
type chase struct {
	nodes Nodes

	mu   sync.Mutex
	post *Client
	open *pipeline // the latest, or nil
}

// watch asks nothing while the stream is idle.
func (c *chase) watch(ctx context.Context, say func(string)) {
	tick := time.NewTicker(askGap)
	defer tick.Stop()
	var site string
	var busy bool
	said := map[string]bool{}
	for quiet := quietLooks; ; quiet++ {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		owed, advanced := c.progress()
		if busy = busy || advanced; (!owed || advanced) && (!busy || quiet < quietLooks) {
			continue
		}
		busy, quiet = false, 0
		s, err := c.nodes.Survey(ctx)
		for _, failure := range s.Failures {
			if text := failure.Error(); !errors.Is(failure, ErrUnreachable) && !said[text] {
				said[text] = true
				say(text)
			}
		}
		if err != nil || s.Node == nil || site != "" && site != s.Status.Site {
			continue // the stream tells of what it meets
		}
		if site = s.Status.Site; s.HasPost() && c.turnTo(s.Node) {
			say(s.Status.Name + " is now the post")
		} else if c.nodes.isRevoked(c.post) { // which only this goroutine changes
			c.turnTo(s.Node)
		}
	}
}

// progress says whether any update is unanswered, and whether any has been accepted since the last call.
func (c *chase) progress() (owed, advanced bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.open != nil && c.open.owed.Load() > 0, c.open != nil && c.open.advanced.Swap(false)
}

func (c *chase) turnTo(post *Client) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.post == post {
		return false
	}
	c.post = post
	c.open.stop(errMoved)
	return true
}
