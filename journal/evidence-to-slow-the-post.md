# Evidence to slow the post

## The problem

At 6,000 tablets, some tablet is always sick. The fifth run of that many real processes accepted 53% of its load and was 103 s stale. For 69 s of it, 24 tablets on one starved machine held the post to 23 updates a second.
Any tablet that was behind could slow the post unless an exception applied. [Each earlier fix](returns-and-a-new-post.md) added one, and the next run found a hole in it.

## The design

A tablet may slow the post only while it has evidence that its links are what holds it back (`admit/evidence.go`).

- **It is run in time.** It counts how much later than 40 ms it sees to its timers and frames. Over a quarter of the time makes it *starved*.
- **Its links are full.** It takes in half of what could come from neighbours that hold what it lacks, or from the current tablets in its reach. After 3 s without that, its links are *slack*.
- **A tablet that is level with one that is behind** has no evidence of its own, and leaves the asking to that one.

A tablet with no evidence leaves the window and asks for no ceiling. It says so in its reports, in an added field. If most tablets do for 10 s, the post says in its pulse that it waits for all.
Tablets of the last release know neither field, and slow the post as before.
