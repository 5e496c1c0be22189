# When a far cut falls to a twentieth, the tablets beyond it can stay a minute late
- State: open
- Kind: promise
- Case: K27
- Found by: review
- Test: `test/open/links/fallen-cut-leaves-too-much.py`

It is the ladder of [another entry](search-plans-past-the-cut.md), run as a campaign trial. The cut falls from 690 to 39 packets/s, and the post has 2,170 packets on their way before it knows. That is 55 s of the new cut.

As a plain scenario the post waits for those tablets, and they are current just in time. In the trial, 7 s after the fall, they stop counting as behind and ask for a ceiling instead, as if a reader were waiting in a gap. I did not trace why.
They take their links' 690 for their intake while they measure it, so the post sends 250 a second for 2 s. The backlog is then too long to press for, and four tablets are 56 s late after the minute.

Trusting the measured intake at once would not be enough: 2,113 packets at 37 a second end at 64 s. The post must have less on its way when a cut falls. It adds about 1,000 in the 2 s after the change, since a change starts a search.
