# Addressed orders

**Problem.** On 61 real nodes, "Boat 12: go to the school" alarmed all 40 tablets, and "Acknowledge all" then acknowledged real orders unread.
Only the chosen design was built. The others lost on reasoning, and have no numbers.

## Who works out the addressees

| Option | Why not, or why |
| --- | --- |
| Each tablet compares the names with its own | A tablet that reads orders first may lack the directory, and a team that changes would change old orders. |
| The publisher sends members' numbers | A retry after a change of teams is then other content under the same key. It is refused though the order went out. |
| **The post adds the numbers, outside the content** | Chosen. The label has the names (`To`) and the set (`For`). Names and retries leave the set out, as they do a grace. An unknown name is refused only after the search for an earlier copy. |

The set is a bitmap with runs of zero bytes counted. Any set among 6,000 takes under 1,200 bytes, and one tablet 1 to 4. Gaps as varints cost a byte a member, so a team of 2,000 would not have fitted in a label.
Every doubt falls towards ringing: an empty or malformed set is everybody, members that the post's roster lacks are in every team, and readers get `for_others` and not `for_us`.

A second reader (a model) found a way in which that failed: `cot-out` reads from a spare while its own node is down, and took the spare's `for_others` for its own. A client now passes that on only from the first node that it was given. It upheld the changed checks.

## Where teams are kept

The review put a directory in the state. For a roster of 6,000 that is 6,000 updates at the first start, which each late tablet must fetch, and a post must decide whether it has published them before.
So the teams that a member is enrolled in are in the signed roster, which posts and spares already have. Certificates leave them out, so no frame grows.

## Who hears that an order has ended

The first guess was to let the post address a cancellation to the order's set, and be done. That is kept, since it gives the right list of receipts. It is not enough, because an order for others may take the subject of a crew's own, which then left its screen with no word.

| Option | Why not, or why |
| --- | --- |
| Refuse such an order | A team that has lost a member could not be given a new order under its subject, in an emergency. |
| The post adds the old addressees to the new | They are alarmed for ever after. A cancellation in between breaks the chain, and a late tablet misses it. |
| **The picture shows it as a cancellation** | Chosen. It stands until the crew acknowledges it, unless the crew's own next order follows it. |

The first version judged each message once. A test that reads twelve stories in random orders failed six, since the order may be read after its end. Each message of a subject now has its ends judged again.

An independent tester (a model) then broke it with splits, on 4 of 4 random runs of real nodes. A superseded removal ranks before every other update of its subject, so it was taken to cancel later orders too, and **a standing order rang as CANCELLED**.
The fault was to judge each message by its neighbours in the state's order. There is now one rule for the subject: either the crew's last order holds it, or the first message after that order, by the posts' times, stands as its cancellation and quotes it.
A rerun found one more: a message that had rung as a cancellation, and then lost that part to a recovered one, rang as the other crew's order after a restart.

Its builder feared, from reading, that a crew which crosses between the sides of a split could miss a second cancellation. Random stories of a crossing and a heal did not show that, in 2,000 seeds on the map and 500 in ATAK.
After each update the crew follows just the order that holds the subject. A first test that seemed to show it was wrong: its order had been overruled before it came, and never rang. The stories do not cross twice, or read out of order.

A second reader (a model) upheld that the simulator's check skips a cancellation with no `To`, since that takes its addressees from the state and not from its body. So no campaign checks whom it is for, and one test of the command does.

## The live page

For 6,000 tablets that all report, the overview was 2 MB each time. Asking less often would have left the verdict 40 s old. The post now picks the rows that the page shows, and the page also waits until its last fetch has averaged 40 kB a second.

That wait is at most 5 s, so that the verdict stays fresh, and a dispatcher who asked for more rows went over the limit. The overview is now compressed. These are the bytes that Chromium was sent over 15 s, once each, by a real post with a roster of 6,000, three running tablets and 16 orders.

| Rows shown | Before, kB/s | After |
|---|---|---|
| 100 | 22 | 8 |
| 1,100 | 36 | 12 |
| 2,100 | 66 | 13 |
| 6,000 | 184 | 11 |

Rows of tablets that report are longer. For 6,000 made-up ones, 1.9 MB became 101 kB, in 12 ms. Real figures will be less regular.

## Rosters as spreadsheets save them

Of 103 variants of two rosters, three gave other teams in silence: a team's number as `1.0`, in full-width digits, or as `1E+00`. The second was the worst, since an order to team 1 went to all of it but one boat. An address now takes the first two for the plain number.
The third is left, since it changes the whole column, and the order is then refused with the nearest names.

## Call signs and shifts

`tidecast crew` publishes under `roster/`, with a subject for each member and field. One subject for a whole member would have needed a read before each write, and a split would have lost one side's change.
The state holds only changes, so a site that makes none pays nothing.

"Old reports keep their name" could have been worked out by each screen from the history of those subjects. A late tablet lacks that history, and so does a reader of JSON. So the post puts the call sign in the report's label, outside its content.
A report that has reached no post gets the call sign that the screen knows. With a call sign that changed every 3 s forced on all reports, 20 campaign seeds of a boat that keeps losing its disk and links kept every promise.

A post that cannot read the whole state may be wrong about a team, so its order waits 2 s and is then for everybody. The first version counted that from the first try, and two of 30 seeds alarmed the wrong crews:
a new post's table stops at the mark, which had yet to reach its first packet. No order could have been delivered sooner, so the 2 s now count from there. Both pass, and so do 60 fresh seeds.
The checker has no excuse for an order that goes to everybody, so a seed with a lasting hole at the post would report it. No simulated operator changes a team or a duty yet.

## Edge cases

| Change | What follows |
| --- | --- |
| A call sign that is another tablet's name | That one must be off duty or revoked, or have a new call sign. If it has none, it becomes `Boat 5 (former)`. |

- If both sides of a split give one call sign to different tablets, an order to it alarms both.

| Case | Who is alarmed |
| --- | --- |
| An order for others takes its subject | The new addressees get that, and the old ones get "CANCELLED:". |
| The post's `roster.key` lacks some tablets | They count as being in every team, and cannot be named. |
| A reader has turned from the first of its `--node`s to another | It is told of no order that it is for others, so ATAK gets them all. |
| It is retried on both sides of a split, whose posts disagree on a team | The lists go by the side that wins. A map on which it has sounded keeps it. |
