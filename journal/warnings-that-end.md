# Warnings that start and end with their causes

Each of these made the post's page say something false, and each came from reading a cause off the wrong evidence.

**Two devices.** The post takes two lives of one tablet for twins when their reports overlap by more than two periods.
That overlap never shrinks, so the warning stood for as long as the older life went on reporting. It cleared only if the
older one was stopped. Now the overlap has to grow, which takes reports from both.

**A copy of the post.** The first guess was that the two copies would outbid each other for ever. On real nodes it was
over within 3 s: one was fenced by its own name, and the other waited for `promote`. The radio's check for twins saw
them only where they were in each other's reach, after 8 s. Even then the page hid it, since a post's page showed only
what tablets' reports brought, and a recovering post gets none. The election already counts how often it is outbid in
its own name. Four times is now a warning, on both copies, until one of them leads. A post with an old disk hears the newest term first, and so is normally outbid once.

**The wrong culprit.** The banner blamed the smallest cut whenever the post held back. With `--min-rate 100`, a cut of
200 and one tablet behind a link of 40, the simulator gave a pace of 199, and the banner blamed the link of 40. Now it
passes over any cut under the least rate, and looks again without the tablets beyond it. The first try took those tablets
for unreported ones, which count as well supplied. Their links then widened the real cut from 200 to 290, and nothing was blamed.

**The post's version** came from its own reports, of which one in sixteen names the build. After a restart it could be
missing, and every tablet then differed from it. It now comes from the program, cut to the length that tablets send.
