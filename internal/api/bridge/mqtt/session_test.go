package mqtt

import "testing"

func TestWhichSessionABridgeChooses(t *testing.T) {
	has := func(session, text string) record {
		return record{Session: session, Topics: topicsOf(text), Login: loginOf("")}
	}
	fresh := func(text string) string { return defaultSession("site", topicsOf(text)) }
	abandoned, foreign, named := has("old", "a"), has("x", "a b"), has("x", "a")
	abandoned.abandoned, foreign.Login, named.Named = true, loginOf("fleet"), true
	for name, c := range map[string]struct {
		records []record
		topics  string
		want    choice
	}{
		"the first":                      {nil, "a", choice{session: fresh("a")}},
		"a topic is added":               {[]record{has("x", "a")}, "a b", choice{session: "x"}},
		"a topic is made urgent":         {[]record{has("x", "a/#")}, "| a/1", choice{session: "x"}},
		"a neighbour":                    {[]record{has("x", "b")}, "a", choice{session: fresh("a")}},
		"a neighbour that overlaps":      {[]record{has("x", "a/1"), has("y", "a/#")}, "a/#", choice{session: "y"}},
		"two bridges are merged":         {[]record{has("x", "a"), has("y", "b")}, "a b", choice{session: "x", retiring: []string{"y"}}},
		"a neighbour keeps its session":  {[]record{has("x", "a"), has("y", "b c")}, "a b", choice{session: "x"}},
		"whichever is listed first":      {[]record{has("y", "b c"), has("x", "a")}, "a b", choice{session: "x"}},
		"its name has gone to another":   {[]record{has(fresh("a"), "b")}, "a", choice{session: defaultSession(fresh("a"), topicsOf("a"))}},
		"the fourth release left one":    {[]record{abandoned, has("x", "a b")}, "a b", choice{session: "x", retiring: []string{"old"}}},
		"another user's":                 {[]record{foreign}, "a", choice{session: fresh("a")}},
		"the user has changed":           {[]record{foreign}, "a b", choice{session: "x"}},
		"one with a --session is let be": {[]record{named}, "a", choice{session: fresh("a")}},
	} {
		o := Options{Topics: topicsOf(c.topics).Ordinary, UrgentTopics: topicsOf(c.topics).Urgent}
		for _, k := range []known{{inFolder: c.records}, {atBroker: c.records}} {
			if got := o.choose("site", k, true); !got.equal(c.want) {
				t.Errorf("%s: it chose %v", name, got)
			}
		}
	}
	o := Options{Topics: []string{"a", "b"}}
	if got := o.choose("site", known{inFolder: []record{has("x", "a c")}}, false); !got.equal(choice{session: fresh("a b"), retiring: []string{"x"}}) {
		t.Errorf("at a broker that keeps no record it chose %v, which no spare would find", got)
	}
}

func TestThereIsOneBarrierAtATimeAndOnlyForATopicThatMoves(t *testing.T) {
	for after, moved := range map[string]string{"g/# p | o/1": "", "g/# | o/#": "", "| o/1": "", "g/# | o/1 g/gate": "g/gate", "g/# o/#": "o/1"} {
		r := record{Session: "s", Topics: topicsOf("g/# | o/1")}
		r.turnTo(topicsOf(after))
		for _, topic := range []string{"g/gate", "g/1", "o/1", "p"} {
			if waits := r.hasMovedTo("s", topic) || r.hasMovedTo("s-urgent", topic); waits != (topic == moved) || r.hasMoves() != (moved != "") {
				t.Errorf("%s: %s waits: %v", after, topic, waits)
			}
		}
		switches := after == "g/# | o/#"
		if r.turnTo(topicsOf("z")); r.Topics.equal(topicsOf("z")) != (moved == "" && !switches) {
			t.Errorf("%s: a second change gave %v", after, r.Topics)
		}
	}
}

func TestABrokerAtItsLimitIsNotTakenToHaveSentAll(t *testing.T) {
	for name, sizes := range map[string][]int{"messages": {10, 10, 10, 10, 1, 1, 1, 1}, "bytes": {10, 10, 10, 10, 20, 20}} {
		var b backlog
		for _, size := range sizes[:4] {
			b.add(size)
		}
		full := b.hasEnded(4, 0)
		for _, size := range sizes[4:] {
			b.add(size)
		}
		if full || b.hasEnded(len(sizes), 4) || b.hasEnded(len(sizes)-4, 0) || !b.hasEnded(1, 0) {
			t.Errorf("a limit on %s was misread", name)
		}
	}
}

func TestDropsAreToldOnlyOfABrokerThatCounts(t *testing.T) {
	for want, runs := range map[int][][]uint16{
		0:   {{1, 2, 3, 4, 5, 1, 2}, {5, 6, 7, 8, 9, 1, 2, 3, 4, 10}, {900, 17, 40_000, 3}, {65533, 65534, 65535, 1, 2}},
		500: {{997, 998, 999, 1000, 1501}, {65530, 65531, 65532, 65533, 499}},
	} {
		for _, ids := range runs {
			w, missing := new(dropWatch), 0
			for _, id := range ids {
				missing += w.missingBefore(id)
			}
			if missing != want {
				t.Errorf("%v lack %d", ids, missing)
			}
		}
	}
}
