# A key for each post, and what a revocation does to terms

## The problem

The post and every spare held one secret, and revocations named a number. Five failures followed, each now a test. Any local program could
promote a spare. A revoked spare's `post.key` worked in another tablet. A revoked spare, promoted out of reach, fenced the post through a tablet
that returned. 4,294 promotions wrapped the term. Revoking a tablet cut off another that had been given its number.

## Which key

| option | why not, or why |
| --- | --- |
| A fresh secret in each `post.key`, certified by the site | The file is still a bearer of power, and needs binding to the member anyway |
| A list of posts in each tablet's folder | Every new spare would mean touching 800 tablets |
| **The member's own key, and a public appointment in the tail of ballots and openings** | No new secret. Each fact checks alone, in any order. It costs 101 bytes twice a term, and nothing a packet |

Since an appointment is public, it can travel through the mesh. That is what lets an existing site move over with one command and no file carried.

## Which terms of a revoked key stand

This was the hard part. Two histories leave the *same* facts: "B was promoted, served for a day, and was then revoked", and "B was revoked, and
a thief then promoted it". The first must stand and the second must not, and there is no clock. Somebody has to say which it was.

| option | fault |
| --- | --- |
| All of a revoked key's terms are void | Revoking the post rolls every tablet back to nothing |
| Each node refuses what it hears after the revocation | Nodes disagree for good, and an emptied tablet cannot fetch the history |
| The post outbids the thief | Tablets follow the thief meanwhile, and the poll builds on its term |
| The live post signs the cut when it hears the revocation | An old post that returns hears the revocation first, and voids its successor's day. Waiting for quiet leaves the thief a window |
| The revocation names the key's last term, as a node knows it | A node that missed one restart of the post voids the live term |
| **The revocation names the end of that term's tenure (its million)** | Only a missed *promotion* is misjudged, and that is the case which no rule can tell apart |

The options that lost were argued through, not built. Standing is then a pure function of the facts, and of two revocations the stricter wins.

A node that hears no working post may have missed a promotion, so the command then voids nothing, and says to run it again. That can cost a
fence, which is time; the other choice can cost accepted updates. The exception is revoking the post that the node last followed, which is the usual
case of a stolen post, and where silence is expected.

A revoked key can still count up inside its tenure. A post in that same tenure therefore moves to the next when it hears the revocation. The same rule
moves an upgraded post from the shared key to its own.

What is left: a revoked former post can lengthen its own branch among tablets that have not heard, and that is published as recovered. It cannot be told
from a lost post's last accepted updates, and I chose to keep those.

## What the tests found

Void terms break the assumption that a newer term is one to wait for. I had changed the promise, the newest term and alignment, and missed three:

- A reader whose cursor was in a void term waited for ever, where it should have had a branch notice.
- A spare with an emptied disk signed with the shared key, and heard of that key's end while the ballot was on its way to the disk. Nothing made it bid again.
- A void branch can hold the only copy of a lost post's last updates, beneath the thief's. Ignoring the branch lost 100 accepted updates; that part is now claimed under its own term.

## The overflow

A wider count would change every stored packet. Instead promotions may use up only 16 tenures beyond the newest term that really opened. After that a
repeated one makes no ballot, which matters too, since every node keeps each for good. I first allowed one tenure, but insisting is how an operator outranks a
promotion that is out of reach. Above 4,000,000,000 a tenure is 1,000 long, which gives 298,000 real takeovers, and 967 more to a site that the old arithmetic had driven to its last million.

## Proof for a promotion

A token file that the node writes fails on a read-only disk, and a client that sends whatever file a server names can be made to leak one. An HMAC of a
one-time challenge under the node's own secret writes nothing and shows nothing.

## The seal, and versions

The header went from 5 bytes to 2, so the seal from 21 to 18. One byte would leave 7 bits, and a burst of 100 lost frames would end a link. Cutting the
tag would weaken the cipher. The 3 bytes are 0.3% of a data frame. On 40 drawn sites the median share of the cut went from 0.918 to 0.926, on one seed, which I take for noise.

Hashing the sources into the handshake would catch every change of format by itself, but a renamed variable would then split a site. A recording of
frames changes with every tuning of the scheduler. So a fingerprint of the encoding functions is checked in CI, and a person says whether a change is a new version.

## Edge cases

- A name may be 64 bytes long. Its folder gets a simpler name, which must be unique: `Équipe 3/B` becomes `équipe-3-b`. Commands take either form.
- A file may have 32 MiB, 4 million cells and 100,000 members, with its headings in the first 1,000 rows. `site.key` and `roster.key` may also grow to 32 MiB.
- `site upgrade` retires the first release's shared key, and so does revoking any member. The first post, the present post and each spare with a `post.key` under `site/` get keys of their own, through the mesh. For any other spare, run `site spare` again.
- History and cursors stay valid. If a spare had taken over out of reach, and never returns or got no key, its updates are withheld.
