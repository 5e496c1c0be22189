package site

import "strings"

// Show writes a member's two names so that no reader can take it for another, and CutShown can find it again.
func Show(callSign, enrolled string) string {
	if callSign == "" || callSign == enrolled {
		return enrolled
	}
	return callSign + " " + Exactly(enrolled)
}

// Exactly writes an enrolled name so that it is not taken for a call sign.
func Exactly(enrolled string) string { return "[" + enrolled + "]" }

// CutShown finds the enrolled name in what Show or Exactly wrote. Brackets may also be part of a plain name, which isPlain tells.
func CutShown(typed string, isPlain func(string) bool) (enrolled string, isShown bool) {
	typed = CleanName(typed)
	inner, isClosed := strings.CutSuffix(typed, "]")
	if isClosed && strings.HasPrefix(inner, "[") && isPlain(inner[1:]) {
		return inner[1:], true
	}
	for isClosed && !isPlain(typed) {
		if _, inner, isClosed = strings.Cut(inner, " ["); isClosed && isPlain(inner) {
			return inner, true
		}
	}
	return "", false
}

// Show takes the name that a member was enrolled under.
func (c Changes) Show(name string) string {
	if strings.HasPrefix(name, "#") && strings.Trim(name, "#0123456789") == "" { // only its number is known
		return name
	}
	return Show(c.CallSign(name), name)
}

// HasCallSigns reports that some member has been given one.
func (c Changes) HasCallSigns() bool { return len(c.taken) > 0 }

// IsCallSign reports that some member has been given that one. It may have left since.
func (c Changes) IsCallSign(name string) bool { return c.taken[AddressKey(name)] > 0 }

// IsNamedBy reports that a name is the member's call sign, or its enrolled name unless another has taken that.
func (c Crew) IsNamedBy(name string) bool {
	isEnrolled := func(name string) bool { return AddressKey(name) == AddressKey(c.Name) }
	_, isShown := CutShown(name, isEnrolled)
	return isShown || AddressKey(name) == AddressKey(c.CallSign) || isEnrolled(name) && c.CallSign != c.Name+Former
}
