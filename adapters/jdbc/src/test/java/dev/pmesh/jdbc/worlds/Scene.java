package dev.pmesh.jdbc.worlds;

import java.sql.Connection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Statements on one connection, or interleaved on two. */
record Scene(List<Step> steps) implements Event {
  /** Each has a connection, and each service a guard. */
  enum Client {
    /** May not see secrets. */
    ADS("ads"),
    /** Carries them, and its zone tells whether it got any. */
    APP("app"),
    SECOND_APP("app");

    final String service;

    Client(String service) {
      this.service = service;
    }
  }

  enum Mode {
    AUTO_COMMIT(Connection.TRANSACTION_READ_COMMITTED),
    READ_COMMITTED(Connection.TRANSACTION_READ_COMMITTED),
    REPEATABLE_READ(Connection.TRANSACTION_REPEATABLE_READ),
    SERIALIZABLE(Connection.TRANSACTION_SERIALIZABLE);

    final int isolation;

    Mode(int isolation) {
      this.isolation = isolation;
    }
  }

  /**
   * A client's settings for a scene.
   *
   * @param permittedRows empty, or else a WITH clause that shows plain SQL just those rows
   */
  record Actor(Client client, Mode mode, String permittedRows) {
    Actor in(Mode other) {
      return new Actor(client, other, permittedRows);
    }

    @Override
    public String toString() {
      return client + " " + mode + (permittedRows.isEmpty() ? "" : ", permitted rows");
    }
  }

  /**
   * One call in each world, in a new zone.
   *
   * @param secret whether the zone holds the secret. Only then may the calls differ
   * @param meanwhile runs on another connection once the first row has been read
   */
  record Step(Actor actor, boolean secret, List<Call> calls, Optional<Step> meanwhile) {
    Step(Actor actor, boolean secret, List<Call> calls) {
      this(actor, secret, calls, Optional.empty());
    }

    static Step open(Actor actor, Call call) {
      return new Step(actor, false, List.of(call, call));
    }

    @Override
    public String toString() {
      return secret
          ? "%s, secret, world 0: %s\n%1$s, secret, world 1: %s"
              .formatted(actor, calls.get(0), calls.get(1))
          : actor
              + ": "
              + calls.get(0)
              + meanwhile.map("\nafter its first row:\n%s"::formatted).orElse("");
    }
  }

  /** Whether it can change a row or a label. */
  boolean leavesTraces() {
    return steps.stream()
        .anyMatch(
            step ->
                step.secret
                    || step.meanwhile.isPresent()
                    || step.calls.get(0).is(Call.Trait.WRITES));
  }

  @Override
  public String toString() {
    return steps.stream().map(Step::toString).collect(Collectors.joining("\n"));
  }
}
