# Saving acknowledgements

[The roll call](calling-the-roll.md) left the truth with the tablets. A post that restarted listed a crew as missing or silent that it had listed as having acknowledged.
In one trial the tablet's disk and the post both died, and a plain tablet was promoted. So a file at the post, or at each spare, is not enough.

Only the last option was built. The figures are arithmetic, for 6,000 tablets.

| Who else keeps an acknowledgement | Cost | Why not |
| --- | --- | --- |
| The stream | An update for each batch, in every log | Readers would get updates that nobody published, and numbers would have gaps. |
| The tablet's neighbours, with its signature | 84 bytes for each, so 8 MB from each set of keepers to hand over 16 orders | Six times the receipts' bytes, and again at every change of post |
| Every tablet, as the post's signed list | A frame on every link and a write on every disk, for each batch | Every tablet pays for every other's acknowledgement. |
| **The post's neighbours, as its signed list** | Two sheets of under 500 bytes for an order | Chosen |

A sheet is only the post's word, so a thief could sign false ones. A post therefore never signs again what it was handed. It believes each sheet only while that term's key stands, and tablets repeat what a revoked post confirmed.

The first plan saved all sheets as one value, which would rewrite up to 2 MB on the witnesses' disks at each batch. They are slots in a file instead.

A post at first listed an acknowledgement as soon as it heard it, lest failing disks should show "not acknowledged". That [let a restart take one back](bugs/listed-acknowledgement-is-not-yet-saved.md). It now lists one once it is saved, and says until then that it is still gathering.

Who has only received an order is still not saved. That would cost the same writes for every urgent update, and "missing" sends the dispatcher to the voice radio, which is safe.

## Edge cases

- Two of a tablet's neighbours also save its acknowledgements, and deliver them if it dies, if it and the post lose their disks, or if the post was stolen. Each keeps 2,048.
- The post asks who has received its latest 16 orders. For an older one, or a crew's urgent report, `order status` asks the tablets and waits up to 3 s. It says if more answers may come, which a large site needs longer for. The post asks about 8 of those at a time.
- A tablet remembers each acknowledgement until a post has saved it. It also remembers at least its latest 512, and 512 other urgent updates. To acknowledge an older update it needs that in its log, or a link.
- If both sides of a split accepted a retried order, acknowledgements from both sides count. The post knows the loser's cursor too, once that side's lists have reached it.
