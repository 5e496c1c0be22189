# The journal

Each entry records one design decision: the problem, the options that were tried, their numbers, what failed, and why one won. An entry is not rewritten when the
code moves on, so its figures and its words are those of its day. [The manual](../README.md#manual) describes the product as it is, and [performance](../docs/performance.md) has
today's figures. Some designs that lost are kept as patches in [lost/](lost/).

[Bugs](bugs/) have entries of their own, and [one entry](what-correctness-cost.md) has what their fixes cost in speed. The testers and second readers that entries mention are models.

If you read only three, read [the prototypes](prototypes.md), [learnt quotas](learnt-quotas.md) and [nothing on hearsay](nothing-on-hearsay.md).

## What to send on a link

| Entry | Decision | Gain |
| --- | --- | --- |
| [Prototypes](prototypes.md) | Send random mixtures of blocks, so that far-apart links need not agree. | 97% of the cut on a strip, where the best uncoded rule got 29% |
| [Classes](classes-scheduler.md) | Request packets in 16 in-order classes. **Replaced** as the default by [mixtures](mixtures-and-quotas.md), and kept as a baseline. | Wastes almost nothing, but gets 35 to 78% of a cut of several full links |
| [Mixtures and quotas](mixtures-and-quotas.md) | Send plain packets where there is room, and a quota of mixtures where there is not. Its rules were **replaced** by [learnt quotas](learnt-quotas.md). | 95% or more of those cuts |
| [Resting links](resting-links.md) | The receiver silences links that add nothing. **Replaced** by [learnt quotas](learnt-quotas.md). | Wasted data fell from 62% to about 2% |
| [Learnt quotas](learnt-quotas.md) | Each link learns which symbols help its peer, and puts off any beyond its quota. Its doubling of a block's last symbol was **removed**, and its count of the shortfall **replaced**, in [the far side of a loop](the-far-side.md). | 40 of 40 sites keep every promise, from 27; 1.2 frames a delivery, from 1.66 |
| [Waste has a price](waste-has-a-price.md) | Have a post that deals thin what is wasted, and count waste fourfold where history waits. | On a busy machine, a reader behind a relay gains 17 to 24 a second, where it could lose |
| [Missing rows](missing-rows.md) | Name the packets that keep a growing block from being read, and let a sole supplier mix only what is needed. | p99 on slow sites fell by a sixth, and on 800 tablets from 0.53 to 0.47 s |
| [Lumpy delivery](lumpy-delivery.md) | Accept about 96% of the cut in the worst 20 s, learn more slowly on long links, and keep the AVX-512 loop. | A tenth less delay behind slow shortcuts; four rules fewer |
| [The far side of a loop](the-far-side.md) | Keep a quota for the gains that come last, and deal a ring its packets plain. | The worst rings in a row get 0.94 of the cut, from 0.87; slow rings are up to 0.9 s sooner |
| [Long round trips](long-round-trips.md) | Size the window by the rate and the round trip, and report it in slices. | Fast links with 100 ms get 0.98 of their cut, from 0.44 |
| [The first block of a storm](the-first-block-of-a-storm.md) | When a quota falls far, unfinished blocks get a new one. | p99 on a far, tight site is 3.6 s, from 4.7 |
| [A sliding window](a-sliding-window.md) | Mix across blocks, and only hold the post back. Modelled, and not built. | It keeps 28 of 40 sites; `coded` keeps 26 behind the same post, and 40 when told the cut |
| [One report a block](one-report-a-block.md) | Where the load fits, tell a supplier only that a block is whole. | 1.24 frames a delivery, from 1.29 |
| [Quotas that adjust](quotas-that-adjust.md) | Each link sets its own quota, and the post is only held back. Not kept as it stands. | In a model, a pace 15% over the cut keeps 20 sites of 20, from 9; but 2.5 points less than the right pace, and no help in fades |
| [One link covers another's fade](one-link-covers-a-fade.md) | What a neighbour lacks decides what a link carries. Built, and not kept. | Covering gains nothing; refusing to cover keeps 350 of 480 harsh sites, against 351 |
| [The ideal scheme](the-ideal-scheme.md) | Set each open miss of `rate` or `delay` beside a floor, where one can be computed. | Of 19 sites that miss, three are beyond the ideal too |
| [A credit with no search](a-credit-with-no-search.md) | Plan for the most that was admitted, and hold the post back by the age of what a tablet lacks. Built in the simulator, and not kept. | It keeps 118 sites of 120, against 119, but is half a second later and carries 4 points less in fades |
| [The bytes of a frame](bytes-of-a-frame.md) | Send a seed in place of coefficients, spread signatures, and leave out known header bytes. | 13% more updates where air is paid by the byte |
| [Finding a forger](finding-a-forger.md) | After a block fails, take each from one neighbour that vouches for it. | No honest node accused in 900 runs; the worst lag fell from 53 s to under 7 |
| [Tracing a forger](tracing-a-forger.md) | For an hour after a forgery, nodes say who sent their first false symbol, and speakers sign theirs. | A forger that never vouches is named, and a poser leaves a crowd its broadcasts |
| [Late or short](late-or-short.md) | Does a late block mean that the plan is too high? | Only once no more of it is coming. Two dozen rules were measured. |

## How fast the post sends

| Entry | Decision | Gain |
| --- | --- | --- |
| [Admission](admission.md) | Steer by the worst tablet's lag and intake. **Replaced** by [queues at links](queues-at-links.md). | 95% of a still cut |
| [Queues at links](queues-at-links.md) | Steer by the longest queue too. **Replaced** by [steering by shortfall](steering-by-shortfall.md). | A cut that falls from 700 to 40 keeps its promises |
| [Steering by shortfall](steering-by-shortfall.md) | Find the cut from the repairs that links are asked for, in three phases. Its phases were **replaced** by [three questions](three-questions.md). | A mean of 95.5% of the cut on 40 sites, rings included |
| [Three questions](three-questions.md) | Admit the least of what the cut carries, what a window lets through, and what tablets far behind ask for. | 117 of 120 uneven days keep their promises |
| [A cut that changed unseen](a-cut-that-changed-unseen.md) | Doubt the peak after a change that no load has tested, and leap to twice the peak once a loop is mended. | 120 of 120 drawn returns keep their promises, against 112, and 240 of 240 narrow sites, against 224 |
| [Observers](observers.md) | The post names them in its pulse, and waits for one only where a boat or a third disk depends on it. | Beside headquarters on 256 kbit/s, 199 packets/s, from 25 |
| [Catching up](catching-up.md) | A returning tablet asks for a ceiling on the pace. Its timing was **replaced** by [slowing late](slowing-late.md). | 1 failed return in 400, from 46 |
| [What the governor may believe](what-the-governor-may-believe.md) | No one bound serves. Drop each belief that a trace shows to be false. | 20 of 20 seeds of a long backlog pass, from 2 |
| [One bound on the backlog](one-bound-on-the-backlog.md) | Bound what a tablet may lack by what has been heard to arrive, after every estimate. | A cable that falls to 40 keeps every promise on 19 seeds of 20, for 12% of a LAN's rate |
| [Slowing late](slowing-late.md) | Slow for a returning tablet only as late as the promise allows. | Where tablets keep leaving, the others are 3 s behind, from 58 |
| [Mass returns](mass-returns.md) | Where the load fits the post does not slow. Returning tablets take history first, through a few doors. | When a quarter return, the others are 0.3 s stale, from 18 |
| [Returns and a new post](returns-and-a-new-post.md) | Keep the measure of the load through a takeover, and do not stop for a slow tablet among current ones. | With starved tablets returning, the others are 3 to 4 s stale, from 40 to 53 |
| [Trials that passed by luck](trials-that-passed-by-luck.md) | Let less in after a fall of the cut, keep the peak through lumps, and plan more slack while queues stand. | Two trials pass 12 of 12 seeds, from 8 and 9; one that fades passes 7, from 4 |
| [Riding out dips](riding-out-dips.md) | Each tablet queues its own dips, and the post follows only a backlog that lasts. On a deep site it listens to the nearest one. | A bad hour leaves tablets 2 to 3 s stale, from 15 s |
| [A deep site under churn](a-deep-site-under-churn.md) | Tablets measure their own gain, and a lost link hides nothing beyond it. Not kept as it stands. | A valley of 55 hops was 5.3 s stale, from 9.6 s, but slow channels got half |
| [A far end that comes and goes](a-far-end-that-comes-and-goes.md) | When the least rank falls, other tablets are being heard, and the cut has not collapsed. | A valley of 900 is 4.5 to 5.1 s stale, from 5.6 to 8.8; one of 6,000 is 5 s |
| [Fades and the plan](fades-and-the-plan.md) | Raise a low plan though queues stand, and keep the window steady. No order of service helps. | The trial that fades passes 17 of 20 seeds, from 12 |
| [Evidence to slow the post](evidence-to-slow-the-post.md) | A tablet slows the post only while it is run in time and its links are full. Any other falls behind alone. | Beside starved tablets that return, the others are about 4 s stale, from 33 to 42 |
| [A jump keeps the scheduler](a-jump-keeps-the-scheduler.md) | A reader's jump moves the live run, and leaves the scheduler on the backlog. | A crew with two ways in gains 87 to 91% of its flow, from 60 to 64% |
| [Riding a vast site](riding-a-vast-site.md) | Why is a valley of 6,000 stale? | A new post read nothing as carried, and stray changes stopped it. Both are mended. More room or a larger plan only harms, and the first wait cannot be under 4 s. |

## Choosing links

| Entry | Decision | Gain |
| --- | --- | --- |
| [Choosing links](choosing-links.md) | Value a link by what its loss would cause, and bid for better ones. | The whole load on sites where the four strongest links never connect |
| [Links on a real site](links-on-a-real-site.md) | Recognise rare pairs, probe before dropping, and count the tablets behind a link. | No tablet left out of a real mesh, from 15; no link changes on a noisy radio |
| [Drawing lots for slots](drawing-lots-for-slots.md) | Give half of a node's slots to peers drawn in proportion to their rates. | 800 tablets join up in 2 s, from as much as 7.5; no stale start in 20 days, from 4 |
| [Settled links](settled-links.md) | Ask more of a bid once links have stood, and count no silence during a stall of the node itself. | A calmer mesh after a heal; no link lost when a machine stalls for 10 s |
| [Raising the weakest cut](raising-the-weakest-cut.md) | Price a link by the cut that its loss would leave, and let every node lift its own weakest cut. It replaces the weights of the entries above. | A cut of 1,138 for 3,000 tablets, from 761, and a quarter more cut under churn |
| [Trading links](trading-links.md) | Four tablets change partners. Not kept as it stands. | Long corridors gain, and dense sites lose |
| [Huddles](huddles.md) | How can a cut widen where single swaps stall? | Those within five hops change their links together. |

## Measuring a link

| Entry | Decision | Gain |
| --- | --- | --- |
| [Link rates](link-rates.md) | Model the radio's queue from arrival times. **Replaced** by [a filter](a-filter-for-link-rates.md). | Links 99.9% used, with about 5 ms queued |
| [Air time by the byte](air-time-by-the-byte.md) | Measure what a byte costs when a link starts. **Replaced** by [a filter](a-filter-for-link-rates.md). | The whole cut on such radios, from 43% |
| [A filter for link rates](a-filter-for-link-rates.md) | Time every frame, and follow the queue with a Kalman filter. | Rates within 1%, where a link of 400 had read 200 to 490 |
| [A queue that jitter hides](a-queue-that-jitter-hides.md) | Where delays cannot show the queue, pace by which frames of a burst are lost. | 1.6% of frames dropped on a fast and jittery link, from 71% or more |
| [Late wake-ups](late-wake-ups.md) | A node that is often woken late keeps more in its radio's queue. | 99% of the cut on a machine that stalls, from 86% |
| [Fast links](fast-links.md) | Add threads by the work done, and hand the kernel many datagrams at once. | Over 20,000 updates a second on a LAN, and still one thread on a radio |

## Shared channels and crowds

| Entry | Decision | Gain |
| --- | --- | --- |
| [A shared channel](a-shared-channel.md) | Tell a shared queue from a lossy radio by waits that the meter did not plan, and then send within an allowance. Its steps were **replaced** by those of [a deep shared queue](a-deep-shared-queue.md). | About 3% of frames dropped on one channel, from 75% |
| [Late radios](late-radios.md) | Keep frames from the meter from a leap in delay until one is on time. A verdict of "shared" must keep proving itself. | A site whose links stall gets 94% of its load, from 4% |
| [Stalled links](stalled-links.md) | A busy link that sends under 75% of its rate takes a smaller quota | Where tablets keep freezing, the post accepts 97% of the load, from 95%, and nearly stops a third less often |
| [One queue for all links](one-queue-for-all-links.md) | Judge a slow channel by the node, and tell it from radios of their own by how acks spread. | Slow radios get 0.95 of their cut, from 0.42 |
| [A deep shared queue](a-deep-shared-queue.md) | Move allowances more gently, and trust no rate that was measured among the frames of others. | 5 to 8% more updates on one channel |
| [Quiet crowds](quiet-crowds.md) | A node in a crowd spends a fixed part of its share of the channel on frames without data. | A hundred tablets on 10 Mbit/s get 9 updates a second, from none |
| [One frame for a crowd](one-frame-for-a-crowd.md) | Whoever gains from outside a group speaks it once for all, where that pays. | Among 16, 48 and 100 tablets on 10 Mbit/s, about 920, 900 and 780 updates a second |
| [Cells among other links](cells-among-other-links.md) | One key serves all groups, and links out of a crowd keep their own rate. | A calm valley with cells went from up to 38 s stale to under 1 s |
| [History by air](history-by-air.md) | A tablet keeps all that it overhears, and the speaker replays what many lack, once and behind the stream. | While a quarter of 48 catch up, the others get 600 updates a second, from 143 |

## Real networks and Android

| Entry | Decision | Gain |
| --- | --- | --- |
| [The handshake](link-handshake.md) | Both ends start a Noise exchange, so that neither needs a role. | A link in two trips, which old frames cannot wedge |
| [Raising the level](raising-the-level.md) | New forms wait for a signed level that the operator raises, and older nodes then no longer link. | A site under load is upgraded node by node, and rolled back, with pauses of under 2 s |
| [Links over UDP](links-over-udp.md) | Name a peer by a number drawn at each start, and tag greetings with the site's key. | Restarts, replays and other sites disturb no link |
| [Cards that fail](cards-that-fail.md) | Send by a socket for each card, test trains with trains, and send nothing while the card of `--listen` is out. | A stuck card costs only its own links, where it had silenced the post |
| [A wire that grows](a-wire-that-grows.md) | A spare bit says that tagged fields follow, and new facts go in one signed envelope. | No byte more on the air, and no upgrade needs a new wire number |
| [Untidy networks](untidy-networks.md) | Find each path's largest datagram, and move to the best path. | 300 updates a second, from 0, on a path that drops large datagrams |
| [Android's networks and its other apps](android-networks.md) | Name the card wherever the routing table passes it over, and lock the map with a key made from the node's token. | Imitated networks on which no link formed now link. No device has been tried. |
| [The Android app](android-app.md) | Java starts one Go program and does what its view says. Keys go in through a provider that only adb can reach. | An APK of 12 MB from Debian's packages, whose programs work a shift under Android's limits. No device has run it. |

## Packets, order and acceptance

| Entry | Decision | Gain |
| --- | --- | --- |
| [Blocks verify alone](blocks-verify-alone.md) | Sign a hash that starts afresh every 64 packets. | Any block can be checked without the others, for 42 signatures a second |
| [Marks outside packets](marks-outside-packets.md) | Send the word that an update is accepted beside the data, and not in the log. | A lone update reaches 800 tablets in 0.26 s |
| [Batches and rounds](batches-and-rounds.md) | The post alone times signatures and syncs. | A third of the post's writes to flash; two publishers that wait get 391 updates a second, from 29 |
| [Compressing blocks](compressing-blocks.md) | Compress each block with a codec of our own. | Mixed map data shrinks 12 times, where zstd gives 7.5 |
| [Updates that shrink alone](updates-that-shrink-alone.md) | Compress each piece of an update alone. | No length depends on another update; real feeds take 3 to 15 times the packets |
| [Books](books.md) | Code each update alone against fixed tables. This **replaced** the encoder of the two entries above. | 22 positions a packet, from 2.6, and no length depends on another update |
| [Packets that stand alone](packets-that-stand-alone.md) | Sign each batch apart, and compress each publisher apart. This **replaced** the running hash of [blocks verify alone](blocks-verify-alone.md). | 49 of 49 orders come back past a damaged packet, from 5; no length shows another's secret |
| [Filling packets](filling-packets.md) | Let a busy feed wait up to 250 ms for full packets. | 17 packets a second, from 195; a tablet's CPU falls to 0.44, or 0.67 with a reader |
| [Publishing in order](publishing-in-order.md) | Publish over one endless request, with one retry loop. | Many updates open at once, none lost or doubled |
| [Gaps in a publisher's counters](gaps-in-a-publishers-counters.md) | Take a gap only on the publisher's word, after a wait, and never tell it to skip what lies there. | Offers in any order are taken in their own |
| [The log has the last word](the-log-has-the-last-word.md) | Recognise a repeat by comparing it with the log. | A key is honoured for the whole log, and not for 15 minutes |
| [A digest for each packet](a-digest-for-each-packet.md) | Sign a list of digests, and keep it beside the log. | A damaged packet costs a branch only itself, for 3% of disk and no air |
| [The wait at the post](the-wait-at-the-post.md) | Tell every tablet how long updates wait before they are sent. | A map that is 140 s old no longer says "Live" |

## Orders, reports, state and files

| Entry | Decision | Gain |
| --- | --- | --- |
| [Orders overtake](orders-overtake.md) | Give each publisher a queue, and let an update pass one that is half sent. | No order refused in an overload, from half; 1.5 s to arrive, from 4.7 |
| [Orders first](orders-first.md) | Let marks and packets say where the last order ends, and fetch only those packets. One new format serves that, state, files and reports. | Behind 40 packets/s under 300, every order in about 0.5 s |
| [Calling the roll](calling-the-roll.md) | The post asks who has its orders, and each tablet answers under a secret that only the two share. | 13 bytes a tablet, where a signed report takes about 270 |
| [Addressed orders](addressed-orders.md) | Who works out whom an order is for, and who hears of its end? | The post, outside the order's content. An order for others that replaces a crew's own is a cancellation there. |
| [Answers and plain messages](answers-and-messages.md) | How does a crew learn that its call is seen, and which updates are listed? | By an order to it alone, under the call's name. Text is listed, and a feed is known by its words without the figures. |
| [Crews answer](crews-answer.md) | Leave a report in its sender's custody, carry it uphill in signed pieces, and give each a name of its own. | Reports alone fill 90% of the cut on two paths, and as little as 8% on other sites |
| [One stamp](one-stamp.md) | Stamp and sign each report once, keep it in one pool, and let it in by one gate. | The old uplink and its ranks are gone |
| [Down a height](down-a-height.md) | Let a queue lift its node, lend a neighbour what it passes on, and send each certificate once. | Reports get 84% or more of what the links allow, from 8% |
| [Crews hear each other](crews-hear-each-other.md) | Spread short reports from tablet to tablet when the post is lost. | An SOS reaches 200 tablets in under 3 s |
| [One fate for each report](one-fate-for-each-report.md) | Save how each report ended, and let short urgent ones pass only long ones. | An SOS behind 20 pictures takes under 5 s |
| [Saving acknowledgements](saving-acknowledgements.md) | The post signs its lists, and its neighbours hand them to later posts. | Under 1 KB an order for 6,000 tablets |
| [Acknowledgements in the record](acknowledgements-in-the-record.md) | The post signs their times in sheets of their own, an export keeps the sheets, and the table never says no. | About 3 bytes for each time |
| [The state is in the log](state-in-the-log.md) | Write the table of subjects into the log as pages, and keep no removals in it. | After 3 million updates, a new tablet on 100 packets/s is exact in 7 to 11 s |
| [The reader nearest the present goes first](nearest-the-present-first.md) | History gives way to the state, tablets jump to a cursor and over short packets, and the map watches the state. | A slow tablet's map has 20,000 features in 21 s, where it had 15 in a minute |
| [The state yields to a stream that will bring it](the-state-yields.md) | After a lull, and for what a settled tablet has shed, the reader of the state takes only spare frames. | 200,000 subjects are exact in 33 to 56 s, where they took 130 |
| [Files lie in the log](files-in-the-log.md) | Name each part by its hash, and pause for a returning tablet as late as will do. A changed minimum rate is a signed fact. | 200 MB gets 95% of what the stream leaves, whose p99 is 1.2 s |
| [Answers wait for the table](answers-wait-for-the-table.md) | What a post does with an offer while its table is loading, behind or holed. | A restart changes when an offer is answered, and not the answer |
| [What a call is](what-is-a-call.md) | Parse every form of a call for help in one place, below the protocol. | No report, limit or retry displaces a call |

## Losing the post

| Entry | Decision | Gain |
| --- | --- | --- |
| [Recovering the post](recovering-the-post.md) | A starting post asks the tablets what they hold, and opens a new term. | An emptied post of 800 tablets accepts again in under 3 s |
| [A post's first start](a-posts-first-start.md) | End a site's newness after its first opening, and let a new post hear late answers. | Two campaign seeds are cured |
| [Knowing a restored folder](knowing-a-restored-folder.md) | Have the post rename an empty file as the stream grows, and remember when it was made. | A backup of files is doubted however it is put back. An image of the disk is not. |
| [The panel](the-panel.md) | Count receipts from a named few, so that a spare can take over on their word. The highest term wins. | A dead post is replaced in about 3.5 s, with no operator and no notice |
| [Signs of life](signs-of-life.md) | Wait for a rival only while it is silent, and for a candidate only while it calls. | A near bidder's death costs 3 s, not 25, and a lost panel 1.5 s, not 15 |
| [What is left of a lease](what-is-left-of-a-lease.md) | A voter says how long its lease still runs, and a candidate needs all but one to end. | A promotion pauses the valley no longer than in the last release |
| [Heirs of a panel](heirs-of-a-panel.md) | No timer forces a term. A panel names the spares that may take over, and the post leaves it once they know. | Only a promotion or a theft makes a branch |
| [Trusting a folder](trusting-a-folder.md) | A node that has started counts in a takeover only once the post has briefed it. | A restored spare need not be noticed |
| [What a starting post needs](what-a-starting-post-needs.md) | Keep the rule, with an anchor at every node. Tell spares the time in their briefings. | No rule catches an image and goes on with any two tablets |
| [When the panel dies with the post](when-the-panel-dies-with-the-post.md) | A spare forces a term on most of the roster, but only for something that waits on its side. | 15 s on real nodes, where the site waited for ever. A split whose publisher is served moves nothing |
| [A post for every branch](a-post-for-every-branch.md) | A spare beside a stranded branch forces a term when it hears no post. | The branch is back in about half a minute, where it waited for an operator |
| [Settling by rounds](settling-by-rounds.md) | Make a settlement the start of a round of claims, and keep a rescue's progress as sets of packets. | One flood in place of two, at the same speed; an update across two holders comes back |
| [Urgent updates first after a split](urgent-first-after-a-split.md) | The post walks a long branch by its skips, beside the reading in order. | A branch's alarm is back in about a second, from 61 s |

## Fetching history

| Entry | Decision | Gain |
| --- | --- | --- |
| [History behind the stream](history-behind-the-stream.md) | Fetch gaps apart from the live stream, from any distance. Partly **replaced** by [one way for history](one-way-for-history.md). | One bad bit no longer stops a tablet or the site |
| [One way for history](one-way-for-history.md) | Fetch gaps and branches by one protocol, and count a gap as a backlog. Its orders, and its way of sharing a full link, were **replaced** by [a window for each lane](a-window-for-each-lane.md) and [pressing for a gap](pressing-for-a-gap.md). | A reader behind a gap gets about 300 updates a second, from 5 |
| [A window for each lane](a-window-for-each-lane.md) | Order packets by each path's own rate, and withdraw what has come another way. | Five rules go, and the worst of eight wide sites gets 96% of its max-flow, from 75% |
| [Pressing for a gap](pressing-for-a-gap.md) | Send history first on a starved tablet's links, and never move its live run back. | No guess at whether it will help, and it works on a read-only card |
| [The nearest to the present goes first](nearest-first.md) | Serve the live run, then live readers that a jump has left behind, then history, and tell the governor of them in that order. | Behind a slow link, a reader of the latest is current in a minute, where it got nothing for two |
| [Beside a hole](beside-a-hole.md) | Answer `unknown` for a repeat that cannot be compared, or a key that an unread hole may hold. Mend one bad bit in a branch. | A rerun over a lost segment repeats nothing, from 12,288 updates |
| [Leading with a gap](leading-with-a-gap.md) | Can a post accept before it has its log? | Yes, once it has the last block. The rest is a hole that is being mended, so only answers that depend on it wait. |

## Disks and copies

| Entry | Decision | Gain |
| --- | --- | --- |
| [Fixed slots](fixed-slots.md) | Give every packet a fixed place in the log. | No index, and a start in 34 ms with 78 million packets |
| [Nothing on hearsay](nothing-on-hearsay.md) | Keep a stranded branch until its updates are seen in the stream. Its way of fetching was **replaced** by [one way for history](one-way-for-history.md), and its settlements by [settling by rounds](settling-by-rounds.md). Its choice not to save the mark before answering was **reversed** in [a cursor that remembers](a-cursor-that-remembers.md). | Five ways to lose accepted updates are closed |
| [Shedding different parts](shedding-different-parts.md) | Tablets shed by a plan made from each one's room. **Replaced** by [only copies that exist](only-copies-that-exist.md). | Old history stays on three disks, while all are in reach |
| [Only copies that exist](only-copies-that-exist.md) | Shed only what another disk has just said that it holds. | Two ways to lose the last copy are closed |
| [A cursor that remembers](a-cursor-that-remembers.md) | Save the post's mark before it answers. Its wait before a notice was **replaced** in [what was heard lapses](what-was-heard-lapses.md). | Three kinds of wrong answer are gone |
| [What was heard lapses](what-was-heard-lapses.md) | Witnesses echo a beat, and status, staleness and the place of a reader of the latest all rest on that. | No node says that it is current beside a replaced post |
| [An export is a log](export-is-a-log.md) | Write a stick with the log's own code, and check it as a neighbour's data. | No second format, and 129 MB a second |
| [Locks without flock](locks-without-flock.md) | Fall back on a socket's name as the lock. | A node runs on Android's shared storage, and on a read-only card |
| [The ledger's jobs](ledger-jobs.md) | Give each of the post's jobs a package, with a small interface to its node. | Each is tested alone, at the cost of 472 lines |
| [Breaking up the replica](breaking-up-the-replica.md) | Move facts, withheld updates, notices and debts out with their state. | 131 methods from 225, with the same frames in 100 trials |
| [Shedding on proof](shedding-on-proof.md) | What must a tablet know before it deletes a segment? | That the post has just read it, or that three disks claim it. It doubles the bytes of the roll. |
| [Two proofs and one deadline](two-proofs-and-one-deadline.md) | Shed on two other disks' proofs, within one deadline from the question to the deletion. | One lost disk takes no shed history, where the site has room; three timers fewer |
| [No timer for a second copy](no-timer-for-a-second-copy.md) | Go over a quota, and then refuse updates, rather than leave one copy where there is room for two. | A slow or absent spare costs no copy |

## Keys

| Entry | Decision | Gain |
| --- | --- | --- |
| [Keys of their own](keys-of-their-own.md) | Each post and spare signs with its own key. | Revoking one ends its power |
| [Judging by the term that made it](judging-each-term.md) | A revocation names its terms, and no term that is followed holds an ended one's updates. | Six ways in for a thief are closed |
| [Withheld updates](withheld-updates.md) | Keep what a revoked post accepted, and let a trusted one rule on it. | An honest spare's updates are no longer dropped in silence |
| [Vouching by content](vouching-by-content.md) | A post in good standing signs sums of a revoked key's history, and a term stands only on packets that its post had in hand. | Three ways in for a thief are closed |
| [A revocation ends its term](a-revocation-ends-its-term.md) | A revoked key's term stops at what the revoking node knew, and the rest is withheld. | None of a thief's 70 updates gets in, where all did |
| [A quota of facts](a-quota-of-facts.md) | Each key has one quota, and the site names a revoked key's true facts. | A revoked key adds 1,024 facts at most, where it had no limit |
| [One directory of names](one-directory-of-names.md) | How a typed name finds its tablet, and why revoking takes no call sign. | A name means one tablet, or is refused |

## Battery

| Entry | Decision | Gain |
| --- | --- | --- |
| [Cheap wake-ups](cheap-wake-ups.md) | Use one thread, a kernel timer and raw socket calls. Its timers for syncs were **replaced** by [batches and rounds](batches-and-rounds.md). | 3.6% of a core, from 6.3% |
| [Half the battery](half-the-battery.md) | Line timers up, and let the kernel end sleeps late. | 2.4% of a core, from 4.4%; 14 idle wake-ups a second, from 56 |

## Readers and publishers

| Entry | Decision | Gain |
| --- | --- | --- |
| [Readers come last](readers-come-last.md) | Ration those who read history. | With 100 of them, tablets behind get 299 updates a second, from 106 |
| [Slow disks and the loop](slow-disks-and-the-loop.md) | Read 64 packets at once, and rest readers and the ledger's timers after a long turn. | A node that sweeps a branch on a slow disk keeps its links |
| [Output that survives a kill](output-that-survives-a-kill.md) | `subscribe` compares its output file with what it would print. | An exact copy after 150 kills |
| [Knowing that one is current](knowing-that-one-is-current.md) | Date each word from the post by the node's own clock. | A tablet that is cut off knows it, with no clocks that agree |
| [The age of news](the-age-of-news.md) | Relays add up the age of the post's word, and neighbours say who is silent. | No node claims to be fresher than it is, at 100 hops |
| [Finding the post](finding-the-post.md) | While a stream is stalled, ask the other nodes, and move on the word of a later term. | A client follows a takeover in under 0.3 s, even past a frozen post |
| [Which failures are final](which-failures-are-final.md) | Only a refusal with no attempt in doubt. Patience is time with no working post. | Round trips of up to 5 s, where 1 s was the limit |
| [Who moves a reader's cursor](who-moves-a-cursor.md) | Only the node, in that reader's own stream. | Four cases of lost or repeated updates ended. |
| [Following a log](following-a-log.md) | Know files by their text, save a position, and ask the post what came after it. | Any ordinary rotation, and under 1% of a core when idle |
| [Proving a line new](proving-a-line-new.md) | Only a traced rotation makes a file new. The post's list judges any other, or the command stops. | No failure in 6,000 seeds under logrotate |
| [A file's place in a log](a-files-place-in-a-log.md) | Names and times each count only where they cannot be wrong. Otherwise the command says that it does not know. | No failure in 2,500 seeds of 14 namings |
| [Web apps and clients](web-apps-and-clients.md) | Let in exact origins only, and compare a hand-kept OpenAPI file with the server. | A page, Python and JavaScript can publish and read. The clients follow a cursor through a branch. |
| [What a node holds for its clients](memory-for-clients.md) | Share long texts on a shelf and read again what it drops, lend views of the state, and judge clients by progress. | 500 readers of photos take 252 MB where they took 1,430, for about twice the processor time. |

## The map

| Entry | Decision | Gain |
| --- | --- | --- |
| [A map in any order](a-map-in-any-order.md) | Each feature remembers when its update was first accepted. | A late tablet's map is live in 2 s; 54 KB saved a second, from 2,631 |
| [A map that says what it knows](a-map-that-says-what-it-knows.md) | Read history from its newest end. | 800 units are in their right places after 12 s, from 78 |
| [Pictures in any order](pictures-in-any-order.md) | Order a unit's events by a vote of the stream and two clocks, and read history around what the node lacks. | No one wrong clock, gap or revoked post leaves a false picture |
| [A map to work from](a-map-to-work-from.md) | Leaflet with canvases of our own, an outbox in the map, and a key for the dispatcher. | 6,000 moving units are at most 0.55 s behind on a slow tablet |
| [One follower](one-follower.md) | The map and `cot-out` follow the stream with one piece of code. | One rule for leaping, orders, the state, history and holes |
| [One list of calls](one-list-of-calls.md) | How the post's list, its alert and its screen came to agree, and what they say when in doubt. | No list is empty while a call has been heard |

## The bridges

| Entry | Decision | Gain |
| --- | --- | --- |
| [Bridges](bridges.md) | The bridges keep no file. Mostly **replaced** by [a spool](a-spool-for-the-bridges.md) and [what ATAK needs](what-atak-needs.md). | The broker is the queue, so no confirmed reading is lost |
| [A spool for the bridges](a-spool-for-the-bridges.md) | Save on disk whatever only the bridge knows. Partly **replaced** by the next. | A stop or an outage loses and repeats nothing |
| [One record for each message](one-record-for-each-message.md) | A message never changes its file or its name, and the stream says what another bridge has published. | 30 kills repeat 0 of 61,050 readings, from hundreds |
| [Handing offers over](handing-offers-over.md) | The broker is told each reading's offer before a post is, and a successor makes the same one. | A takeover repeats 0 of 3,000 readings, from 191 |
| [One session and one barrier](one-session-and-one-barrier.md) | An MQTT bridge keeps its session through a change of topics: it saves one record, drains, and switches. | Four bugs closed, and 39 repeats under a harsh load, from 240 |
| [A witness names the offer](a-witness-names-the-offer.md) | Where a broker allows only subscriptions, their names tell a successor each offer. | A takeover in a split repeats 0 of 5 readings, from 5 |
| [A switch is one saved record](a-switch-is-one-saved-record.md) | The old MQTT subscriptions count until the record says otherwise. | 0 repeats in modelled switches that are cut short or have equal readings, from 1,004 |
| [One MQTT bridge](mqtt-one-bridge.md) | One bridge follows the post, saves each reading before it confirms it, and never swaps a subscription. | Half the code, no notes at the broker, and repeats are marked |
| [Whose an MQTT session is](whose-session-it-is.md) | A start that could be meant for two sessions is refused, and the broker keeps a claim in subscriptions. | Five losses and two wrong answers closed |
| [Overtaking in a bridge](overtaking-in-a-bridge.md) | Keep the backlog in the bridge, where it can still be passed. | An order takes 2 s in an overload, from 28 s or never |
| [Large MQTT messages wait in the outbox](large-messages-in-the-outbox.md) | One record for each, in place of a folder that served as a second queue. | They keep their order, their marks and their confirmation |
| [An MQTT reading is marked unless it is shown to be new](shown-to-be-new.md) | One judge of packet ids, what may keep a copy from the state, and when a reading is confirmed. | None of a rewound broker's 40,000 repeats is unmarked |
| [When an MQTT reading is confirmed](when-a-reading-is-confirmed.md) | Once the mesh has it, unless it is in the way. | Waiting always would lose 17,233 of 50,000 at a broker's power cut. |

## ATAK

| Entry | Decision | Gain |
| --- | --- | --- |
| [What ATAK needs](what-atak-needs.md) | Follow ATAK's source, and mend events that it would drop. | Deletes, alarms and chat behave as its users expect |
| [Names](names-of-updates.md) | Each node works out one name for an update as it reads. | It survives retries and recovery |
| [Superseded updates](superseded-updates.md) | The post decides once whether a recovered update is older than its subject's value. | Readers go by numbers, not by terms |
| [Echoes](echoes.md) | The second copy of an event that both sides of a split heard is logged whole, and read empty. | It comes once, for 3 bytes before compression |
| [Named alerts](named-alerts.md) | Every bridge offers an alert at once, under a name made from its content. | It comes once, also across a split |
| [Judging served terms](judging-served-terms.md) | `cot-out` asks about every term that it has served, and goes by the one that first accepted an event. | Three wrong pictures after a theft are gone |
| [ATAK both ways](atak-both-ways.md) | Send ATAK's bytes as reports, and put them under the crew's name where they are shown. | An SOS reaches another ATAK in 0.05 s, and no crew can touch another's events |
| [A courier that keeps everything](a-courier-that-keeps-everything.md) | `cot-out` takes no error of its node as final. | No fault of the node loses an SOS, or sends it twice |
| [One judge for the screens](one-judge-for-the-screens.md) | One package says what still stands, by the state, and an ending names what it ends. | The map and ATAK end with the same picture in any order of reading |
| [One picture](one-picture.md) | Slots that keep their greatest word serve the map, ATAK and `cot-in`. Stamps replace the vote, and memory is a cache. | Nothing is forgotten at twice the old bounds, and no wrong wall clock misorders an event |
| [Why the edges are not smaller](the-size-of-the-edges.md) | What the screens had twice is written once, and no feature is cut. | The aim for `internal/api` is missed by about 3,000 lines. |
| [What could be cut](what-could-be-cut.md) | Retire three tools and `--allow-reports`, and build no table of floods. | 1,358 lines go. The aim for the whole tree is missed by about 15,000, which would take whole features. |
| [The order of reading](order-of-reading.md) | An old order sounds only once all that could have ended it has been read. | Behind 40 packets/s, what stands mostly rings within 8 s, and nothing else rings |
| [Catching a killed bridge](catching-a-killed-bridge.md) | A second process holds `cot-out`'s sockets, and bytes leave them only once they are saved. | A kill of either process loses nothing that ATAK had written |
| [Drafts](drafts.md) | A form's key belongs to its draft, and is spent once that is seen in the stream. | No retry makes a second copy, and no new order is swallowed |

## Planning and watching

| Entry | Decision | Gain |
| --- | --- | --- |
| [Planning relays](planning-relays.md) | Add rows of relays across the cut, and then drop those not needed. | A plan for 800 places in seconds |
| [Reading positions](reading-positions.md) | Account for every column of a sheet. | None of 186 variants of a file is misread |
| [Tablets' reports](tablet-reports.md) | Relays tell the tablets behind them how often to report. | Reports 7.5 s old on a long strip, from 211 s, for 1% of a link |
| [News of a death](news-of-a-death.md) | A tablet has spare turns for news, and says when they are gone. | Among 6,000, Silent in about 10 s |
| [Warnings that end](warnings-that-end.md) | Read each warning from evidence that ends with its cause. | Four false warnings are gone |
| [Logs and alerts](logs-and-alerts.md) | Log the differences between one second's status and the next. | Every change is logged, and a flapping state makes under 1,750 lines in 72 hours |
| [Searching the record](searching-the-record.md) | An export lists the times in each 1,024 packets, since they are in no order. Only what may match is checked and unpacked. | 0.06 s to seek in 5 million packets |

## The laboratory

| Entry | Decision | Gain |
| --- | --- | --- |
| [Emulated air](emulated-air.md) | Write the radio's rules once, as messages between two ends. | The simulator and real processes use the same radio |
| [Simulator windows](simulator-windows.md) | Step all nodes in parallel through windows of 4.5 ms. | The same run on any number of cores |
| [A quicker simulator](a-quicker-simulator.md) | Keep workers awake, fetch the next node ahead, and bound the garbage. | A frame is 28,000 instructions of the node, which no engine can spare |
| [The cost of a visit](the-cost-of-a-visit.md) | Fetch ahead by a plan of busy fields, and pad datagrams into trains. | A valley of 6,000 runs 1.6 times sooner than it did, not three |
| [Cells](cells-in-the-laboratory.md) | Count the copies that no way round a cell can spare. | A cut for shelters inside a mesh, and shared channels on several cores |
| [Checks side by side](checks-side-by-side.md) | Give tests in real time their own cores, and each slow raced test a process. | One run reports every failure |
| [What the panel and digests cost](what-the-panel-and-digests-cost.md) | Time the old and new programs in turn. | Acceptance is no slower; short updates lose 12% |
| [Simulated disks](simulated-disk.md) | Disks share pages that are equal. | 150 KB of memory for a log of 2.7 MB |
| [Real-time air](real-time-air.md) | Run each computer's radio in one loop that ticks every 2 ms. | About 1% of a core for each node |
| [Real power cuts](real-power-cuts.md) | Undo a killed node's unsynced writes from a record of them. | Power loss on real processes, with no need for root |
| [The smallest cut](smallest-cut.md) | Keep the flow from one tablet to the next. | Under 1 ms for 800 nodes, from 15 s |
| [Records of a run](records-of-a-run.md) | Record each distinct delivery once, and each reader's unbroken runs. | Every byte is checked, for 24 ns a delivery |
| [Reading the promises](reading-the-promises.md) | Where a promise is unclear, take the reading that cannot flatter. | Seven excuses that passed bad runs are closed |
| [Judging the choice of links](judging-the-choice-of-links.md) | Hold the nodes to the best links that the checker can find. | A poor choice no longer lowers the target |
| [The fault campaign](fault-campaign.md) | Draw small meshes with overlapping faults, and take evidence from the disks. | It catches three planted bugs, and found faults that no written test had |
| [A stricter checker](a-stricter-checker.md) | Take back the checker's allowances, and keep each trial as a file. | 16 failures shown in 3,000 seeds, from about 2 |
| [Reading the disks](reading-the-disks.md) | Record what each fault takes from each disk, and have readers go on past a real hole. | The campaign excuses no trial, and the checker blames none for a copy that is gone |
| [Judging takeovers](judging-takeovers.md) | Take the post from acknowledgements, and rehearse a trial to aim its faults at the panel. | Faults land within 0.3 s of a change, and three planted bugs in the panel are caught |
| [What a takeover may show a reader](what-a-takeover-may-show.md) | Say which notices and pauses are faults, and which are limits. | Two failures of a tester's script are the script's |
| [Auditing from outside](auditing-from-outside.md) | Test the built program with code that shares nothing with it. | It sees an early acknowledgement even when nothing is lost |
| [Quick tests](quick-tests.md) | Run long cases only in CI or by name, and reserve the ports that tests use twice. | `go test ./...` takes about a third of the CPU |
| [What runs under the race detector](what-is-raced.md) | In virtual time, race only what has several goroutines. | Raced runs in virtual time take about a fifth of the processor time |
| [What the checker excuses](what-the-checker-excuses.md) | Judge each record again without each allowance, and take out those that the promises do not grant. | Parts of 14 allowances are gone, and nine that trials still need are listed as open |
| [The manual's contradictions and warnings](the-manuals-warnings.md) | Hold each against the product, and give every admitted fault an entry. | 36 of 37 contradictions are settled, and four warnings became open bugs |
| [Restaged cases](restaged-cases.md) | Stage again each tester's case that no longer reached its fault, and see it fail on the release that had the bug. | All 41 pass, after one more fix |
| [Checks that CI leaves out](checks-that-ci-leaves-out.md) | Run two trials of the recorded check in CI, and the restaged cases only by hand. | Fewer failures by chance, at the price of less cover |
| [What lies where](what-lies-where.md) | Keep only the API in the root, and build for tablets without the laboratory. | A tablet's program is 19.7 MB, from 26.3 |

## Measurements

These record what was found, and decide nothing by themselves.

| Entry | Question | Answer |
| --- | --- | --- |
| [The first working version](first-working.md) | What did the work after it buy? | Little rate on the usual sites, and many cases that had failed |
| [The recorded check](the-recorded-check.md) | Do logs, orders, reports, the state and files keep their promises on real nodes that fail? | Nothing was lost. After a split, a retried put or report could come twice, which is fixed. |
| [The last independent record](the-last-independent-record.md) | Is anything false shown to a rescue group that has only the manual, on 40 real nodes that fail? | Six wrong answers, all fixed, and no loss. The last run showed none. |
| [Three failures](three-failures.md) | Do simpler schedulers fail as feared? | Only near the cut. With room to spare, they differ mostly in air time. |
| [Against GossipSub and JetStream](peers-compared.md) | How do tuned alternatives do in the same air time? | tidecast carried 2.16 times as much, before compression. |
| [A crowd against NORM](crowds-against-norm.md) | What can a crowd on one Wi-Fi get, and how is that measured? | Tuned NORM holds 1,000 updates a second for 100 tablets. Copies give 16 tablets about 50. |
| [Group frames on an ordinary network](group-frames-on-udp.md) | How does one frame reach every node of a Wi-Fi, with no setting? | By the address and port that greetings use |
| [Runs on real machines](runs-on-real-machines.md) | Do 800 processes match the simulator? The scheduler has since been **replaced**: see the next entry. | Within three points of the cut |
| [Six thousand real processes](six-thousand-real-processes.md) | Do they match the simulator, through lost machines? | Not shown. Links took stalls for a shared channel, which is mended |
| [Where the time goes](where-the-time-goes.md) | What do 6,000 real processes wait for, and how far is that from the limit? | For the post, which waits for the slowest machine. Returning tablets take 17 times their limit |
| [Where the time goes, when machines fail](where-the-time-goes-when-machines-fail.md) | Do 6,000 real processes keep their promises when a tenth of the machines lose power? | No: they carry 46% of the load. Simulated, returning tablets take 3.7 times their limit |
| [Where real processes differed](where-real-processes-differed.md) | Do they still? | At radio rates, mostly. A LAN and a link of 100 kbit/s each showed faults. |
| [Working by the round](work-by-the-round.md) | Can a relay and the post take half the processor time? | On a LAN the post takes 0.41 and a relay 0.55. Witnesses, and tablets on slow radios, gain little. |
| [Winning back speed](winning-back-speed.md) | Why had real processes slowed since the second release? | JSON answers, a pause that outlasted its cause, and a timer. Short runs on a LAN mostly time the governor's start. |
| [Promises that the cut dropped](what-the-cut-dropped.md) | Put back what a test or a trial shows. | Sixteen are back, some in part. Ten are yet to be tried. |
| [Reading the manual back](reading-the-manual-back.md) | Can a model that has not seen the code follow the manual? | In outline, yes. Rules for rare cases came back wrong where they had no example, and were rewritten. |
| [A paused node that left in silence](a-paused-node-that-left-in-silence.md) | Why did a test's post end with no word? | The shell that had started the test ended while the post was paused, so the kernel sent it SIGHUP. |
| [What neighbours keep](what-neighbours-keep.md) | How does an acknowledgement or a routine report outlive its tablet? | Two neighbours keep a signed word of the first. The post takes a neighbour's copy of the second only when its log shows that it is next. |
| [Reports in their sender's order](reports-in-their-senders-order.md) | Which of a crew's reports is a subject's value? | The one that is proved later, or else has the higher signed rank. Marking old ones mended only a case at a time. |
| [A value from its tries](a-value-from-its-tries.md) | How do a log and a table of one entry compute a report's lowest stamp? | The earlier try is logged first, each table marks its entry, and the post reads back to a page. |
| [A key for each speaker](a-key-for-each-speaker.md) | Who chooses the secret for group frames? | Each speaker, and it signs it. Any member could replace one that all shared. |
| [Where the time goes: the fifth run](where-the-time-goes-at-the-fifth-run.md) | Which rule holds the post back at 6,000 real processes? | A ceiling for 24 tablets on one starved machine. They carried 53% of the load |
| [The air for 800 nodes](the-air-at-800.md) | Why did 800 real processes leave half of a machine idle? | The radio was one thread. It is now a loop for each 64 nodes, which keeps only its own pairs and runs before them |
| [Where the time goes: the sixth run](where-the-time-goes-at-the-sixth-run.md) | Do 6,000 real processes now carry a bad hour? | No: 88.5% of the load, and 42 s stale on healthy machines. Starved tablets with few links still stop the post |
| [The cost of a delivery](the-cost-of-a-delivery.md) | Why does a delivery take ten times its roofline? | An empty wake-up takes 35 µs. Naps of 4 ms bring 141 µs to 127, and 157 to 110 on an overloaded machine; the aim of 75 is missed |
