# Full tablets delete true updates that a thief's post had recovered
- State: open
- Kind: loss
- Case: `thefts/full-tablets-lose-what-a-thief-recovered`
- Found by: an independent tester (a model)
- Test: `test/open/thefts/full-tablets-lose-what-a-thief-recovered.py`

**How it shows.** 0 of 10 updates that the true post accepted come back, after a thief's term recovered them and their two holders (80 MB disks, no quota) crossed one segment's end, 15 s later. The holders then had 42 MB free, and the deleted copy was about 70 KB of packets. Tablets in reach have the thief's copies. The warning counts them as the thief's, and only `republish` of all the thief's updates would bring them. The third release has it too, and on any disk (run with an earlier form of the script, without the 15 s).

**Cause.** ledger/rescue/proven.go, `tendRetired`, with `HasRoom` in ledger/rescue.go: a tablet that sheds for free space is "crowded" at the peak of every segment, just before it sheds, and then deletes every proven copy, however small. durability.md says "until its log needs the room", but the log did not need it.

**Left to try.** Let shedding make the room first, and keep proven copies up to a small share of the disk.

**Meanwhile.** Keep free room on tablets. `republish` brings them back, but with all of the thief's.
