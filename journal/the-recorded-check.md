# The recorded check

Do `publish --follow`, receipts, reports, the state and files keep their promises on real nodes that fail? An independent tester (a model) listed those from the manual, and wrote [the check](../docs/laboratory/record.md) before reading their code.

## What it found

Twenty trials ran on ac139909, on a machine with ten times more work than cores. None lost anything.

- In three, [a retried put ended twice](bugs/retried-put-after-a-branch.md), which could bring back an old file.
- [Restated reports had no time](bugs/restated-report-has-no-time.md).

Eight more ran with the first of those fixed. In one, [a keyed report came twice](bugs/keyed-report-comes-twice-after-a-split.md).

**One false alarm.** The first check of expiry bounded the state's time by the next update's, even if that was on another branch. A recovered update also keeps its old time. The bound now comes from the next new update, and the time of reading.

**Do the checks bite?** Fourteen wrong answers were planted in a saved record, one at a time. Each was caught by the check meant for it.

## After the last fixes

`test/record/run.py` passed all eight trials on ef961c58 in one run, with 183 faults and 53,400 updates. Ten other seeds had passed just before, with all three fixes. The two duplicates needed rare races, so their own tests are the better evidence that they are gone.

## Earlier testers' scripts

164 of the 171 scripts for losses, wrong answers and security passed on 684d1f2a. The other seven are out of date, and each has a Go test in its place.

| Script | Why it fails | With that step ported |
| --- | --- | --- |
| `later-promotion-has-the-earlier-place` | It compares places without their nonces. | Passes |
| `photo-under-limit-dropped` | It reads a large photo as JSON. | Passes |
| `recovery-lets-in-a-revoked-thief`, `read-stops-at-a-void-term-on-an-upgraded-site` | They count on the old numbering of terms. | Pass |
| `rerun-puts-old-readings-after-new-ones` | It tries each request once. A split can make the post wait 15 s, as the manual says. | Passed 6 of 7. In the other, a later request that it tries once was not accepted. |
| `restart-forgets-damage-and-last-copy-is-shed` | The post mends the damage before the script can use it. | Not ported |
| `flipped-bit-moves-marker` | The spool has a new format. | Not ported |

Seed 17 of an earlier load script fails on the warning "cannot take over". The warning is true. Its split leaves each of two spares with one tablet and no post for 20 s, and all 34 sightings fall between 12 s into that split and 0.3 s after it. The script allows no such warning.

## With today's promises

Two of five trials failed on a value that was marked `again`, which the manual now allows after a split. The check allows one only after a promotion, and only over a retry that was first tried before it was accepted.
In one of the two, [no promotion had caused it](superseded-updates.md): a frozen post's unaccepted first try did. That was a bug.

The check had rejected every partial state, though a node that is cut off may rightly give one. It now allows one only from a fault until the site is whole again. No trial has yet met one.
It also holds each subject's last value to the clients' own times, so that the post's marks cannot hide an older one.

## Files, and the states of branches

Seed 746 failed on [a file that rightly came `again`](bugs/recorded-check-fails-a-file-that-comes-again.md). A state on a branch is now held against that branch, as some reader had it. In that seed's record 859 states are compared, where 627 were.

A tester's wider load script, with up to 25 nodes and failing disks, had failed on three seeds by ordering values and files by their first places. It was run again on those, going by `superseded` and `again`. All three then broke only its rule that all of a tablet's reports keep their order.
The manual now promises that only of urgent reports and of those with no subject, and allows the mark `passed`. By that rule the same three records pass, with 127,189 values of states and 443 readings of files judged.

## On a busy machine

With 32 cores and a load average of 90 to 460, 92 of 92 trials passed. Beside a whole run of CI, with the load up to 700, 21 of 33 did. No deadline was made longer, and CI runs seeds 746 and 1001.

| trials | what failed | why |
| --- | --- | --- |
| 11 | The site was not whole in 100 s, or clients did not end in 90 s. | The post stalled, and spares took over though no fault was made. Seven were of seed 1002, in one round: the post that was recovering a branch fell silent for up to 30 s, on two builds alike. What it waited for was not traced. Each of its reads there is a round trip through FUSE. |
| 2, one of them also above | Reports were `unjudged` before any fault. | All 19 were in the first seconds of the term of a spare that had taken over from a stalled post. A post gives that mark while its table of subjects is unsure, so it is true. The check knows only the faults that it made, and was given no excuse. |

Two of the eleven also seemed to break `durable`. Their final stream had been read while clients still published, and every missing update lay beyond its end.
