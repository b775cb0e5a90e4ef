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
import org.jspecify.annotations.Nullable;

/** The part of a fence that concerns clients with no guard: see {@link OpenTable}. */
final class OpenTableFence {
  private final Consensus consensus;

  /** Its tables stay allowed: guards check each write to one, and enrolment each that it opens. */
  private volatile @Nullable Policy cleared;

  OpenTableFence(Consensus consensus) {
    this.consensus = consensus;
  }

  /** Call once a change is fenced. It throws while the policy forbids a table that is open. */
  void require(Ledger ledger) throws IOException {
    Policy policy = ledger.view().policy();
    if (policy == cleared) {
      return;
    }
    List<String> open = forbidden(ledger, policy);
    if (!open.isEmpty()) {
      // This root may not have heard yet that they are closed.
      open = forbidden(consensus.read(), policy);
    }
    if (!open.isEmpty()) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "the change is in force, but not fenced: clients with no guard can still read these tables, until 'pmesh sql enrol' closes them: "
                  + CopyDesk.listed(open))
          .asRuntimeException();
    }
    cleared = policy;
  }

  private static List<String> forbidden(Ledger ledger, Policy policy) {
    List<String> forbidden = new ArrayList<>();
    labels(ledger, OpenTable.PREFIX)
        .forEach(
            (key, noted) -> {
              var get = RegistryRequest.newBuilder().setKey(key).setGet(Empty.getDefaultInstance());
              OpenTable.decode(ledger.read(get.build()).getValue().toByteArray())
                  .ifPresent(
                      table -> {
                        ByteString written =
                            labels(ledger, table.highWaterKey())
                                .getOrDefault(table.highWaterKey(), noted);
                        Label stored =
                            Label.decode(noted.toByteArray())
                                .join(Label.decode(written.toByteArray()));
                        table
                            .objection(policy, stored)
                            .ifPresent(
                                why ->
                                    forbidden.add(
                                        "%s in %s (%s)"
                                            .formatted(table.name(), table.database(), why)));
                      });
            });
    return forbidden;
  }

  private static Map<String, ByteString> labels(Ledger ledger, String prefix) {
    var all = RegistryRequest.newBuilder().setKey(prefix).setLabels(Empty.getDefaultInstance());
    return new TreeMap<>(ledger.read(all.build()).getLabelsMap());
  }
}
