# other-exporters-stop

Open, rank 3. Its cause was read from the code, and no fix was built.

**How it shows.** An OTLP export of metrics, or of spans by a sender other than OkHttp's, fails once the process has held what the collector may not have.

**Why it stays.** The exporter's own threads write to its sockets. `CollectorSockets` ties those writes to their batches for OkHttp alone, and each other sender would need the like. OpenTelemetry's metrics have no labels, so they may hold anything.

**Test.** `CollectorTest.anExportOfMetricsOnceTheProcessHasHeldData` is expected to fail.
