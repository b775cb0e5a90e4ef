package dev.pmesh.control.root;

import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.wire.EarlierCopies;
import dev.pmesh.protocol.wire.WaiveRequest;
import dev.pmesh.protocol.wire.Waiver;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Turns an owner's request into a waiver of just those open copies that are the owner's. */
final class Waiving {
  /** In the audit, it stands for all stores that only gaps put on the list. */
  private static final String UNRECORDED = "*";

  private Waiving() {}

  static Waiver of(WaiveRequest request, String owner, EarlierCopies copies) {
    Set<String> named = new TreeSet<>(request.getStoresList());
    Set<String> stores = new TreeSet<>();
    Set<String> categories = new TreeSet<>();
    boolean gaps = request.getAll() || request.getUnrecorded();
    for (EarlierCopies.Stores some : copies.getStoresList()) {
      List<String> own = openFor(owner, some, copies);
      boolean recorded = some.getPathCount() > 0;
      List<String> chosen =
          some.getNamesList().stream()
              .filter(name -> named.contains(name) || (recorded && request.getAll()))
              .toList();
      if (!own.isEmpty() && (!chosen.isEmpty() || (gaps && !recorded))) {
        stores.addAll(chosen);
        categories.addAll(own);
      }
    }
    // Gaps put services on that list too.
    if (gaps && copies.getGapsCount() > 0) {
      copies.getMemoryList().forEach(some -> categories.addAll(openFor(owner, some, copies)));
    }
    named.removeAll(stores);
    if (!named.isEmpty() || categories.isEmpty()) {
      throw nothingOpen(
          named.isEmpty() ? "those stores" : "'" + named.iterator().next() + "'", owner);
    }
    return Waiver.newBuilder()
        .setOwner(owner)
        .addAllCategories(categories)
        .addAllStores(stores)
        .setUnrecorded(gaps && copies.getGapsCount() > 0)
        .setReason(request.getReason())
        .build();
  }

  private static List<String> openFor(
      String owner, EarlierCopies.Stores some, EarlierCopies copies) {
    return some.getOpenList().stream()
        .filter(category -> List.of("", owner).contains(copies.getOwnersOrThrow(category)))
        .toList();
  }

  /**
   * One record for each store, so that a search by destination finds it. The trail names what is
   * waived, since the change may never be applied, and its new ids may go to other names.
   */
  static List<AuditEvent> records(Waiver waiver, Proposal proposal) {
    Policy current = proposal.current();
    Label label =
        current.label(
            waiver.getCategoriesList().stream()
                .filter(name -> current.rules().categories().find(name).isPresent())
                .toList());
    List<AuditEvent.Entry> names =
        waiver.getCategoriesList().stream()
            .map(name -> new AuditEvent.Entry(name, Label.PUBLIC))
            .toList();
    List<String> stores = new ArrayList<>(waiver.getStoresList());
    if (waiver.getUnrecorded()) {
      stores.add(UNRECORDED);
    }
    String digest = proposal.digest();
    return stores.stream()
        .map(
            store ->
                new AuditEvent(
                    AuditEvent.Kind.WAIVER,
                    label,
                    "owner:" + waiver.getOwner(),
                    store,
                    waiver.getReason(),
                    proposal.current().version(),
                    digest,
                    names,
                    1))
        .toList();
  }

  private static StatusRuntimeException nothingOpen(String store, String owner) {
    return Status.FAILED_PRECONDITION
        .withDescription(
            "this change leaves no copy open in %s that %s could waive; see 'pmesh policy diff'"
                .formatted(store, owner))
        .asRuntimeException();
  }
}
