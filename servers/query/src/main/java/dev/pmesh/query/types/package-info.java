/**
 * Types on the wire. The engine exchanges text with the warehouse, and converts for clients that
 * use the binary format. Not API.
 */
package dev.pmesh.query.types;
