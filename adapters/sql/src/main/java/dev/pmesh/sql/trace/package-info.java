/**
 * Binds the names in a parsed statement by PostgreSQL's scope rules, and finds key ranges. Not API.
 */
package dev.pmesh.sql.trace;
