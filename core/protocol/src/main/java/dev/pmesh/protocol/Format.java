package dev.pmesh.protocol;

import static dev.pmesh.protocol.tls.Role.CONTROL;
import static dev.pmesh.protocol.tls.Role.SERVICE;
import static dev.pmesh.protocol.tls.Role.STORE;

import dev.pmesh.protocol.tls.Role;
import java.util.Arrays;
import java.util.Optional;

/**
 * The formats that one process writes and another reads, with the versions that this build reads.
 *
 * <p>To change one, raise its second number here, keep reading the earlier versions, and write the
 * new one only where {@code mayWrite} says so. The first number never changes: it is what a process
 * reads that announces nothing, and zero for a format that such processes do not know.
 */
public enum Format {
  LABEL("label", 1, 1, SERVICE),
  POLICY("policy", 1, 1, SERVICE),
  CHOICES("choices", 2, 3, SERVICE),
  LEASES("leases", 1, 3, SERVICE),
  KAFKA_HEADER("kafka-header", 3, 3, SERVICE),
  SQL_SCHEMA("sql-schema", 6, 7, SERVICE),
  SQL_LABEL("sql-label", 1, 1, SERVICE),
  GRPC_ENVELOPE("grpc-envelope", 1, 1, SERVICE),
  HTTP_FRAMES("http-frames", 1, 1, SERVICE),
  SAVED_SESSIONS("saved-sessions", 2, 2, SERVICE),
  SIDECAR_RUNS("sidecar-runs", 2, 2, SERVICE),
  AUDIT_FRAMES("audit-frames", 1, 1, SERVICE),
  APPROVALS("approvals", 1, 2, CONTROL),
  AUDIT_LOG("audit-log", 1, 1, CONTROL),
  ROOTS_STATE("roots-state", 1, 2, CONTROL),
  KEEPER_MESSAGES("keeper-messages", 1, 1, STORE);

  private final String id;
  private final int baseline;
  private final int newest;
  private final Role reader;

  Format(String id, int baseline, int newest, Role reader) {
    this.id = id;
    this.baseline = baseline;
    this.newest = newest;
    this.reader = reader;
  }

  public static Optional<Format> withId(String id) {
    return Arrays.stream(values()).filter(format -> format.id.equals(id)).findAny();
  }

  /** Its name on the wire, on the roots' disks and in {@code pmesh status}. */
  public String id() {
    return id;
  }

  /** The newest version that every process reads, whatever its build. */
  public int baseline() {
    return baseline;
  }

  /** This build reads all versions up to this one. */
  public int newest() {
    return newest;
  }

  /** Control nodes count for every format, since they judge who else reads it. */
  public boolean isReadBy(Role role) {
    return role == CONTROL || role == reader;
  }
}
