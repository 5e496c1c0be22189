# If a key was reused on other input across a split, and the post had a hole or had changed, counters still ordered its values
- State: fixed
- Kind: wrong
- Case: none
- Found by: a developer (a model), by reading
- Test: `TestCountersDoNotOrderAKeyWhoseOtherInputAHoleHides` and `TestALaterPostNoticesAKeyWhoseInputsBeginAlike` in `internal/protocol/ledger`

**How it showed.** The post [notices such a key](key-reused-across-a-split.md) by two contents under one counter. An older value replaced a newer one in three stories, though in no trial:

- One of the two contents lay in a hole. The key's next update passed it, and the post's table or each tablet's ordered that by counters.
- A later post looked once for each key, and kept the answer. It looked in a first part that both inputs share.
- That post could not read what an earlier one had recovered, and took that for agreement.

**Fix.** Two counters give the order only if both inputs agree under the lower, since that update then belongs to both. So the post looks there for each pair, and keeps no "not reused".
An update waits while a hole hides that counter, or any that comes before it on its branch. That of a key which is known to be reused is never left `unjudged` (`ledger/repeat/reused.go`).

| Option | Why not, or why |
| --- | --- |
| Let every update but a key's first wait for a hole | It would bring back [a branch's orders being held](one-bad-packet-keeps-a-branchs-orders-out.md) by any bad packet. |
| Mark a reused key in the log | A new format, and no help where the hole hides the proof from the first post too. |
| **Wait only for a hole that has the same key** | Chosen. The index knows its blocks. |

**Cost.** A feed that ran on both sides waits for a bad packet among its own, until that is mended or every tablet has answered. If no disk has the packet, or one input skipped the counter, nothing can show a second input, and counters decide.
