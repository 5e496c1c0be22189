# Telling every tablet how long updates wait

## The problem

A site that was offered twice its cut showed positions 140 s old under "Live". `stale_s` was 2, and rightly so: each tablet had all that the
post had accepted. The queue stood before acceptance, at the post and in the bridge.

## Where the figure comes from

The post knows when each offer first reached it, through refusals too. It cannot see a publisher's own queue, nor the time for which it was
down itself. So the publisher has to say.

An age on each update would change all three formats of a request's body. It would also arrive late, since it would queue behind the very
updates that it describes. A report is therefore a request of its own, `POST /v1/waiting`. `Stream.Run` sends one each second, but only
while its oldest update has waited a second or more, so a healthy site sends none.

Reports carry no name. The post keeps the longest of each of the last three seconds, which takes three slots however many publishers there
are. A publisher that dies stops counting by itself. The price is that the figure falls up to three seconds late.

## How it travels

It is one field of the pulse, which already carries the post's values to every tablet. It is in half seconds, and is left out below that. So it
costs nothing on a healthy site, one byte up to a minute, and two up to two hours.

When the post falls silent, a tablet forgets its pace, but keeps its last wait. Otherwise old data would look live for the seconds before
`stale_s` has risen.

I did not add the wait to `stale_s`. That figure says whether the tablet or its links need attention, and this one says that the post is offered too much.

A large update counts as waiting until its last byte is packed. A lone photo on a slow mesh therefore shows as a wait of some seconds. That
is true of the photo, though the positions that take turns with it are fresh.
