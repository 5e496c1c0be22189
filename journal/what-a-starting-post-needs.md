# What a starting post needs

## The problem

Four open bugs gave one number to two updates with no `promote`: an image, a copied first folder, an old roster, and tablets restored by checksum. We looked for one rule that would end them, and replace the checks of files' times.

## Options

All but the last were reasoned, and not built.

| a post that starts needs | an image | a copied first folder | an old roster | goes on with any two tablets |
| --- | --- | --- | --- | --- |
| Tablets that have run without a break | Passes, if they were cut off when it was made | Passes | Passes | No, after a blackout |
| All but one of its panel | Passes beside the panel that it had left | Passes | Passes | No |
| Most of the roster | Passes, since two others may be the only witnesses | Caught | Passes | No |
| All but one of the roster | Caught | Caught | Passes | No: two tablets that are off stop every restart |
| `promote` | Caught | Caught | Caught | No |
| **What it needs today, with an anchor at every node** | Passes | Passes | Passes | Yes |

The table applies each rule to every start, and I concluded that any which catches one of the three stops a site that must go on. A second reader showed that this holds only for the image: a rule for first starts alone catches the copy. Each entry has the argument and the verdict: [image](bugs/post-restored-from-an-image-uses-numbers-again.md), [copy](bugs/copied-post-starts-again-at-one.md), [roster](bugs/old-roster-among-tablets-that-have-not-heard.md).
The fourth bug leaves a sign on the disk, so [it is fixed](bugs/tablet-restored-by-checksum-clears-a-posts-first-card.md).

I expected the anchor to replace the checks of the lock's and the state's times. It trails the stream by up to a second, and they catch most copies from within that second, so they stay.

## The post's time

A spare dated the post's clock by when it heard of packets. Six bugs came of that, since a packet may wait for a disk, a pause or a split, and an idle site makes none.

| option | verdict |
| --- | --- |
| An empty packet every 30 s | 3 MB of log a day on an idle site |
| The time in the pulse | It is not signed, so any tablet could end every value. |
| **The time in the signed answer to a spare's question** | Chosen. The spare already asks every 4 s, and the round trip bounds the error. |

That deleted the sightings, and the packet that a post made when its clock was set.

At first every briefing had the time. Those 12 bytes to members of the panel turned two kept trials red, on sites with no spare: `930043` got 80% of its rate, and `history-beside-a-trickle` a delay of 5.6 s.
Only spares get it now, which they alone need. Why those trials are so near their limits is not traced.

## Edge cases

| The situation | It starts to accept |
| --- | --- |
| The site is new | Once every tablet has answered, or at least two have and 3 s pass with no more |
| The site is new, but the post's folder was copied by hand, or installed from a copy of `site` or from a stick that keeps no times of birth | After `promote`, since another copy may have run |
| Its log is whole, and every spare that could have taken over answers | Within 30 s, if two tablets with working disks answer. If all that answer are new, emptied, or upgraded since they last heard it, it waits for another. |
