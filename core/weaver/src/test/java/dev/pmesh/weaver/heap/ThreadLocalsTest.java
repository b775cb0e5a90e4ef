package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.weaver.MeshFixture;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.commons.lang3.builder.ToStringBuilder;
import org.junit.jupiter.api.Test;
import org.springframework.context.i18n.LocaleContextHolder;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** Values that a request leaves on its thread. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored", "ThreadLocalUsage"})
class ThreadLocalsTest extends MeshFixture {
  private final ThreadLocal<Object> local = new ThreadLocal<>();

  @Test
  void aValueKeepsItsLabelUntilItIsRemovedOrReplaced() throws Exception {
    for (Step clear : List.<Step>of(local::remove, () -> local.set(null), () -> local.set("tea"))) {
      request(() -> local.set(readReligion()));
      assertRaises(local::get);
      assertDoesNotRaise(() -> onForeignThread(newZone().wrap((Runnable) local::get)));
      request(clear);
      assertDoesNotRaise(local::get);
    }
  }

  @Test
  void aChangeInPlaceCountsUnlessItIsUndone() throws Exception {
    ThreadLocal<List<String>> notes = ThreadLocal.withInitial(ArrayList::new);
    request(
        () -> {
          String faith = readReligion();
          notes.get().add(faith);
          notes.get().clear();
        });
    assertDoesNotRaise(() -> notes.get().toString());
    request(() -> notes.get().add(readReligion()));
    assertRaises(() -> notes.get().toString());
    notes.remove();
    assertDoesNotRaise(() -> notes.get().toString());
  }

  @Test
  void aFlagThatIsResetHasNoLabel() throws Exception {
    ThreadLocal<Boolean> busy = ThreadLocal.withInitial(() -> false);
    request(() -> busy.set(!busy.get() && !readReligion().isEmpty()));
    assertRaises(busy::get);
    assertRaises(() -> busy.set(readReligion().isEmpty()));
    assertRaises(busy::get);
    assertRaises(
        () -> {
          readReligion();
          busy.set(false);
        });
    assertDoesNotRaise(busy::get);
  }

  @Test
  void norHasAValueThatARequestFindsAndPutsBack() throws Exception {
    local.set("tea");
    request(
        () -> {
          Object found = local.get();
          local.set(readReligion());
          local.set(found);
        });
    assertDoesNotRaise(local::get);
    request(() -> local.set(readReligion().isEmpty() ? "coffee" : "tea"));
    assertRaises(local::get);
  }

  @Test
  void aValueThatWasOnceThereInPublicIsNoReset() throws Exception {
    for (Step clear : List.<Step>of(local::remove, () -> local.set(null))) {
      local.remove();
      try (Scope open = gate.open(mesh.label(), "home", null).attach()) {
        local.set("a faith");
      }
      request(clear);
      request(() -> local.set(readReligion()));
      assertRaises(local::get);
    }
  }

  @Test
  void aFirstValueHasALabelIfItWasRead() throws Exception {
    ThreadLocal<String> read = ThreadLocal.withInitial(this::readReligion);
    ThreadLocal<String> constant = ThreadLocal.withInitial(() -> "pattern");
    request(() -> List.of(read.get(), constant.get()));
    assertRaises(read::get);
    assertDoesNotRaise(constant::get);
  }

  @Test
  void aPoolsNewThreadInheritsTheLabelWithTheValue() throws Exception {
    ThreadLocal<String> inherited = new InheritableThreadLocal<>();
    ExecutorService pool = Executors.newSingleThreadExecutor();
    request(
        () -> {
          inherited.set(readReligion());
          pool.submit(() -> {}).get();
          inherited.remove();
        });
    assertDoesNotRaise(() -> pool.submit(() -> {}).get());
    assertRaises(() -> pool.submit(inherited::get).get());
    pool.shutdown();
  }

  @Test
  void aReadInNoZoneRaisesTheZonesEnteredAfterIt() throws Exception {
    request(() -> local.set(readReligion()));
    local.get();
    assertRaises(() -> {});
  }

  @Test
  void aSubZonesValueRaisesTheOuterZoneAndADeclassifiedOneIsNotRaisedAgain() throws Exception {
    request(
        () -> {
          enforcer.subZone(
              () -> {
                local.set(readReligion());
                return null;
              });
          assertHoldsOnlyBasics();
          local.set(local.get());
          assertHoldsReligion();
          enforcer.declassify("order", () -> List.of(local.get(), sendTo("ads")));
        });
    request(
        () -> {
          readReligion();
          assertBlocked(
              () -> enforcer.declassify("order", () -> List.of(local.get(), sendTo("ads"))));
        });
  }

  @Test
  void aLibrarysContextMapKeepsLabels() throws Exception {
    request(() -> TransactionSynchronizationManager.bindResource("faith", readReligion()));
    assertRaises(() -> TransactionSynchronizationManager.unbindResource("faith"));
    assertDoesNotRaise(() -> TransactionSynchronizationManager.getResource("faith"));
  }

  @Test
  void aLibrarysHolderKeepsLabelsAndItsScratchSpaceDoesNot() throws Exception {
    FastThreadLocal<String> netty = new FastThreadLocal<>();
    request(
        () -> {
          netty.set(readReligion());
          LocaleContextHolder.setLocale(Locale.FRENCH);
          ToStringBuilder.reflectionToString(new char[] {readReligion().charAt(2)});
        });
    assertDoesNotRaise(
        () -> assertThat(ToStringBuilder.reflectionToString(new int[1])).isNotEmpty());
    assertRaises(netty::get);
    assertRaises(LocaleContextHolder::getLocale);
    LocaleContextHolder.resetLocaleContext();
    assertDoesNotRaise(LocaleContextHolder::getLocale);
  }

  private void set(Object value) {
    local.set(value);
  }

  @Test
  void aResetThroughASetterLeavesNoLabel() throws Exception {
    for (List<?> states : List.of(List.of("primary", "replica"), List.of(false, true))) {
      local.set(states.get(0));
      request(
          () -> {
            readReligion();
            set(states.get(1));
            set(states.get(0));
          });
      assertDoesNotRaise(local::get);
    }
    request(() -> set(readReligion().isEmpty()));
    assertDoesNotRaise(local::get);
  }
}
