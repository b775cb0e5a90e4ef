/**
 * A guarded PostgreSQL client that does not block. Start at {@link dev.pmesh.pipeline.SqlClient}.
 */
package dev.pmesh.pipeline;
