package dev.pmesh.tidewell.workload;

import java.util.List;

/** Something that starts work in a service: a member's request, a consumed batch or a query. */
public sealed interface Flow {
  /** The flow's index in {@link Workload#flows}. */
  int id();

  String name();

  /** A call to the service that does the work, with the flow's steps below it. */
  Step root();

  default String service() {
    return root().to();
  }

  /** A kind of member request. */
  record Request(
      int id,
      String name,
      Step root,
      double weight,
      Workload.Origin origin,
      int deadlineMillis,
      Workload.Span active)
      implements Flow {}

  /** A consumer group that runs its steps once a batch. */
  record Consumer(int id, String name, Step root, String topic, int batch, int maxWaitMillis)
      implements Flow {}

  /** A join over warehouse tables. */
  record Query(
      int id,
      String name,
      Step root,
      double perRequest,
      String pool,
      List<Width> widths,
      double tableZipf,
      int rows)
      implements Flow {}

  /** How often a query joins this many tables. */
  record Width(int tables, double weight) {}
}
