package dev.pmesh.weaver.logs;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.slf4j.MDC;

/** Exceptions that build their message themselves. */
class ForeignFailuresTest {
  private static final class NoSuchFaith extends IllegalStateException {
    private final String faith;

    NoSuchFaith(String faith) {
      this.faith = faith;
    }

    @Override
    public String getMessage() {
      return faith;
    }

    @Override
    public String toString() {
      return faith;
    }
  }

  @Test
  void aStatusAndACopyOfTheLoggersContextKeepTheirLabels() throws Exception {
    try (GuardedProcess app = new GuardedProcess()) {
      List<Throwable> failures = new ArrayList<>();
      app.withFaith(() -> failures.add(Status.NOT_FOUND.withDescription(FAITH).asException()));
      app.withFaith(() -> MDC.put("faith", FAITH));
      for (Supplier<Object> read :
          List.<Supplier<Object>>of(
              () -> Status.fromThrowable(failures.get(0)), MDC::getCopyOfContextMap)) {
        assertThat(read.get().toString()).contains("withheld").doesNotContain(FAITH);
        app.inPublic(
            () -> {
              assertThat(read.get().toString()).contains(FAITH);
              assertThat(Zone.current().label()).isNotEqualTo(Label.PUBLIC);
            });
      }
    } finally {
      MDC.clear();
    }
  }

  @Test
  void theirTextIsWithheldInNoZoneAndRaisesAnother() throws Exception {
    try (GuardedProcess app = new GuardedProcess()) {
      List<Throwable> failures = new ArrayList<>();
      app.withFaith(
          () -> {
            failures.add(new NoSuchFaith(FAITH));
            failures.add(
                Assertions.catchThrowable(new JsonFactory().createParser(FAITH)::nextToken));
          });
      for (Throwable failure : failures) {
        assertThat(failure.getMessage() + failure).contains("withheld").doesNotContain(FAITH);
        app.inPublic(
            () -> {
              assertThat(failure.getMessage()).contains(FAITH);
              assertThat(Zone.current().label()).isNotEqualTo(Label.PUBLIC);
            });
      }
      assertThat(new NoSuchFaith("public").getMessage()).isEqualTo("public");
    }
  }
}
