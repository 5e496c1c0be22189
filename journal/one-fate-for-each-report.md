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
