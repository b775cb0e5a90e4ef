# A sidecar refuses requests that lenient servers take

**Found by** an independent tester (a model), in one comparison of 57 requests from Node and curl.

**How it shows.** A target such as `/a[1]`, `/50%off` or `?q=100%` gets a 400 through a sidecar, and so do over 100 headers or 200 cookies. The tester also saw chunks sent to an HTTP/1.0 caller. Escape such targets.

**Cause,** by reading. The sidecar calls through the JDK's client, whose `URI` takes no such target, and serves through Tomcat with its default counts.

**Open.** No fix was tried. To escape the target would change what the server sees.

**Test.** `PythonHttpTest.aTargetThatIsNoValidUriIsRefused` has two of the targets, and is expected to fail.
