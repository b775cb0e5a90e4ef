/** Finds the tables, columns and key ranges that can influence a statement. No I/O. */
package dev.pmesh.sql;
