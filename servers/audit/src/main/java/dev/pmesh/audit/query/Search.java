package dev.pmesh.audit.query;

import com.google.protobuf.ByteString;
import dev.pmesh.audit.report.Categories;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.wire.SearchRequest;
import dev.pmesh.protocol.internal.link.StampedChoices;
import java.time.Instant;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Which records to look for. It is immutable, and a null argument leaves it as it is. Time and
 * destination are indexed; the other filters read all that those two let through.
 */
public final class Search {
  /** Every record, oldest first, a thousand or so to a page. */
  public static final Search ALL =
      new Search(SearchRequest.newBuilder().setToMillis(Long.MAX_VALUE).setLimit(1000).build());

  private final SearchRequest request;

  private Search(SearchRequest request) {
    this.request = request;
  }

  /** From this time on. */
  public Search from(@Nullable Instant time) {
    return with(time, (next, value) -> next.setFromMillis(value.toEpochMilli()));
  }

  /** Before this time. */
  public Search to(@Nullable Instant time) {
    return with(time, (next, value) -> next.setToMillis(value.toEpochMilli()));
  }

  /** Takes {@code member:ID} with a member's id, or with the key that her records show. */
  public Search destination(@Nullable String name) {
    return with(name, (next, value) -> next.setDestination(asRecorded(value)));
  }

  private static String asRecorded(String name) {
    String id =
        name.startsWith(StampedChoices.MEMBER)
            ? name.substring(StampedChoices.MEMBER.length())
            : "";
    return id.matches("|0|[1-9][0-9]*") ? name : StampedChoices.destination(Members.refusalKey(id));
  }

  /** From there, or with that place in its trail. */
  public Search source(@Nullable String name) {
    return with(name, SearchRequest.Builder::setSource);
  }

  /** Written by this service. */
  public Search service(@Nullable String name) {
    return with(name, SearchRequest.Builder::setService);
  }

  public Search kind(AuditEvent.@Nullable Kind kind) {
    return with(kind, (next, value) -> next.setKind(value.name()));
  }

  public Search reference(@Nullable String reference) {
    return with(reference, SearchRequest.Builder::setReference);
  }

  /** With a label that covers at least one of these, if any are given. */
  public Search coveringAny(Collection<Label> labels) {
    return with(
        labels.stream().map(label -> ByteString.copyFrom(label.encode())).toList(),
        SearchRequest.Builder::addAllCoveringAny);
  }

  /**
   * With this category or one below it, by the label or by a waiver's words. Records whose ids had
   * other names than in this policy match too, as nobody knows which those were.
   */
  public Search category(Policy policy, @Nullable String category) {
    return coveringAny(Categories.under(policy, category))
        .with(category, SearchRequest.Builder::setOrWaiving)
        .with(
            category,
            (next, unused) -> next.setNames(ByteString.copyFrom(policy.namesOnly().encode())));
  }

  public Search newestFirst(boolean newestFirst) {
    return with(newestFirst, SearchRequest.Builder::setNewestFirst);
  }

  /** A page ends with the millisecond in which it reaches this many records. */
  public Search pageSize(int records) {
    return with(records, SearchRequest.Builder::setLimit);
  }

  /** What is left of this search when a millisecond, and all that comes before it, is covered. */
  public Search after(long millis) {
    return request.getNewestFirst()
        ? to(Instant.ofEpochMilli(millis))
        : from(Instant.ofEpochMilli(millis + 1));
  }

  SearchRequest request() {
    return request;
  }

  private <T> Search with(@Nullable T value, BiConsumer<SearchRequest.Builder, T> setter) {
    if (value == null) {
      return this;
    }
    SearchRequest.Builder next = request.toBuilder();
    setter.accept(next, value);
    return new Search(next.build());
  }
}
