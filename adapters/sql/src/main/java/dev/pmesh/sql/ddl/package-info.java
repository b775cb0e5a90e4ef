/** A catalog read from a file of DDL, for analysis without a database. */
package dev.pmesh.sql.ddl;
