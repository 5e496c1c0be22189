# A map to work from

The map drew shapes on beige. A crew could not see where it was, hear an order or answer, and the dispatcher needed a terminal. The new one must also stay within a second of
6,000 moving units among 20,000 other features, on a slow tablet whose WebView has never been updated.

## The library

| choice | for | against |
| --- | --- | --- |
| MapLibre GL | The best-looking vector maps | It needs WebGL, and a bundle of fonts for each script. Not built. |
| Leaflet, with `protomaps-leaflet` and `pmtiles` | Plain canvas, the tablet's own fonts, 148 KB more. Both bundles parse as ES2015. | Tiles are painted on the page's thread. |

The second won on the old WebView alone. The page itself had used syntax and styles of Chrome 80 to 108. ESLint and TypeScript now hold it to ES2019, though nothing checks its styles, and no old browser has run it.

The library's own style knows one version of one schema. Ours goes by the layers' names, in 50 lines. It drew a Protomaps extract of a city, and a WebP file drew too. No OpenMapTiles or Shortbread file has been tried.

## Keeping up

Leaflet makes an object for each feature, and repaints all that a change overlaps. We paint four canvases of our own: shapes, still points, moving points and calls for help. That order also keeps calls on top.
We expected this to be enough, and it was not: 20 changes a second among the still features, far apart, made one large dirty rectangle, so everything was painted every time.

These steps are cumulative. All five ran at once, for a minute, with everything in view, on a machine with about four times as much work as cores. So only their order means much.

| step | median delay |
| --- | --- |
| Four canvases | 3.3 s |
| Repaint each small patch, and keep a set of what is in view | 2.3 s |
| Plain squares in a crowd, in place of copied pictures of dots | 1.8 s |
| No search for room for labels in a crowd, where there is none | 1.0 s |
| Frame the site and fade features less often, and remember colours | 1.0 s, so no gain that we could measure |

On a quiet machine the first took a median of 0.76 to 0.92 s and at worst 1.2 s. The last takes [0.33 to 0.36 s, and at worst 0.55 s](#later-figures).
Most of that is the quarter of a second between the page's requests. Pushing changes could save it, at the price of more painting and so more battery. The old page was not measured.

## Saying what has got through

- **An SOS is saved by the map first.** The node's outbox would do, but for a node that is restarting just then. A node also forgets ended reports when it restarts, and one with an emptied disk answers the same 404.
  So the map never takes that for success: it sends the report again under its key. It does not if a later word on the SOS has gone, which the old one would replace.
- **An acknowledgement** was only known to be synced. The roll call already confirmed each receipt to its tablet, so the node now passes that on. It costs no frame.
- **Crews' places come from the state,** and not from the stream, where they may be out of order. An SOS must not wait for the state of a slow tablet, so the reader of orders draws it until the state has passed it.
- **A photo is a report of its own,** which its note names by hash. Inside the note it would have cost a third more as base64, and held up the words. The map keeps only its cursor.

## The base map

At first the page read ranges from the node. But the node gives a file only when its state is exact, and may shed it, so the ground would vanish on the tablets that are worst off. The map now keeps a copy, which doubles that file's use of the disk.

A browser has six connections to one host, and a range that waits for the radio holds one. Tiles may take two and photos one, so that an SOS finds one free.

The service's user cannot read a stick that a desktop has mounted. The browser can, so the page copies the file.

## Who may dispatch

"Whoever is at the post's screen" was the obvious rule, and is wrong: a spare takes over by itself, and a spare is some crew's tablet. So the screen has a key of its own.

## Edge cases

- A button that has just moved is pale for a second, so that you cannot acknowledge the wrong order. Each order is acknowledged by itself: Silence the alarms leaves them all sounding.
- The map does not sound for the cancellation of an order, or the end of an SOS, that it had missed, unless it had sounded for the thing itself.
- Pressing SOS again never takes your words away. After a minute it sounds on every map again, and with new words it does so at once.
- The map tells the others where you are every 20 s while you move, and every 2 minutes while you stand still. In a browser, it can do that only while the page is on the screen.
- If a base map from the post cannot be drawn, the map says why and keeps the last good one. The map keeps its copies beside its `--state` file, and makes one only if that leaves 256 MiB of the disk free.

| Limit | Past it |
| --- | --- |
| JSON nested 64 deep, or an `id` of 256 bytes | The update is counted and skipped. |
| A state file of 512 MiB | It is set aside, and the map is drawn again. |

- While a spare stands in, its orders sound on its own crew's map too, and the counts leave out the post.

## Later figures

These stood on the performance page until it was measured afresh.

*Figures recorded by commit 10321969.*

6,000 units each move once a second among 20,000 points, lines and areas, of which 20 change each second. Three real nodes run on loopback. Chromium has a screen of 1280 by 800, no GPU, and its processor slowed fourfold.
The map's program is not slowed. The delay is from when an update was due at its publisher until it is on the screen, for the oldest update in each new frame.
The ranges are over three runs of 30 s on an idle AMD EPYC, by `go test ./internal/api/livemap -run - -bench Crowded -benchtime 1x`.

| In view | Median | Worst |
| --- | --- | --- |
| Everything | 0.33 to 0.36 s | 0.43 to 0.55 s |
| A sixtieth of the site | 0.31 to 0.34 s | 0.41 to 0.47 s |
