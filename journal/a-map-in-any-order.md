# A map that takes updates in any order

## Three problems with one answer

- A recovered update arrives after newer ones, and overwrote them: a closed bridge read OPEN.
- A tablet with a day of backlog showed nothing current until it had read all of it.
- Starting from the latest update alone would never show the roads, which were published on the first day.

Each feature now keeps the place at which its update was first accepted, and only a later place replaces it. Removals
are kept for the same reason. The result no longer depends on order, so a second reader fills gaps behind the live one
with the same code. On real processes, a fresh tablet behind 319,000 updates of 1 KB had a live map within 2 s and a
whole one within 16 s. That was on loopback, where reading JSON at 22,000 updates a second is the limit.

A first guess was that a node goes live by itself. It does so only for a reader of `latest`, so the map opens one when
the node's backlog is long. It does not use that reader's updates: on an idle stream there would be none, and the gap
would have no known end. It goes to the node's `delivered` instead.

On a stranded branch, keeping every feature would have been right too if the branch always came back. It may not, and
its publisher may send an update again, which would double a feature that has no id. So the branch's features are
dropped and the shared history is read again, while the rest stays on the screen.

## Saving

| With 4.6 MB of roads | Whole file every 2 s | Changes appended, and paced |
| --- | --- | --- |
| One moving boat | 2,242 KB/s | 0.6 KB/s |
| 800 units at 300 × 1 KB a second | 2,631 KB/s | 54 KB/s |

Both programs ran side by side on one real mesh. Either half alone falls short, by arithmetic: appending every change
is 300 KB/s on a full stream, and pacing whole files spends 4 GB a day on one boat. A late save loses nothing, since the
node's log is the journal.

## Input

Go's JSON matches struct fields whatever their case, which is how `ID` overrode `id`, so features are read as maps. It
also stops at 10,000 levels. A feature just under that was accepted, saved a few levels deeper, and could not be read
back. Nesting is now limited to 64 before anything is parsed.

## The page

Leaflet's tooltips know nothing of each other, so labels are placed greedily on a grid. Redrawing 150 moved units with
labels takes 9 ms among 800 features, and 280 ms among 50,000 (headless Chromium, no GPU), which is why the limit is
there. Leaflet reports only the top feature under a tap, so the page asks each layer itself. Two quick taps on a
popup's buttons zoomed the map, which only the test by touch showed.
