package message

import "tidecast/internal/base/packet"

// KindAppointment is a fact, like the first kinds.
const KindAppointment Kind = 64

// Appointment has no fields. Its tail is the site's own signed statement. It reaches a post or spare
// whose folder has only the shared key of version 1.
type Appointment struct{}

func (Appointment) Kind() Kind { return KindAppointment }

// KindRuling is a fact too.
const KindRuling Kind = 65

// Ruling says whether the updates of a void term are to be published again. Its tail is the appointment
// of the post or spare that signs it, and it counts until that one is revoked.
type Ruling struct {
	Term    packet.Term
	Publish bool
}

func (Ruling) Kind() Kind { return KindRuling }
