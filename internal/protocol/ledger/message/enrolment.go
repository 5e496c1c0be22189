package message

// KindEnrolment is a fact.
const KindEnrolment = KindCarriage + 1

// Enrolment has no fields. Its tail is a member's certificate, which is the site's own word that it has given out that number
// and all before it. It stands in for the census that a Muster lacks.
type Enrolment struct{}

func (Enrolment) Kind() Kind { return KindEnrolment }
