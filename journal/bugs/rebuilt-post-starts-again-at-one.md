# A post that is copied again from the key stick can start again at 1
- State: fixed
- Kind: wrong
- Case: `leads/rebuilt-post-starts-again-at-one`, K16
- Found by: an independent tester (a model)
- Test: `TestAPostThatIsSetUpAgainWaits` in `cmd/tidecast`, and `TestNothingInReachShowsAPostThatItsNumbersAreUsed` in `internal/protocol/ledger`

The post was lost after 100 updates. Its folder was copied from the key stick again, `log/new-site` and all, and started beside two tablets that had never been used. It accepted a new update as number 1.

**Cause.** Within the post's folder and on the air, that is a first start in every byte. The manual lets a new site start with two tablets. Nothing outside the post recorded that the first start had been used.

**The attempt.** Have a first start wait for most of the roster, or for `promote`. Any two such starts then share a tablet, which knows of the first. With that, this case passes. But a
site whose post starts with two of five tablets never accepts: `record/post-with-history-missing-says-current` starts just so, and could no longer be staged. No count of tablets
passes both. A large site is switched on a few tablets at a time, so nearly every one would need `promote` at its first start, which gives the overlap away again. It was not kept.

**Fix.** The site's folder gives out its first start once, and records that in `post.started`.

- `tidecast site install`, now the manual's way, writes that record and moves `log/new-site` off the stick. The same steps a second time give a post that waits. A second reader proposed this.
- A post that is run within the site's folder, as in the README and in this case, writes the record as it starts. A copy that is put there later finds it, and waits. The case passes for that reason alone: its site's folder outlives the post.

Deleting `log/new-site` is not enough, since copying one stick over the other deletes nothing. A plain copy by the released manual still starts beside two tablets.

**A wrong guess.** This entry said that nothing tells the two runs apart. It had looked only inside the post's folder.

| not built | why |
| --- | --- |
| Bind `log/new-site` to its time of birth, so that no copy counts | Every post that is set up by the released manual is a copy, and would wait for `promote`. |

**The limit.** Somebody copies `site/post` by hand to a machine, leaves `log` on the stick against both manuals, and later copies it to another. Or they rebuild from a second stick that was made before the install, and never renewed.
Take a post and four tablets. In one run the post starts beside tablets 1 and 2, and the others stay off. In the other a copy has first accepted updates with 3 and 4. The second test runs both, and finds the same bytes on the three disks in reach.
Nothing wrote to the stick, so that is the same too. The first run must accept, since connected nodes are promised the stream, so the second does. This is [a post restored from an image](post-restored-from-an-image-uses-numbers-again.md) that was taken before its first start.
No update is lost: when the sides meet, one becomes a branch and is published again. A copy of a post that has been started at all [is noticed](backup-keeps-an-old-promotion.md).

A second reader upholds this. The stick is the only other witness, and nothing wrote to it.
