package cotout

import (
	"fmt"
	"time"

	"tidecast"
	"tidecast/internal/base/cot"
)

// contactLooks is how many looks in a row must agree, so that a link which flaps does not fill a crew's chat.
const contactLooks = 3

var lostContact = map[string]string{
	tidecast.PostSilent: "The command post is silent, so nothing new is coming. This tablet is not cut off, and moving will not help.",
	tidecast.PostLost:   "No command post is heard, so nothing new is coming from it. It may have stopped, or be out of reach. Crews in reach still hear each other, and an SOS rings on their tablets.",
	tidecast.CutOff:     "This tablet is cut off, so nothing new is coming. It has no links: move towards another crew.",
	tidecast.Revoked:    "This tablet has been revoked, so nothing new is coming. Moving will not help: it must be enrolled anew.",
}

const untimed = " It cannot be sure of the time at the post, so orders and markers MAY HAVE EXPIRED."

// contact decides what a crew is told of the post. ATAK itself shows only that it is connected to the bridge.
type contact struct {
	told, seen postState
	looks      int // that have found it as seen
	// mayBeLate is about the picture's clock.
	mayBeLate bool
}

// postState names the post that was last heard.
type postState struct{ trouble, post string }

// note returns what to say after a look, if anything. Trouble stands until the next news.
func (c *contact) note(s tidecast.Status) (news string, isTrouble bool) {
	now := postState{lostContact[s.PostContact], c.told.post}
	if s.PostContact == tidecast.PostHeard {
		now.post = s.Post
	} else if now.trouble == "" {
		return "", false
	} else if c.mayBeLate {
		now.trouble += untimed
	}
	if now != c.seen {
		c.seen, c.looks = now, 0
	}
	if c.told == (postState{}) && now.trouble == "" { // all is well from the start
		c.told = now
	}
	if c.looks++; now == c.told || c.looks < contactLooks {
		return "", false
	}
	before := c.told.post
	switch c.told = now; {
	case now.trouble != "":
		return now.trouble, true
	case before != "" && before != now.post:
		return fmt.Sprintf("The command post is now %s, in place of %s. This tablet hears it.", now.post, before), false
	}
	return fmt.Sprintf("This tablet hears the command post, %s, again.", now.post), false
}

// announce sends the clients a chat message. One that stands also goes to those that connect before the next.
func (s *screen) announce(news string, stands bool) {
	chat := cot.Chat(time.Now(), news)
	s.tellAll(chat)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.trouble = nil; stands {
		s.trouble = chat
	}
}
