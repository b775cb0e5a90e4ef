package dev.pmesh.tidewell.platform;

import dev.pmesh.checker.Provenance;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Label;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** A unit of work in a zone. */
record GuardedUnit(Enforcer enforcer, Zone zone, Beliefs categories) implements Unit {

  @Override
  public <T> T call(Callable<T> code) throws Exception {
    try (Scope scope = zone.bind()) {
      return code.call();
    }
  }

  @Override
  public void callAdding(List<String> added, Callable<?> code) throws Exception {
    try (Scope scope = zone.bind()) {
      if (added.isEmpty()) {
        code.call();
      } else {
        // The result stays sealed, so the added categories do not reach the outer zone.
        var unused =
            enforcer.subZone(
                () -> {
                  Zone.current().join(label(added), "a write");
                  return code.call();
                });
      }
    }
  }

  @Override
  public @Nullable CompletionStage<FlowException> tryAdmit(List<String> added, String route) {
    Label label = label(added);
    Denial denial = enforcer.gate().tryCheck(label, enforcer.gate().self(), route, route);
    if (denial != null) {
      return denial.settled();
    }
    zone.join(label, route);
    return null;
  }

  @Override
  public void belongTo(int member) {
    Consent consent = enforcer.gate().lastPolicy().consent();
    if (consent.isUsed()) {
      zone.join(Label.PUBLIC.about(consent.of(member)), "a member");
    }
  }

  @Override
  public CompletableFuture<Unit> declassify(String declassifier) {
    try (Scope scope = zone.bind()) {
      return enforcer
          .declassifyAsync(declassifier)
          .thenApply(lowered -> new GuardedUnit(enforcer, lowered, categories));
    }
  }

  @Override
  public String id() {
    return enforcer.incarnation() + " " + zone.id();
  }

  @Override
  public boolean isPlain() {
    return false;
  }

  @Override
  public Provenance label() {
    return categories.of(zone.label());
  }

  private Label label(List<String> names) {
    Label label = enforcer.label(names.toArray(String[]::new));
    return enforcer.gate().lastPolicy().consent().isUsed()
        ? label.about(zone.label().subjects())
        : label;
  }
}
