package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Sql;

/** A statement, analysed and ready to run. */
sealed interface Plan permits ReadPlan, WritePlan {
  Analysis analysis();

  Footprint footprint();

  /** Whether its result is the same whatever the tables hold. */
  default boolean isBlind() {
    return false;
  }

  /** A statement and then its probe, which the driver sends in one round trip. */
  default Sql thenProbe(Sql statement) {
    return Sql.builder().add(statement).add("; ").add(footprint().probe()).build();
  }

  /** The most columns that the caller sees. The guard adds none to a query about the schema. */
  default int width() {
    Analysis analysis = analysis();
    return analysis.kind() == Analysis.Kind.SCHEMA_QUERY
        ? Limits.COLUMNS
        : analysis.outputs().size();
  }

  default boolean isQueryOfNoTable() {
    Analysis.Kind kind = analysis().kind();
    return footprint().inputs().isEmpty()
        && footprint().views().isEmpty()
        && (kind == Analysis.Kind.SELECT || kind == Analysis.Kind.SCHEMA_QUERY);
  }
}
