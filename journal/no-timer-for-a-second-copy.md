# No timer for a second copy

[Two proofs](two-proofs-and-one-deadline.md) were needed only while the second copy made progress, and only while its disk answered the roll. Testers lost over 11,000 accepted updates with one disk,
once [with a slow spare](bugs/slow-spare-leaves-a-segment-on-one-disk.md) and once [with a stalled one](bugs/stalled-spare-leaves-a-segment-on-one-disk.md).

## What a tablet does while it waits

| option | verdict |
| --- | --- |
| A longer timer | Any timer loses to a slower spare. |
| Stop storing at the quota | With two tablets the site then takes no order and no call for help, with gigabytes free. |
| Stop storing, and go over the quota only if the post finds no other witness | It needs the old rules for stepping aside and being recalled, which paused acceptance for 1.7 to 7.6 s. |
| **Go over the quota while the post has its copy and the disk has room, and then stop storing** | Chosen, and the only one built. It deletes those rules. |

## Whose room counts

One proof must still do where the site has no room for two copies ([K8](bugs/K8.md)).

| option | verdict |
| --- | --- |
| Members that answer, as before | That is a timer of 3 s. |
| Every member on the roster | A tablet that never leaves its box would stop a small site for good. |
| **Also spares that have ever run, and members that had room for everything when they last answered in this term** | Chosen. Spares are known from the signed facts, which outlast restarts. |

A post that was replaced does not count against a full disk until it answers again. It is usually destroyed, and every takeover would otherwise need a revocation before the tablets could shed.
An answer to the roll now has the member's true room, so that a remembered one lapses when the stream outgrows it.

## What a silent member is worth

That rule was wrong both ways. A large tablet that was off before the first roll [did not count](bugs/unheard-room-is-not-counted.md), and one that died after it [stopped the site](bugs/one-dead-tablet-stops-a-site-of-small-disks.md).
No node can tell a dead tablet from one that is off, so the question is what the doubt may cost.

| option | verdict |
| --- | --- |
| Every silent member stops a full disk from shedding | One drowned tablet stops all orders. |
| Every member on the roster counts against a quota | Tablets have no roster, and one that never leaves its box would undo every quota. |
| Every member that has run counts against a quota, for good | Built. After a post was lost and replaced by hand, tablets never shed again. |
| **The same, since the last forced promotion** | Chosen. An operator who forces one has given up on the silent. |

A spare is there to be the second copy, so it is still waited for with full disks. So is a tablet that has said that it is large, which it now does to each new neighbour: giving up on that one was built too, and undone, since its silence is a timer.
