# Evidence to slow the post

## The problem

At 6,000 tablets, some tablet is always sick. The fifth run of that many real processes accepted 53% of its load and was 103 s stale. For 69 s of it, 24 tablets on one starved machine held the post to 23 updates a second.
Any tablet that was behind could slow the post unless an exception applied. [Each earlier fix](returns-and-a-new-post.md) added one, and the next run found a hole in it. The last failed if the backlog was a gap, or if a pile made the load look flat out.

## The design

A tablet may slow the post only while it has evidence that its links are what holds it back (`admit/evidence.go`).

| it needs | or else it is |
| --- | --- |
| To be run in time: no more than 40 ms late for its timers and frames, for three quarters of the last few seconds | *Starved* |
| To take in half of what could come from neighbours that hold what it lacks, or from the current tablets in its reach. That lapses after 3 s, and new links have 8 s to show it. | *Slack* |
| Not to be merely level with a neighbour that is behind, which can ask for both | *Following* |

A tablet in any of those troubles leaves the window, and asks for no ceiling. A gap is judged as any backlog is. That replaces two exceptions in `admit/load.go`: the one for a gap, and the one that waited for a slow tablet after two minutes.

A late tablet that still [fills its links](bugs/busy-tablet-with-a-full-link-is-left-behind.md) is not starved.

Two things keep the rule from letting the post run away from the whole site.

- **Where most tablets are in trouble for 10 s, the post waits for all,** until the load has fitted for 30 s. It counts them from their reports, and says so in its pulse. Without that, four starved tablets of six lacked 13,000 to 17,000 updates after 100 s, against under 3,500.
- **A tablet that takes in more than four radios could bring is never in trouble.** On cables it is always processors that set the pace.

A starved tablet that relays for others, on a site with no other links to choose, stays in the window for as long as it makes up for each freeze within 3 s. One that says it is catching up relays poorly: a slice that every packet must cross carried 76% of a load that it could have carried whole.

The trouble and the post's word are added fields. A tablet of the last release knows neither, and slows the post as before. A post of that release never waits for all.

Freeing the post was half of the work. Healthy tablets kept their links to the sick, which brought them nothing, and were then truly the cut. So `peers/returning.go` and `peers/starved.go` add these, among twelve or more peers:

- A tablet whose other links cannot bring the stream takes back all doors but one. The post keeps none.
- A starved tablet holds two links at most, to current tablets, and bids for no second one.
- A healthy tablet that has only just dropped out of the window still competes for links as a current one.

## What was tried

The site has 24 tablets in two camps, under a load of 400 on links of about 200. Four return starved, and four more are starved for 24 s of churn. Then the post dies. *Stale* is the 95th percentile of the worst healthy tablet. All runs are simulated, and each row from the fourth on adds to the one before.

| option | seeds | stale, s |
| --- | --- | --- |
| As it was | 4 | 33 to 42 |
| Close only the hole for a gap | 4 | 33 to 43 |
| [Close both holes](lost/one-more-exception-for-a-slow-tablet.patch) | 4 | 7.6 to 9.5 |
| Evidence, with no change to links | 4 | 4.0, 4.8, 5.5 and 18.7 |
| Take doors back, count links that could be had, and wait 10 s before waiting for all | 8 | 3.4 to 12.3 |
| Know a linked peer by its pulse where scans miss it, and let a dropped tablet compete | 8 | 2.8 to 4.6 |
| A starved tablet holds two links | 10 | 3.2 to 4.4, and 5.2 |
| It bids for no second, and the post lends none | 10 | 2.9 to 3.8, and 5.2 |
| **Price a door by the real stream, and let a gate keep its doors longer (kept)** | 10 | 2.9 to 4.6, and 6.5 |
| Also count doors among eight to eleven current peers (not kept) | the same 10 | 2.9 to 4.6, and 5.2 |
| The same site with nobody starved | 4 | 2.7 to 3.3 |

The aim was 5 s on every seed. On ten more that nothing was tuned on, the finished design gave 3.2 to 4.5 s on nine, and 7.2 on one. In the two misses that were traced, churn had left healthy tablets 2 s behind just as the takeover added its 3.3 s. The last three kept rows gain nothing here. They are for a healthy tablet that returns among starved ones, which the campaign showed gaining 53 to 64% of its flow.

Five real processes ran on links of 400 under a load of 600, with one tablet stopped for 99% of each 0.6 s. Each row is one run.

| on the last release | the post accepted, a second | the starved tablet lacked | it was current, after it recovered |
| --- | --- | --- | --- |
| All | 469 | 2,100 | 18 s |
| None | 600 | 6,600 | 28 s |
| The three other tablets | 599 | 5,500 | 25 s |
| The post and one tablet | 601 | 5,200 | 23 s |
| The starved tablet | 599 | 3,200 | 3 s |

Against the last release, on new seeds and with other changes of that day too: 40 of 40 drawn sites flat out keep every promise, from 39, and 38 of 40 drawn days, from 39. Three valleys of 120 are 2.7, 0.7 and 1.3 s stale, from 1.2, 0.9 and 1.0. An earlier build with this design passed the lost day, and gave 1.0 s for the first valley.

## What it costs

- **The starved pay.** On that site they are current 29 to 51 s after they recover, where the post used to have them current in 0 to 7 s.
- **A machine that is far too busy** leaves its slowest nodes behind, where it used to slow the post for them, unless they are most of the site.

## Wrong guesses

- **That full links alone would tell.** Starved tablets often took in 70 to 100% of what their useful links were rated at, in bursts. Lateness parts them cleanly: about 0.6 against 0.
- **That the post could wait for all as soon as most were in trouble.** Two starved relays beside the post made followers of everybody for a few seconds, and the post then waited for the starved for good.
- **That a healthy tablet loses nothing by leaving the window.** It was then shunned as one that had returned, had only the starved to link with, and was 12 s stale.
- **That a gate should take a door back as soon as the pace passes its supply.** The pace is a tenth over the load. Gates with 198 for a load of 170 dropped their second doors, and the post stopped for the district on three seeds of four.

## What is not shown

No run of 6,000 has had this, real or simulated. A tablet with full links still presses for a short backlog that will be up to 15 s late, since both rates are noisy. A smaller allowance was not tried.
