# A CoT sender that closes without reading, or a kill just after the bridge's folder is deleted, loses events

- State: open
- Kind: loss
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `test/open/remains/cot-events-are-lost-at-two-edges.py`

**How it shows.** A `cot-in` with 20 markers waiting was killed just as its folder was deleted, and lost all. The other way is what an earlier fix left.

**Cause.** [An answer to a ping](ping-on-a-slow-link-costs-the-file.md) that lies unread makes the sender's system reset the connection. [A deleted folder](deleted-folder-loses-what-waits.md) is noticed only four times a second.
