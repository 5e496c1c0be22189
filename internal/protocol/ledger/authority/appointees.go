package authority

import (
	"slices"

	"tidecast/internal/base/site"
)

func (k *Keys) noteAppointee(appointed site.Appointment) {
	if !slices.ContainsFunc(k.appointees, func(m site.Member) bool { return m.SignKey.Equal(appointed.Key) }) {
		k.appointees = append(k.appointees, site.Member{ID: appointed.ID, SignKey: slices.Clone(appointed.Key)})
	}
}

// Appointees lists the posts and spares in good standing that any fact has shown.
func (k *Keys) Appointees() []site.Member {
	return slices.DeleteFunc(slices.Clone(k.appointees), func(m site.Member) bool { return k.Shuns(&m) })
}

// SignedByMember checks a message against the key of a member in good standing, who need not be on the roster.
func (k *Keys) SignedByMember(member *site.Member, raw []byte) bool {
	return !k.Shuns(member) && k.notary.Check(member.SignKey, raw)
}

// SignedByAppointee checks a message against the key of the post or spare with that number.
func (k *Keys) SignedByAppointee(id site.ID, raw []byte) bool {
	return slices.ContainsFunc(k.appointees, func(m site.Member) bool { return m.ID == id && k.SignedByMember(&m, raw) })
}

// SignedBySharedKey checks the word of a spare that has no appointment, unless the site has retired that key.
func (k *Keys) SignedBySharedKey(raw []byte) bool {
	return !k.IsRevoked(k.me.SharedKey) && k.notary.Check(k.me.SharedKey, raw)
}
