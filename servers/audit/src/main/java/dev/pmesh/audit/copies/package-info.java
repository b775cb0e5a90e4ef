/** Follows data from its sources through the recorded flows, to the stores that may hold it. */
package dev.pmesh.audit.copies;
