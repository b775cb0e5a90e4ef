package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Limits;

/** A statement, analysed and ready to run. */
sealed interface Plan permits ReadPlan, WritePlan, Untraced.Result {
  Analysis analysis();

  Footprint footprint();

  default boolean writes() {
    return this instanceof WritePlan;
  }

  /** Whether its result is the same whatever the tables hold. */
  default boolean isBlind() {
    return false;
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
