# Labels on HTTP bodies

A servlet can read a member's faith after its headers have gone. Failing such a response would be simple, but would stop allowed
flows too. So between enforcers a streamed body is framed, with a label a frame. A body that is complete before the first flush
goes as it is, under the header's label. Forms are never framed, because the container parses them below the filter.

## A leak found by a test

After `RequestDispatcher.forward`, Tomcat commits its own response and passes the wrappers by. A plain caller that should have
been blocked got 200, unchecked, and would have got any header that the servlet had set. There are two fixes, since other ways to
commit may exist. The filter now finishes the response at the end of a forward. And for a plain caller, a header is checked when
it is set, not only when it is sent.

## Where the time went

From `HopThroughput http 200`, on a machine with a load average of 30 to 115. The figures are ratios to the plain client and
servlet, each the median of one run.

| Version | Ratio |
| --- | --- |
| First (ea218c7) | 0.84, 0.73 |
| Caller remembered by connection (4a8d219) | 0.92, 0.82, 0.85, 0.84 |
| Experiment: do not close the servlet's stream in the filter | 0.88, 0.84 |
| Experiment: no wrapper around the body subscriber | 0.91, 0.94 |
| Short bodies taken in by the JDK's subscriber, then checked and replayed (9ce4b24) | 0.91 |

The profile pointed at Tomcat's certificate attribute, but about 90 µs of added CPU stayed after that fix, and no frame of ours
had it. The second experiment removed half. The likely cause is that the JDK calls `getBody` of any subscriber but its own on
another thread. Dropping the wrapper would have dropped the check of a body that arrives after a tightening, so short bodies are
replayed through it instead.

Large bodies were at 0.85 to 0.89, being copied several times more than plain ones. Two changes followed, each measured once
before and after on a busy machine:

| Change | Size | Before | After |
| --- | --- | --- | --- |
| Whole bodies are replayed from the buffers they came in (1b6050b). The JDK's subscriber joined them, and its publisher split them again. | 200 B; 65 KB | 0.91; 0.89 | 0.92; 0.93 |
| One write of the declared length goes whole, since it completes the response | 500 KB | 0.86 | 0.99 |

A quiet machine then gave 0.89 to 0.91, 0.93 to 0.96 and 0.96 to 0.97. Frames are as costly as they were.

Six later runs at 200 B gave 0.87 to 0.91, with 26 to 33 µs added to about 235. A new profile was flat: the largest frame of ours, the look-up of a connection's
caller, is 0.4% of a guarded request. Nothing was changed.
