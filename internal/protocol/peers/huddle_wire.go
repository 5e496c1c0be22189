package peers

import (
	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/wire"
)

// A huddle's messages begin with its topic, which is the caller and how many it has called:
//
//	call:   topic | the cut to be widened | hops from the caller
//	answer: topic | member | its free slots | n | n × (neighbour | rate) | n | n × (peer that it hears | rate)
//	plan:   topic | n | n × (the ends of a link to give up) | n | n × (the ends of one to make)
type topic struct {
	caller site.ID
	count  uint64
}

type call struct {
	topic
	cut  uint64
	hops int
}

// answer is what one member holds and hears.
type answer struct {
	topic
	id           site.ID
	free         int
	links, hears []heldLink
}

// rewiring is a plan. It is empty if nothing better was found.
type rewiring struct {
	topic
	drops, adds [][2]site.ID
}

func readTopic(in *wire.Reader) topic { return topic{readID(in), in.Uvarint()} }

func (c call) appendTo(out []byte) []byte {
	return appendNumbers(out, uint64(c.caller), c.count, c.cut, uint64(c.hops))
}

func readCall(in *wire.Reader) call {
	return call{readTopic(in), in.Uvarint(), int(upTo(in, huddleHops))}
}

func (a answer) appendTo(out []byte) []byte {
	return appendLinks(appendLinks(appendNumbers(out, uint64(a.caller), a.count, uint64(a.id), uint64(a.free)), a.links), a.hears)
}

func readAnswer(in *wire.Reader) answer {
	return answer{readTopic(in), readID(in), int(upTo(in, control.MaxPorts)), readLinks(in, nil, control.MaxPorts), readLinks(in, nil, mostHeard)}
}

func (r rewiring) appendTo(out []byte) []byte {
	out = appendNumbers(out, uint64(r.caller), r.count)
	for _, pairs := range [][][2]site.ID{r.drops, r.adds} {
		out = appendNumbers(out, uint64(len(pairs)))
		for _, ends := range pairs {
			out = appendNumbers(out, uint64(ends[0]), uint64(ends[1]))
		}
	}
	return out
}

func readPlan(in *wire.Reader) rewiring {
	pairs := func() (pairs [][2]site.ID) {
		for range upTo(in, mostChanges) {
			pairs = append(pairs, [2]site.ID{readID(in), readID(in)})
		}
		return pairs
	}
	return rewiring{readTopic(in), pairs(), pairs()}
}
