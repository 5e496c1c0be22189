# Drafts: what a form's key belongs to

## The problem

A key makes a request safe to repeat. The map's page found a request's key by the whole request, kept it for an hour, and saved nothing of the form. A tester (a model) broke that in both directions.
[A new order with old words was swallowed](bugs/form-finds-its-key-by-its-words.md), since nothing told the page that the first had gone out. And a retry after a reload made a second copy, since nobody can tap the same place or take the same photo again.

## The rule

**A key is drawn when a draft is first sent, stays with that draft, and is spent when it is seen to have gone out.** The code is `page/drafts.js` and `drafts.go` in `internal/api/livemap`.

1. A form's fields, its photo and its outcome are saved at each keystroke, and come back at a reload.
2. The first press draws a key by `POST /keys`, and saves it before the request leaves.
3. Each refresh asks the program about the keys that are in doubt. One that is in the stream, or in the crew's outbox, is spent. The form is emptied and says so.
4. A refusal frees a key only on its first try. After any try in doubt, the form goes on saying that it may have been sent.

A draft that is changed after such a try is another message, and the form says that it would go out as well. The draft keeps its last five tries, so changing it back is a retry. If only an order's expiry has changed, it takes the next key of the chain below.
A button's tries end with the page. Its request has no words to tell one press from a later one, and a second end or removal does no harm.

**An order's key is drawn from its words**, by a chain of hashes that skips each key which the map has seen an order under. So the post's screen and the spare's draw the same one, and
[an order that is tried at both](bugs/order-sent-at-post-and-spare-comes-twice.md) is published once. If the post answers a first try with `repeat`, the map had not read that earlier order, and the page draws a random key instead. A marker's key is drawn in the same way, and all others are random.
The chain begins with who is in command, since [two sides of a split once shared an order](bugs/two-dispatchers-equal-words-undo-an-order.md).

## Options

These were weighed by reasoning, and only the last column's tests were run.

| Option | Why not | The test that would catch it |
| --- | --- | --- |
| A changed draft keeps its key, and replaces the first under its subject | An order that is typed over one in doubt would silently cancel it. The post also refuses the same words with another expiry. | "an order is retried after another" |
| Lock the form while it is in doubt | An SOS must always take more words. | |
| Random keys, and spend a draft when any order has its words | It cannot stop the copy that a frozen post has logged, and that comes back with its branch. | None yet for that copy |
| Keep drafts in the program | It is not answering just when a draft matters most. | "a note with a photo outlasts reloads" |

## What it does not do

- At a post that lacks old history an order's key is random, since one from its words [could lie in the hole](bugs/dispatcher-sends-nothing-beside-a-hole.md). An order that is typed again there, after a try at another screen, can come twice.
- A place counts to three decimals, so two taps on one spot may still be two markers or orders.
- A browser with no storage keeps a draft only until the page is closed.
- Keys that an earlier release's page had in doubt are not carried over. They lasted an hour.

## Next

For a crew's message, `serveKey` should ask the node for the key, once the node can draw one. It must still answer while the node is down, since the map takes an SOS then.
