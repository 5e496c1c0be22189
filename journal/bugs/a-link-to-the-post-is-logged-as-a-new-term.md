# A promoted post's name came and went with its link
- State: fixed
- Kind: promise
- Case: `record/a-link-to-the-post-is-logged-as-a-new-term`, P5
- Found by: an independent tester (a model)
- Test: `TestLearningThePostsNameIsNoNewTerm` in `.`, `TestANewTermMakesNoHealthyTabletBehindOrSilent` in `internal/host/overview`

**How it showed.** A tablet logged one term six times, and so missed the next. A tablet with no link to the post called it "#1".

**Cause.** Tablets have no roster, and knew the name only while linked. The log took a new name for a new term.

**Fix.** The post's neighbours pass its name on, and each node keeps it. The log gives it as a detail.

**Cost.** The name that a far tablet shows is its neighbour's word. Nothing is decided by it.
