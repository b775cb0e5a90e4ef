package dev.pmesh.control.root;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.link.OpenTable;
import dev.pmesh.protocol.wire.RegistryRequest;
import io.grpc.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The part of a fence that concerns clients with no guard: see {@link OpenTable}. */
final class OpenTableFence {
  private final Consensus consensus;

  /** The last that was judged and leaves no table open that members' choices could forbid. */
  private volatile @Nullable Policy clearOfChoices;

  OpenTableFence(Consensus consensus) {
    this.consensus = consensus;
  }

  /** Call once a version is fenced. It throws while the policy forbids a table that is open. */
  void require(Ledger ledger) throws IOException {
    require(ledger, table -> true);
  }

  /**
   * The same for members' choices, which concern only clients whose purposes need consent. A policy
   * that has passed stays clear, as enrolment opens no table to those.
   */
  void requireForChoices(Ledger ledger) throws IOException {
    Policy policy = ledger.view().policy();
    if (!policy.equals(clearOfChoices)) {
      require(ledger, table -> table.needsConsent(policy, table.purposes()));
      clearOfChoices = policy;
    }
  }

  static boolean isOver(Ledger ledger) {
    return forbidden(ledger, ledger.view().policy(), table -> true).isEmpty();
  }

  private void require(Ledger ledger, Predicate<OpenTable> concerned) throws IOException {
    Policy policy = ledger.view().policy();
    List<String> open = forbidden(ledger, policy, concerned);
    if (!open.isEmpty()) {
      // This root may not have heard yet that they are closed.
      open = forbidden(consensus.read(), policy, concerned);
    }
    if (!open.isEmpty()) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "the change is in force, but not fenced: clients with no guard can still read these tables, until 'pmesh sql enrol' closes them: "
                  + CopyDesk.listed(open)
                  + "\nFor a database that no longer exists, run 'pmesh sql unenrol --gone NAME'.")
          .asRuntimeException();
    }
  }

  private static List<String> forbidden(
      Ledger ledger, Policy policy, Predicate<OpenTable> concerned) {
    List<String> forbidden = new ArrayList<>();
    for (Map.Entry<String, ByteString> noted : labels(ledger, OpenTable.PREFIX).entrySet()) {
      var get =
          RegistryRequest.newBuilder().setKey(noted.getKey()).setGet(Empty.getDefaultInstance());
      OpenTable table =
          OpenTable.decode(ledger.read(get.build()).getValue().toByteArray())
              .filter(concerned)
              .orElse(null);
      if (table != null) {
        ByteString written =
            labels(ledger, table.highWaterKey())
                .getOrDefault(table.highWaterKey(), noted.getValue());
        Label stored =
            Label.decode(noted.getValue().toByteArray()).join(Label.decode(written.toByteArray()));
        table
            .objection(policy, stored)
            .ifPresent(
                why ->
                    forbidden.add("%s in %s (%s)".formatted(table.name(), table.database(), why)));
      }
    }
    return forbidden;
  }

  private static Map<String, ByteString> labels(Ledger ledger, String prefix) {
    var all = RegistryRequest.newBuilder().setKey(prefix).setLabels(Empty.getDefaultInstance());
    return new TreeMap<>(ledger.read(all.build()).getLabelsMap());
  }
}
