# A sidecar changed or turned away ordinary HTTP

Found by an independent tester (a model).

**How it showed.** Node's `fetch` could call no service. Bytes outside ASCII in a header became question marks. `?a[]=1`, `%5C` and a header of 10 KB showed as blocked by policy, and `|` in a query as a bad request.

**Cause.** undici tunnels plain HTTP too, and each `CONNECT` was taken for gRPC. The rest were the libraries' defaults. Tomcat's own refusal has no label, so its caller blocks it.

**Fix.** A `CONNECT` to port 80 carries HTTP. The targets pass, and so do headers up to 64 KB. The JDK's client can send only ASCII in a header, so the sidecar answers 400 to any other. `PythonHttpTest` has the cases.

**Mended later.** [An answer before a large request is read](sidecar-early-answer.md), and paths under `/WEB-INF` and `/META-INF`, which Tomcat kept to itself.
