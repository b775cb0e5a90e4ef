# A pooled connection carried another request's label

Found by an independent tester (a model), in [the last check of the new stores](../last-check-of-new-stores.md).

**Problem.** Under load, 13 of about 7,000 allowed uploads to S3 were blocked as having outgrown their label. Their zones had gained other requests' categories and members, from "the result of another task".
Apache HttpClient 5, which the AWS SDK uses, leases a connection through a future. Whichever thread is in the pool completes the futures of all who wait, also when the pool is not full. The agent gave each such future its completer's label.
Any other use of that pool could raise a zone in the same way.

**Fix.** A future whose value is Apache's pooled connection has no label, like one with no value. With four threads, 5 of 1,177 blocking uploads were blocked before, and none of 1,748 after. The asynchronous client had none either time.

**Test.** `ApachePoolTest`.
