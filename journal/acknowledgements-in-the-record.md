# Acknowledgements in the record

The runbook wipes the machines after an export, and the export had only the stream. An inquiry asks who acknowledged an order, and when. [The post's sheets](saving-acknowledgements.md) already said who, and nothing said when.

## When

Only the last option was built. The figures are arithmetic.

| Where the time is kept | Why not |
| --- | --- |
| In the stream | Readers would get updates that nobody published. |
| A file at the post | It drowns with the post. |
| A file at each neighbour, by its own clock | A spare that is no neighbour would have none, and tablets' clocks are not the site's. |
| The tablet's own time, in its receipt | It is the better answer for a crew with no link. But it changes the tablet's book, its word and its receipt, which would be a third longer, and the post must still save it somewhere. |
| One time in each version of a sheet | Only the last version is kept, so all would get the last crew's time. A full sheet has no room in its slot either. |
| A sheet for each batch | About 25 slots an order for 40 tablets, so a shelf would last 650 orders. |
| **Sheets of times, which grow** | Chosen. About 3 bytes for each acknowledgement, so one sheet an order up to 120 tablets, and 50 for 6,000. |

They are signed, saved and handed to later posts as all sheets are, but after the rest. A shelf has room for 8,192, and then drops the oldest. A new post hears of 16 orders' acknowledgements again, which would be 800 sheets for 6,000 tablets, so it times only those that no earlier sheet of its own shelf lists.

The time is the post's, so the column is `no_later_than`. A time counts only beside the same term's sheet of who, and so can list nobody.

## Never a no

A running post can say that its list is complete, because it can ask. A stick cannot, since the crew may have acknowledged a second before its tablet sank. A list of those who did would pass for complete, and a warning on standard error does not travel with the file. So every addressee has a row, and the only other answer is `not known`.

The stick keeps sheets and rosters as they were signed, and `read` checks them. So a revocation that a later export brings also voids the thief's sheets, and `--site` covers the table. The manifest's version is now 4, since an older release would add to a stick and leave its receipts and index behind.

## Left out

- A tablet's own book is not exported. Its neighbours have its word, but one that acknowledged alone and never linked again is `not known`. So are the fifth release's acknowledgements until a post has gathered them.
- Rows have enrolled names. The call sign at that time would need every labelled update before the order to be unpacked.
- A cancellation that names no addressees has a row for every tablet.

## Checks

At the end of each trial of the campaign, the disks are exported to one stick, which may list no acknowledgement that was not made. With a planted fault that took receipts for acknowledgements, 3 of 3 trials failed.
Nothing in the campaign holds a stick to listing all that its post did, or checks the times. One staged test does both, through a split and a takeover by a distant spare.
