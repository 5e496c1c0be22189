package heard

import (
	"slices"

	"tidecast/internal/base/distress"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/uplink/try"
)

// A call stands until its end, since a second call or any other report on its subject may say less. The end stands until the next
// call or end. Both replace whatever else was said on the subject before them.

// keptCalls is how many calls of an author outlast all other reports. Without a limit, a thief's would crowd those out.
const keptCalls = 16

func (e *entry) isKept() bool { return e.Call != distress.None && e.author.calls <= keptCalls }

// bearsOnACall leaves out a beacon's routine repeats, of which the newest is enough.
func bearsOnACall(t *try.Try) bool {
	return t.Urgent && t.Call != distress.None && t.Subject != "" && !t.MayBeOlder()
}

// topic is an author's subject, as it gave it.
type topic struct {
	author  try.Key
	subject string
}

func topicOf(t *try.Try) topic { return topic{t.Author.Key(), t.Subject} }

// story is how far the calls on a topic have come.
type story struct{ lastWord, lastEnd age }

func (b *Board) noteCall(t *try.Try) {
	if !bearsOnACall(t) {
		return
	}
	s, _ := b.stories.get(topicOf(t))
	if ageOf(t).compare(s.lastWord) > 0 {
		s.lastWord = ageOf(t)
	}
	if t.Call == distress.End && ageOf(t).compare(s.lastEnd) > 0 {
		s.lastEnd = ageOf(t)
	}
	b.stories.put(topicOf(t), s)
	for _, e := range b.entries() {
		if topicOf(e.Try) == topicOf(t) && e.Publisher != t.Publisher && b.isPassedByACall(e.Try) {
			b.remove(e, Replaced)
		}
	}
}

func (b *Board) isPassedByACall(t *try.Try) bool {
	s, known := b.stories.get(topicOf(t))
	if bearsOnACall(t) && t.Call == distress.Raise {
		s.lastWord = s.lastEnd
	}
	return known && !t.MayBeOlder() && s.lastWord.compare(ageOf(t)) > 0
}

// settleCalls takes an end that the stream has.
func (b *Board) settleCalls(subject string, end packet.Stamp) {
	for _, e := range slices.Clone(b.urgent.entries) {
		if bearsOnACall(e.Try) && end.Compare(e.Stamp) > 0 && e.Label().Subject == subject {
			b.remove(e, Published)
		}
	}
}
