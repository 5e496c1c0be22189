# Gaps in a publisher's counters

A post is offered a publisher's update 21, and has no update 20. Either 20 is still on its way, or an earlier post accepted it on a branch. After its first term the post
[always assumed the second](bugs/second-update-overtakes-the-first.md), and then told the publisher to skip 20.

| option | verdict |
| --- | --- |
| Never take a gap | A feed that moves across a split would stop until the split healed. |
| Refuse for good unless a branch is possible | A post that is restored from an image cannot tell that one is, and nor can any post once a branch's disks are all gone. The feed would stop for good. |
| Take the gap, and publish 20 late if it comes | Readers would [keep the older reading](bugs/rerun-puts-old-readings-after-new-ones.md). |
| **Take it on the publisher's word, after a wait** | Chosen |

These were reasoned out, and only the last was built.

An offer now says whether the update before it was accepted. A pipeline says so of its first open update, since that is what `sent` means. An offer without that word is only ever taken in order, by
whatever paths and in whatever terms its fellows come.

A program can give that word wrongly, as by two requests that race. So the post waits first: 0.5 s where a branch or a hole could explain the gap, and 10 s where only lost disks could. The first is within the second
for which a pipeline retries by itself, so a publisher that moves after a promotion sees no refusal.

The word is never repeated back as a fact. An offer from within the gap gets `unknown` until its branch comes, or every tablet has said that it has none. It is then refused.

## Proof in place of the term's count

Testers broke that in three ways. A post in its first term refused for good what a promoted spare had accepted. A later one believed a false word, though no branch could exist. And "every tablet has said" went by answers from before the split.

Now a gap has the post ask every tablet afresh, and only answers from within its term count.

| the post knows | the word is |
| --- | --- |
| A hole or a branch, or a promotion since which not all have answered | Believed after 0.5 s |
| An earlier promotion, or a revocation, so that disks may be gone | Believed after 10 s |
| That all have answered, and have no branch | Refused for good |
| That some are silent, and that the site has a spare | Believed after 10 s |
| That some are silent, and of no spare | Neither. The publisher keeps trying. |

The last row costs availability: a feed that comes from a spare of which this post has never heard waits until the sides meet.

An offer from within a gap is no longer refused once it is proved absent. It is published late, which is safe now that it can be [marked as superseded](superseded-updates.md).
