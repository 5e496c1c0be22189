# One fate for each report, and no long wait for an SOS

Testers lost SOS in three ways and held them up in three more. A report's fate lived in five lists, of which a retry asked two. Sharing and saving were each tried once.
The options were weighed by arithmetic, and only the chosen ones were built.

## Where a fate is saved

| Option | Why not |
| --- | --- |
| Look in the recalled reports too | It misses replaced reports and outdated positions, which are most of them. |
| Keep each report's empty receipt | 8,192 long names would fill a FAT32 folder, and the node lists its folder often. |
| **A ring of 64-byte slots, written when a report's files go** | Chosen. One file of at most 512 KiB, and a spoilt slot only makes one fate "not known". |

## What may pass what

At 4 KiB a second, 100 urgent pictures of 30 KB hold an SOS for 15 minutes. But "SOS" and "We are safe" must not change places.

| Option | Why not |
| --- | --- |
| The newest urgent report goes first after 30 s | "We are safe" passes the SOS before it, or the other way round. |
| A report passes those on other subjects | Chat with a subject for each line would come backwards. |
| **Short reports pass more than a window of long ones, and never each other** | Chosen. Behind 20 pictures, five short reports are all published within 5 s in the simulator, where the pictures need 3 minutes. |

A backlog of short reports still holds an SOS for its time at the ration: about 5 minutes for a full outbox of the shortest. Nothing tells a beacon from a call for help.
An urgent lane now has only 168 pieces on their way. With 1,024 reports there, the post dropped those at the back as abandoned, and a later one passed them.

A first plan moved a short report forward in the queue. After a restart two reports could then name each other as the one before. So the queue keeps the order of sending, and a report names only an earlier one.

## What shows that a report's turn has come

To find the report before it in the log shows nothing if that is a retry. A piece could say when that one was queued, but neighbours have saved signed pieces of the present format.
So the post remembers the last 32 of each lane that had their turn. If it has forgotten, the sender's next question names none.

## Whose files they are

An owner in each file needs new formats for reports and the book, and leaves out all that earlier releases saved. One empty file for the folder covers every kind. It was first written before the ledger
opened, which changed a folder that the node then refused.

## Edge cases

- A report that may be out of its turn has `"passed":true`. The post has waited 30 s for the one before it, or it is urgent and its tablet could not read all of its outbox, or it comes late, as from a neighbour after its tablet lost its disk.
- A program that needs a key while its node is down makes its own, and puts a drawn one and a space before that once it can. Its own part alone then names the report.
- Under a key that is only your own, no report replaces another until the outbox is full.
- A post that lacks old history may be unable to tell whether it has published a report. It waits up to 30 s while that history is on its way, or 2 s for an urgent report of which only the key is in doubt.

| What happened | What becomes of it |
| --- | --- |
| The tablet's disk is lost before the report arrives | It still comes if a neighbour has it. Neighbours save every report: at once, or after 1 s if it is routine and the post is in reach. Out of the post's reach, `outbox` says if none has it yet. A neighbour that lacked the time or room for some reports, or has given its copies up, tells the emptied tablet so. That lists the newest as `lost`, names the neighbour, and counts the rest. Until it can tell, a neighbour that has given copies up warns of that for a day. |
| Neither of its two files can be read | After 30 s `outbox` names the files. The node keeps trying, and sends the report if the disk recovers. |
| The device is enrolled again with its `log/` in place | It is not sent under the new name. Its files are renamed `former-*`, with the old member's acknowledgements, and a warning says so. |

| For each tablet | Limit | Past it |
| --- | --- | --- |
| Urgent reports | 4 KiB a second, or 64 KiB at once, counting 250 bytes extra for each. After 10 s at that limit, short ones have 64 KiB a second while the stream has room. | They wait. |
| Its neighbours' urgent reports that it keeps | About 15,000 short ones, and 16 MiB of long ones. Short is up to 3 KiB. Less on a small disk or with `--quota`. | The neighbour that has most loses its oldest. |
| Its neighbours' routine reports that it keeps | About 7,500 short ones, or 8 MiB, and likewise less | The neighbour that has most loses its newest. |
| Accepted reports that it keeps, in case the post was stolen | 64 MiB, counting 1 KiB extra for each. They take at most a twentieth of the disk or the quota, or 12 MiB if that is more. | The oldest go. |
