package message

// KindAppointment is a fact, like the first kinds.
const KindAppointment Kind = 64

// Appointment has no fields. Its tail is the site's own signed statement. It reaches a post or spare
// whose folder has only the shared key of version 1.
type Appointment struct{}

func (Appointment) Kind() Kind { return KindAppointment }
