/** Gives zones to the work that schedulers and message listeners start. */
package dev.pmesh.weaver.jobs;
