# A publisher is told to skip updates that a neighbour has, or that were never accepted
- State: fixed
- Kind: wrong
- Case: its test
- Found by: the campaign
- Test: `TestAPublisherSkipsTheNewestUpdatesOnlyIfNobodyHasThem` in `internal/protocol/ledger`

In seed 91002255 a post restarts, and its segment is then cut. A publisher offers 50 updates again, which lie in the part that is gone and are not yet marked. The post answers `unreadable` at once,
though a neighbour has synced them. Had no neighbour got them, the post would have dropped them with its term, after their publisher had gone on.

The post gave that answer unless a gap was being refilled. Gaps were counted only behind the live run, which never passes the newest block. So a hole there counted as sought in vain before anybody had sought it.
Now every hole that the post has marked is a gap, and one that it has not marked is never called unreadable.

The checker reported it as a delivery from two disks, which was not what had gone wrong. The simulator looks on disks only for updates whose publisher still waits, so it had stopped looking for these.

Seed 2305843009305695498 was the checker's fault. A tablet heard news, sent an urgent value, and was cut off for 11 s. It sent two statements, as [designed](../../docs/design/reports.md).
The checker allowed none to a run that had heard news. But only the post's answer tells a run that. Such a run is now allowed those that follow a wait of a second or more, and still no other.
