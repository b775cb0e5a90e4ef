/**
 * What a guard knows about a database: its tables, their high-water labels, and whether it has all
 * its commits. Not part of the API.
 */
package dev.pmesh.jdbc.internal.store;
