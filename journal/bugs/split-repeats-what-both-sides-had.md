# What both sides of a split have published comes again when it heals
- State: open
- Kind: wrong
- Case: `connectors/split-repeats-what-both-sides-had`
- Found by: review
- Test: `test/open/connectors/split-repeats-what-both-sides-had.py`

**How it showed.** A reading that the old post had taken, and its bridge never confirmed, was published by the spare's bridge and later recovered. So was an event that both sides' `cot-in` heard.

**Why no bridge can avoid it.** The new post's bridge sees the same in two cases: the old post has accepted the message and will be back, or it never had it. Holding the message back loses it in the second case,
and publishing it repeats it in the first, since an accepted update must be recovered. MQTT's confirmation and the mesh's acceptance cannot be made one step.

**Cost.** None, since nothing changed. The second copy is marked as recovered, with its first place, so it replaces nothing newer.

**Why it is open.** A second reader did not find it shown that no fix is possible. The argument holds for MQTT. CoT events have a uid and a time, by which a rescue could tell them.
