# Links on a site that is noisy, walking and full of dead ends

The first rule ([choosing-links](choosing-links.md)) was tuned on still sites with a perfect radio. It failed in five ways
once the radio had noise and the sites had dead ends. The auction stayed; what it knows changed.

## Method

The real `Chooser` ran on the emulated air with a fluid stream (`mesh_test.go`), with one rule switched off at a time. Figures
are mean/worst. The sets:

- **Day**: five working days of 250 tablets on two banks, with walkers and battery changes.
- **Noisy**, **Idle**: ten generated sites of 120, with 20% signal noise, 5% missed scans, and 1% loss in runs of 4.
- **Blind**: 15 sites of 260 with no signal strength.
- **Late**: eight rivers of 24 whose links take 5 s to connect.
- **Community**: a real community mesh of 87 nodes, with 40 seeds and the post in 30 places.
- **Trees**: 60 random trees of degree four with extra pairs at the hubs. All can be attached, but only just.

| figure | before | after | with one rule off |
| --- | --- | --- | --- |
| Day: seconds until all four crossings are held | 9.4/13 | 4.8/7 | 9.2/11 without rare pairs |
| Day: the post's pile after 30 s, in seconds | 1.27/3.12 | 0.10/0.53 | 1.29/3.52 without rare pairs |
| Day: catch-up over time away | 0.42/0.49 | 0.28/0.29 | 0.35/0.39 without hungry calls; 0.285/0.30 without the weight for haste |
| Late: seconds until all are attached | 11.9/15 | 8/9 | 12.2/19 without rare pairs; 11/13 if a dial cannot be displaced |
| Noisy: changes a node and minute | 0.67/0.97 | 0/0 | 0.21/0.33 without probes; 0.19/0.25 if scans are always believed |
| Blind: least cut over 300 | 0.999/0.987 | 1/1 | 0.95/0.73 without nearness |
| Community: tablets left unattached | 15.2/75 | 0/0 | |
| Trees: tablets left unattached | 1.5/16 | 0.05/1 | 0.20/2 without the squeeze; 0.18/2 if a branch cannot hand over its bridge |

With real packets and the scheduler unchanged, one working day of 250 tablets went from a p99 staleness of 4.08 s to 0.46 s,
and from a catch-up of 0.43 to 0.27.

## Staleness was the cold start

We expected walkers to cause it. They do not: a walker's links fade over minutes, and the reserve replaces them one at a time.
The river carries 400 and the load is 300, so each second without the crossings takes three to make up, and that pile was still there at 30 s.

Backlog pressure finds a crossing only after a stream has queued behind the first. We wanted a sign that needs no stream.

| idea | verdict |
| --- | --- |
| A 32-bit sketch of each node's reach | Not built. Disjoint reaches differ in 16 ± 3 bits, and ordinary edge pairs in 12 |
| Differences in hops from the post | Not built. The two ends of an unused crossing are equally deep |
| Three names in each beacon, checked against one's own scan | Built. Counting a hit for both the namer and the named doubles the evidence, so two scans suffice |

Rare pairs were first valued for 300 packets/s always. On sparse sites every pair is rare, and links that carried 40 then had
prices of 200. The floor now ends once the post holds back. With a starved branch allowed to change parent, the worst cut on Trees went from 0.53 to 0.73 of the bound.

## Signal

The old rule inverted the emulator's formula. Now each step's rate is learnt from the node's own links.

With no signal, learning alone is a trap, and worse than before (0.64 of 300 on two shelters): a tablet whose first four links are poor
concludes that all are, and its toll stops it trying. The names in beacons give a distance, and trying a new peer takes no toll.
The share of names heard is cubed; its fifth power left two sites of crews at 0.95 and 1.0 of 300.

One made-up site still fails: 80 tablets in a hall, and crews at the edge of its reach that hear little else. They stay near 230
packets/s. Tripling the guess for untried peers that the view does not place in the hall cured two seeds of eight, and was dropped.

## Silence

An idle link has two frames a second, so a run of four losses is two seconds of silence. No timeout is both quick and safe.
Probes burn through the run. A node believes its scans until one misses a peer that then answers.

At first it then probed for 1.2 s after any miss. With real packets under churn, a tablet stalled for over 2 s on each dead link,
and with 20% loss an idle mesh still made 0.10 changes a node and minute. So the two cases were parted: a busy link is in doubt
sooner and probed for less, which about halved those stalls, and an idle one is probed for 2 s, which gave 0.013. Probing a busy link for 0.7 s made 0.07 changes
on one still site, so it is 0.85 s.

## Returning tablets

A returning tablet found all its neighbours full, and won one slot in each 5 s. Now its beacon says that it is hungry, and it
calls three at once. The peers that they drop have free slots, and one becomes its fourth.

At first any node with two free slots was hungry. Under 5% churn the simultaneous drops cut regions off: 0.19 tablets were
detached on average, against 0.008 when only a node that has just had no link may call. A reserve of 1,300 gained 0.02 of the
cut under churn and cost 8% more changes, so it stayed at 1,000.

## Dead ends

A link that might be a bridge was never given up, so the first four callers kept the post's slots. A node needs to know how many
tablets are behind a link, and whether it is a bridge at all. Both come up a tree of shortest ways: a count, and an XOR of link
marks in which every link within a branch cancels. The root had to become the post, or a spare could be traded for a larger island.

Two faults showed on the way. A squeeze that was passed over any link followed the shifting tree round a loop, and made 0.9 changes a
node and minute; it now starts only at bridges. And two nodes that bid for each other each skipped the other for not calling, for 70 s.

Three to six of the 60 Trees still leave a tablet out. Each needs two or more nodes to move together.

## With real packets

`go run ./tools/linksweep -seed 7001 -nodes 120` on three radios: perfect, with no signal, and noisy. All 60 runs kept every promise, and the worst
tablet got 0.97, 0.97 and 0.95 of the smaller of the bound and 300. The 15 still sites made no link changes. One healed corridor on the noisy
radio made 0.25 a node and minute.

On a working day of 800 tablets the cut never fell under 370 after the fifth second. With churn and noise the p99 staleness was 3.3 s, from the
seconds in which a crossing was out of reach; each was held again 0.55 to 0.7 s after it returned.
