# The SQL client's values depended on the path

**Found by** an independent tester (a model), who sent the same values through a pipe and the pool.

**How it showed.** A pipe stored `LocalDateTime.MAX` as the year 294276, where the pool stored `infinity`, and did the same with the year 400000, which is an error. After a few runs on the pool, `{1,2}` came back as `{"1","2"}`, and `01:02:03+05` as `20:02:03+00`.

**Cause.** Vert.x cuts a timestamp down to the server's range. The JDBC driver fetches a prepared statement's columns in binary, and prints them itself.

**Fix.** A timestamp beyond the year 4000 goes as the text that the JDBC driver would send. The pool's connections ask for text in the types that come back as strings.

**Test.** `SameValuesTest`.
