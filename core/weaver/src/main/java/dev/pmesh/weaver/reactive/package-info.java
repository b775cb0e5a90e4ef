/** Follows reactive streams, actors and event buses. */
package dev.pmesh.weaver.reactive;
