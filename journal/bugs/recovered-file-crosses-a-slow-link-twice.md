# A recovered file crosses a slow link twice, and takes twice as long
- State: fixed
- Kind: promise
- Case: `names2/recovered-file-crosses-a-slow-link-twice`
- Found by: an independent tester (a model)
- Test: `TestAFileThatComesSlowerThanThePaceIsFetchedOnce`

**How it showed.** Over a link of 100, a map of 9 MB was back after 188 s, against 95 s at 89f110f.

**Cause.** The first reading of a long branch fetched the parts only to drop them, so that orders would come sooner. That gains nothing where the fetching is what takes the time.

**Fix.** Files are left out only once more is fetched than the post can publish in 10 s. Until then their parts go as they come, with a file's share of the pace. The map and the order behind it both take 95 s.

**Cost.** An order may wait about 10 s longer behind a file. On a site that is too busy to keep up with the link, the rest of the file still crosses it twice.
