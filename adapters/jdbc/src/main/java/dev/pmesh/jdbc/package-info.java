/** The guarded data source for PostgreSQL, and what an operator needs to enrol a database. */
package dev.pmesh.jdbc;
