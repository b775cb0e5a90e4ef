package dev.pmesh.kafka.internal.consume;

/**
 * When a consumer's handler is called.
 *
 * @param commitEach whether to commit after each call, and not only after each poll
 * @param maxCalls how many calls may be unfinished at once
 */
public record Batching(int maxRecords, long maxWaitNanos, boolean commitEach, int maxCalls) {}
