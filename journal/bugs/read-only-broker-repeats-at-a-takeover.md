# A takeover repeats readings of which the broker can keep no note
- State: open
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestATakeoverAtABrokerThatAllowsNoNotesRepeatsNothing` in `test/bridges`, which skips while this shows

**How it shows.** An access list lets the bridge write nothing. Five readings are on their way when it is killed, and a bridge with another folder publishes them again.
The bridge says at each start that this can happen. It is what is left of [a wider bug](untold-offers-come-twice.md).

**Where no system could do better.** Suppose that the broker hears nothing from the old bridge, because it forbids notes or the link is down, and that the mesh is split.
Then nothing that the old bridge does can reach the new one. That sees the same whether a reading was published or the old machine was destroyed first, so it must publish it.
At the heal, two equal updates could be two readings. Holding readings until the broker answers would lose them if the broker is destroyed.

**Why the rest is open.** Without a split, the stream could carry what the broker will not. That needs a mark on every update, and a salt that the broker would give back, which
only a subscription identifier can be. Without one, a session that starts again would match old marks, and lose readings. That was not built. Readings that pass an earlier one do get a mark.

A photo too large for JSON, or an offer from a spool, can take no mark either. It comes twice if it goes while the broker is out of reach, and another folder then takes over.

**Cost.** None, since nothing changed.

**A second reader finds the argument too wide.** The new bridge must indeed publish the reading. But a broker sends it again under its first packet id, with the DUP flag. If both bridges put that id in the stream, the rescue could leave out
the second copy at the heal. That is in doubt only for equal readings at a broker that may have used the id again meanwhile. Only there can no system do better.

**Tried: a mark on every update at such a broker.** It is one line, and the test then passes. But it loses readings. In a model, five tips were published, the session began again, and a bridge was sent five more and died.
The next one took those for the first five. It also adds an `ahead` field to every reading. The salt must come first: a few random bits in each subscription's identifier, which come back with each copy. Neither that nor the rescue's part was built.
