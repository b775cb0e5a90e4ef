package dev.pmesh.sidecar.kafka;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/** A partition's batch, in the pieces that are still to go, and the answer so far. */
final class Lane {
  /** What stock brokers take as one batch, and so what clients fill a batch up to. */
  private static final int BATCH_BYTES = 1_000_000;

  /** What the brokers that pmesh starts take, less some room. */
  private static final int LABELLED_BYTES = 2_000_000;

  private static final String STORED = "this record is stored, but another of its batch is not";

  private final int partition;
  private final Deque<MemoryRecords> pieces = new ArrayDeque<>();

  /** What to send next, each time that the batch is too large for its topic. */
  private final Deque<Supplier<List<MemoryRecords>>> smaller = new ArrayDeque<>();

  private Map<Integer, Rejection> leftOut = Map.of();
  private @Nullable PartitionProduceResponse answer;
  private int stored;

  Lane(int partition) {
    this.partition = partition;
  }

  /**
   * An idempotent producer's batch stays whole, since brokers know only five as repeats. If it is
   * too large even packed, it is its client's to split.
   *
   * @param rejected the records of the client's batch that this one lacks, by their index
   */
  void store(MemoryRecords labelled, Map<Integer, Rejection> rejected) {
    leftOut = rejected.isEmpty() ? leftOut : rejected;
    MemoryRecords whole = Batches.packedIfOver(LABELLED_BYTES, labelled);
    pieces.add(whole);
    if (!whole.firstBatch().isCompressed()) {
      smaller.add(() -> List.of(Batches.packedIfOver(0, whole)));
    }
    int parts = 1 + whole.sizeInBytes() / BATCH_BYTES;
    if (parts > 1 && !whole.firstBatch().hasProducerId()) {
      smaller.add(() -> Batches.split(whole.firstBatch(), parts, BATCH_BYTES));
    }
  }

  /** Stores nothing of a batch of so many records. */
  void reject(Map<Integer, Rejection> rejected, int records) {
    Rejection first =
        rejected.values().stream()
            .findFirst()
            .orElse(new Rejection(Errors.POLICY_VIOLATION, "an earlier try was blocked in part"));
    // Clients that are given several culprits call them invalid, so those are named only if needed.
    List<BatchIndexAndErrorMessage> culprits =
        rejected.size() == records
            ? List.of()
            : rejected.entrySet().stream()
                .map(one -> named(one.getKey(), one.getValue().message()))
                .toList();
    pieces.clear();
    answer = failure(first.error(), first.message()).setRecordErrors(culprits);
  }

  void fail(Errors error, @Nullable String message) {
    pieces.clear();
    answer = failure(error, message);
  }

  /** The piece to send now, if any is left. */
  @Nullable MemoryRecords next() {
    return pieces.peek();
  }

  void answered(PartitionProduceResponse piece) {
    MemoryRecords sent = pieces.remove();
    if (piece.errorCode() == Errors.MESSAGE_TOO_LARGE.code()
        && pieces.isEmpty()
        && !smaller.isEmpty()) {
      pieces.addAll(smaller.remove().get());
      return;
    }
    smaller.clear();
    if (answer == null || piece.errorCode() != Errors.NONE.code()) {
      answer = piece;
    } else if (piece.baseOffset() != answer.baseOffset() + stored) {
      answer.setBaseOffset(ProduceResponse.INVALID_OFFSET); // Another producer came in between.
    }
    stored += requireNonNull(sent.firstBatch().countOrNull());
    if (piece.errorCode() != Errors.NONE.code()) {
      pieces.clear();
    }
  }

  /**
   * A batch that is stored in part has failed, since no record may be confirmed that is not stored.
   * Each of its records is named, as programs send those again that are not.
   */
  PartitionProduceResponse answer() {
    if (leftOut.isEmpty() || requireNonNull(answer).errorCode() != Errors.NONE.code()) {
      return requireNonNull(answer);
    }
    Rejection first = leftOut.values().iterator().next();
    String summary =
        "%d records of this batch are stored, and %d are not: %s"
            .formatted(stored, leftOut.size(), first.message());
    return failure(first.error(), summary)
        .setRecordErrors(
            IntStream.range(0, stored + leftOut.size())
                .mapToObj(i -> named(i, leftOut.containsKey(i) ? leftOut.get(i).message() : STORED))
                .toList());
  }

  private PartitionProduceResponse failure(Errors error, @Nullable String message) {
    return new PartitionProduceResponse()
        .setIndex(partition)
        .setBaseOffset(ProduceResponse.INVALID_OFFSET)
        .setErrorCode(error.code())
        .setErrorMessage(message);
  }

  private static BatchIndexAndErrorMessage named(int index, String message) {
    return new BatchIndexAndErrorMessage().setBatchIndex(index).setBatchIndexErrorMessage(message);
  }
}
