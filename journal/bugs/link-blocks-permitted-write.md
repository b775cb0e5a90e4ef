# link-blocks-permitted-write

**Found by** an independent tester (a model).

**How it shows.** An open file has lost its first name and has a known, permitted link. While another thread makes and deletes a second permitted link, permitted writes are blocked. Nothing leaks.

**Cause.** From reading the code: the link appears between the look at the known names and the count of all names, so it is taken for an unknown one.

**Gone with its cause.** No link is permitted any more: [data goes only to a file with one name](foreign-hard-link-unchecked.md), so the verdict does not depend on a race. Its test went with the record of names.
