package dev.pmesh.kafka;

/**
 * When a consumer's handler is called.
 *
 * @param commitEach whether to commit after each call, and not only after each poll
 */
record Batching(int maxRecords, long maxWaitNanos, boolean commitEach) {}
