# The JSON API ignored a misspelt filter

**Found by** an independent tester (a model), which saw it once.

**How it showed.** A search with a misspelt parameter gave all records, as if they matched.

**Fix.** A parameter that no route takes gets a 400 that names it. One that only another route takes is still ignored.

**Cost.** None.

**Test.** `JsonApiTest`, among its bad requests.
