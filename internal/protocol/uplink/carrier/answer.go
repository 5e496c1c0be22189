package carrier

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/tagged"
)

// answer either says what Config.Asked did, or has a bit for each piece that the post holds.
type answer struct {
	about      Hash
	says, held []byte
	// turn is that of a question that has come by a detour, which the answer then takes too.
	turn uint32
}

func (a *answer) fields() tagged.List { return tagged.List{&a.about, &a.says, &a.held, &a.turn} }

func (c *Carrier) answer(now time.Duration, to *piece, a answer) {
	_, secret := c.config.Stream.PostKeys()
	if a.about = to.hash; secret == nil {
		return
	} else if to.detour != 0 {
		a.turn = to.turn
	}
	message := new(c.seal(answerDomain, secret, a.fields())).fields().Append([]byte{kindAnswer})
	if c.passAnswer(now, a, message); to.detour != 0 {
		c.startDetour(now, content{detour: ofAnswer, data: message})
	}
}

// heardAnswer believes only the post that this node follows.
func (c *Carrier) heardAnswer(now time.Duration, message []byte) {
	var e envelope
	var a answer
	if key, _ := c.config.Stream.PostKeys(); e.fields().Read(message[1:]) && c.open(answerDomain, key, &e, a.fields()) {
		c.passAnswer(now, a, message)
	}
}

// passAnswer forgets the trail, so that no answer goes round a loop.
func (c *Carrier) passAnswer(now time.Duration, a answer, message []byte) {
	ports := c.trails[a.about]
	delete(c.trails, a.about)
	for l := range c.heldLinks {
		if ports>>l.port&1 == 1 {
			c.signers.Tell(l.port, message, control.Soon)
		}
	}
	c.answered(now, a)
}
