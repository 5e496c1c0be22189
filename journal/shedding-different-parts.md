# Tablets shed different parts, by a plan that each works out

Replaced by [only-copies-that-exist.md](only-copies-that-exist.md): this plan counted copies that did not exist.

## The problem

A 64 GB tablet is full at hour 51, all of them at once, and the post then has no witnesses. A quota cured that, but every tablet dropped
the same oldest segments, which left those on the post's disk alone.

## Options

| option | what is wrong with it |
| --- | --- |
| Each sheds at random | Right for 800 tablets. With three that each hold two thirds, a quarter of the segments end up with fewer than two tablets |
| Each keeps an arc of a ring, placed by its number | Needs the site's size and equal disks; with neither known it needs up to twice the room |
| Shed what most neighbours hold | Two tablets shed the same segment at once, and a line sees too little |
| The post assigns shares | A master, signed plans, and nothing while the post is down |
| **Flood each member's room, and let all compute the same shares** | Chosen |

These were judged on paper; only the last was built. Each old segment goes to the three members with the most room left, the post and spares
having no end of it. In 300 drawn sites that fills the disks exactly: it fails only one segment past what any assignment could hold. A hash breaks near-ties, so
when one of 40 keepers goes, under a twentieth of the other copies move.

The list holds the roomiest 128, is silent until some tablet is half full, and ages by the stream's length and not by a clock, so an idle site sends nothing.

Two copies on tablets would be a poor use of 800 disks. Outside its share, a tablet sheds the segment whose age times a draw of its own is
greatest. That keeps a recent run whole, for neighbours that were away, and ever fewer of the older ones.

An explicit quota follows the same rules. Oldest-first would have kept its old meaning, but is how a site came to have one copy.

## What went wrong

- **History outran its reader.** On a fast link a small tablet fetched and shed segments before its reader saw them. The courier now waits two segments ahead of a reader that is moving.
- **A share and a gap fought for the same room.** The tablet fetched its share, shed it for the reader's sake and fetched it again, while the gap starved:
  4 of 150 random runs. The share now waits until the gap is closed.

## Slots stay fixed

Small updates cost 30 GB a day because each took a slot of its own. Slots of any length would need an index. Packing them for some milliseconds fills the slots
and saves air time too, so the store is unchanged.

## What is left

A member's word on its room is not signed. One that lies can put copies in the wrong places and silence the warning. It cannot touch the post's copy.
