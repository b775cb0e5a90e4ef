/** Queries about the schema, which read no rows. */
package dev.pmesh.sql.schema;
