# What a void term accepted, and its mark

## The problem

A site from the first release was split, and its promoted spare accepted 100 updates. `site upgrade` at the post retired the shared key, which made the spare's
term void. After the heal the 100 updates sat on three disks for good, and nothing said so. [The rule for void terms](keys-of-their-own.md) had a thief in mind, but the facts look the
same when the spare is honest.

## Options

None but the last was built.

| option | why not, or why |
| --- | --- |
| Always publish a void term's updates as recovered | A stolen spare could then publish for ever, through any tablet that had not heard |
| Do so only for the shared key | A spare revoked under the first release still has that key |
| Have `site upgrade` refuse unless every spare answers | Revoking a stolen spare must upgrade at once |
| The operator signs a release with `site.key` | That file is meant to be kept away from the post, and whoever can publish there could retype the updates anyway |
| **Any post or spare in good standing signs a ruling** | It gives no power that the signer lacks |

The last has a gain that I did not expect. A spare that gets its own key in the upgrade *knows* that the void term was its own, and can say so under
that key. So the case that was reported needs no operator at all: the audit's `upgrade-while-split` has all 100 back within seconds of the heal. A ruling lapses when its signer is revoked, or a thief would sign one in advance.

The warning comes from the term's opening, which every node has. The count of updates is known only where they are kept. Sending counts to the post would have meant
claims for branches that nobody may fetch, and I left that out.

## The mark

In campaign seed 3011046, two tablets came back from a void term with its mark, which covered 11 more updates of the true post than any other. Their neighbour
would not take that mark, since it was for a newer term, and stayed behind for good.

My first thought was to drop a void mark. But a node keeps only its newest, so it would be left unable to deliver anything while the post is down. Honouring it
everywhere is worse: a thief can put the fork at packet 2^30, and every true mark would then look old. So it counts only where the packets up to the fork are held, and never at the post.

Writing that showed another fault. A mark is sent once, and one that counted for nothing in the receiver's term was forgotten, even though it would count in the next (seed 7756680). Each
neighbour's newest mark is now kept and judged again whenever the node learns something.

## Edge cases

- Dismissed updates can still be republished. A later `--dismiss` stops those that have not been published again yet.
- A dismissal covers only the updates that were withheld then. If later ones turn up, the warning returns and counts them all.
- A tablet that needs room hands its dismissed updates to the post, which may then have the only copy.
