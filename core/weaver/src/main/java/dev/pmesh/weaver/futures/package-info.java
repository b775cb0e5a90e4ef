/** Carries labels through futures, and zones to their callbacks. */
package dev.pmesh.weaver.futures;
